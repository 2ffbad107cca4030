package admission

import (
	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/status"
)

// GetStatus implements status.Reporter.
func (s *Server) GetStatus(bool) status.Process {
	process := status.NewProcess(pki.RoleAdmission, s.CheckReady(), s.isDraining)
	process.Admission = &status.Admission{
		Permits: s.permits.activeCount, QueuedKeys: s.queue.root.leaseCount, ReadsInFlight: len(s.reads),
		OriginReadsTotal: uint64(status.ReadMetric(s.metrics.originReads)),
	}
	for _, counter := range s.metrics.refusals {
		process.Admission.RefusalsTotal += uint64(status.ReadMetric(counter))
	}
	return process
}
