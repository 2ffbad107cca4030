package admission

import (
	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/status"
)

// GetStatus implements status.Reporter.
func (s *Server) GetStatus(bool) status.Process {
	process := status.NewProcess(pki.RoleAdmission, s.CheckReady(), s.isDraining)
	process.Admission = &status.Admission{
		IsStandby: s.isStandby(), Permits: s.permits.activeCount, QueuedKeys: s.queue.root.leaseCount, ReadsInFlight: len(s.reads),
		OriginReadsTotal: uint64(status.ReadMetric(s.metrics.originReads)),
	}
	for _, counter := range s.metrics.refusals {
		process.Admission.RefusalsTotal += uint64(status.ReadMetric(counter))
	}
	return process
}

// HasServedOrigin reports whether an origin has granted this process a session.
func (s *Server) HasServedOrigin() bool {
	return s.knownBudget.FleetBudget != 0 || s.knownBudgetOffset.LogID != 0
}
