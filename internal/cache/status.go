package cache

import (
	"math"
	"time"

	"example.com/lodestar/internal/cache/coverage"
	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/placement"
	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/status"
)

// warmUpRateWindow is the period over which the rate of a warm-up is measured.
const warmUpRateWindow = 10 * time.Second

// warmUpSample is the number of partitions that were still to load at one instant.
type warmUpSample struct {
	takenAt             clock.Instant
	remainingPartitions float64
}

// GetStatus implements status.Reporter.
func (n *Node) GetStatus(needsPlacement bool) status.Process {
	n.updateGauges()
	m := n.metrics
	followedCount, remainingPartitions := n.measureWarmUp()
	section := &status.Cache{
		RESPAddr: n.options.Member.RESPAddr, LogLagRecords: uint64(status.ReadMetric(m.logLag)),
		OwnedPartitions: n.countOwnedPartitions(), FollowedPartitions: followedCount,
		WarmFraction: 1 - remainingPartitions/float64(max(followedCount, 1)),
		EntryCount:   uint64(status.ReadMetric(m.entryCount)), StoreBytes: uint64(status.ReadMetric(m.storeBytes)),
		Reads: status.Reads{
			Local:   uint64(status.ReadMetric(m.readsBySource[frontend.SourceLocal])),
			Peer:    uint64(status.ReadMetric(m.readsBySource[frontend.SourcePeer])),
			Origin:  uint64(status.ReadMetric(m.readsBySource[frontend.SourceOrigin])),
			Stale:   uint64(status.ReadMetric(m.staleReads)),
			Refused: uint64(status.ReadMetric(m.refusedReads)),
		},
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
	if len(n.warmUpSamples) > 0 && remainingPartitions > 0 && remainingPartitions < n.warmUpSamples[0].remainingPartitions {
		oldest := n.warmUpSamples[0]
		section.WarmRemainingSeconds = new(n.env.Now().Sub(oldest.takenAt).Seconds() * remainingPartitions / (oldest.remainingPartitions - remainingPartitions))
	}
	process := status.NewProcess(pki.RoleCache, n.CheckReady(), n.isDraining || n.membership.onLeft != nil)
	process.Identity = n.GetIdentity()
	if process.Cache = section; process.State == status.StateReady && remainingPartitions > 0 {
		process.State = status.StateWarming
	}
	if needsPlacement {
		process.Placement = status.NewPlacement(n.GetPlacement())
	}
	return process
}

func (n *Node) countOwnedPartitions() (ownedCount int) {
	if m := &n.membership; m.region != nil && m.self != placement.NoNode {
		for _, owner := range m.region.Owners {
			if owner == m.self {
				ownedCount++
			}
		}
	}
	return ownedCount
}

// measureWarmUp counts the followed partitions, and those still to load. Hashes
// are uniform, so a transfer's cursor gives the part that it has received.
func (n *Node) measureWarmUp() (followedCount int, remainingPartitions float64) {
	for index := range n.partitions {
		p := &n.partitions[index]
		if p.GetState() == coverage.StateUnfollowed {
			continue
		}
		followedCount++
		switch {
		case p.IsWarm:
		case n.isWarming(p):
			remainingPartitions += 1 - n.recipient.GetTransfer(p.ID).GetProgress()
		default:
			remainingPartitions++
		}
	}
	return followedCount, remainingPartitions
}

// sampleWarmUp keeps the samples of the last warmUpRateWindow. It starts again
// when the node gains partitions.
func (n *Node) sampleWarmUp() {
	_, remainingPartitions := n.measureWarmUp()
	samples := n.warmUpSamples
	if len(samples) > 0 && remainingPartitions > samples[len(samples)-1].remainingPartitions {
		samples = nil
	}
	for len(samples) > 0 && n.env.Now().Sub(samples[0].takenAt) > warmUpRateWindow {
		samples = samples[1:]
	}
	samples = append(samples, warmUpSample{n.env.Now(), remainingPartitions})
	n.warmUpSamples = samples
}
