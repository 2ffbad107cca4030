package cache

import (
	"math"

	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/status"
)

// GetStatus implements status.Reporter.
func (n *Node) GetStatus(needsPlacement bool) status.Process {
	n.updateGauges()
	m := n.metrics
	followedCount, remainingPartitions := n.warmer.measureWarmUp()
	section := &status.Cache{
		RESPAddr: n.options.Member.RESPAddr, LogLagRecords: uint64(status.ReadMetric(m.logLag)), LogHead: uint64(max(n.log.GetHead(), n.log.GetThrough())),
		OwnedPartitions: n.membership.countOwnedPartitions(), FollowedPartitions: followedCount,
		WarmFraction: 1 - remainingPartitions/float64(max(followedCount, 1)),
		EntryCount:   uint64(status.ReadMetric(m.entryCount)), StoreBytes: uint64(status.ReadMetric(m.storeBytes)),
		Reads: m.sumReads(),
		Writes: status.Writes{
			Acknowledged: uint64(status.ReadMetric(m.writesByStatus[frontend.StatusOK])),
			Refused:      uint64(status.ReadMetric(m.writesByStatus[frontend.StatusRefused])),
			Unknown:      uint64(status.ReadMetric(m.writesByStatus[frontend.StatusUnknown])),
			Invalid:      uint64(status.ReadMetric(m.writesByStatus[frontend.StatusInvalid])),
		},
	}
	section.RefusalsByCode = map[string]uint64{}
	for code := range m.refusalsByCode {
		if count := m.refusalsByCode[code].Load(); count > 0 {
			section.RefusalsByCode[frontend.RefusalCode(code).String()] += count
		}
	}
	if proofAge := status.ReadMetric(m.proofAge); followedCount > 0 && !math.IsInf(proofAge, 0) {
		section.ProofAgeSeconds = &proofAge
	}
	if len(n.warmer.warmUpSamples) > 0 && remainingPartitions > 0 && remainingPartitions < n.warmer.warmUpSamples[0].remainingPartitions {
		oldest := n.warmer.warmUpSamples[0]
		section.WarmRemainingSeconds = new(n.env.Now().Sub(oldest.takenAt).Seconds() * remainingPartitions / (oldest.remainingPartitions - remainingPartitions))
	}
	process := status.NewProcess(pki.RoleCache, n.CheckReady(), n.isDraining || n.membership.onLeft != nil)
	process.Identity = n.GetIdentity()
	process.Cache = section
	switch {
	case process.State != status.StateReady:
	case !n.membership.hasMapOf(n.log.GetID()):
		process.State, process.Reason = status.StateWarming, "the new log has not assigned this region's partitions yet"
	case remainingPartitions > 0:
		process.State = status.StateWarming
	}
	if needsPlacement {
		process.Placement = status.NewPlacement(n.GetPlacement())
	}
	return process
}

func (m *metrics) sumReads() status.Reads {
	return status.Reads{
		Local:   uint64(status.ReadMetric(m.readsBySource[frontend.SourceLocal])),
		Peer:    uint64(status.ReadMetric(m.readsBySource[frontend.SourcePeer])),
		Origin:  uint64(status.ReadMetric(m.readsBySource[frontend.SourceOrigin])),
		Stale:   uint64(status.ReadMetric(m.staleReads)),
		Refused: uint64(status.ReadMetric(m.refusedReads)),
	}
}

// GetStatistics may run outside the turns.
func (n *Node) GetStatistics() frontend.Statistics {
	reads, stats := n.metrics.sumReads(), n.partitions.store.GetStats()
	return frontend.Statistics{EntryCount: stats.EntryCount, EntryBytes: stats.ResidentBytes, HitCount: reads.Local, MissCount: reads.CountAll() - reads.Local}
}
