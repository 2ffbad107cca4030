package cache

import (
	"cmp"

	"example.com/lodestar/internal/cache/coverage"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
)

// applyDiscard handles a gap at the origin (I7): p loses its entries, and is then
// warmed as after a cold start. The origin discards all slots in one commit, so
// the record of a partition's first slot stands for the others.
func (s *partitionSet) applyDiscard(p *coverage.Partition, record *keyspace.Record) {
	s.pool.RequireSerial("applies a discard")
	if first, _ := s.options.PartitionCount.GetSlotRange(p.ID); record.Slot != first {
		return
	}
	if record.Index > s.discardedThrough {
		s.discardedThrough = record.Index - keyspace.Index(record.Slot) + keyspace.SlotCount - 1
		s.metrics.logGaps.Inc()
		s.options.Logger.Warn("the origin reported a gap; discarding entries", "family", cmp.Or(string(record.Key), "(all)"), "index", record.Index)
	}
	s.raiseVersionFloor(record.Key, record.Version)
	if len(record.Key) > 0 {
		s.discardFamily(p, record)
		return
	}
	state := p.GetState()
	if record.Version > 0 && state == coverage.StateVisible {
		s.endCoverage(p) // The floor hides the entries, whose keys the rewarmer needs.
	} else {
		s.dropPartition(p)
	}
	s.beginCoverage(p, state)
	p.Floor = max(p.Floor, record.Index)
	if state == coverage.StateVisible {
		s.startTransfer(p)
	}
}

// applyVersionFloors covers the discards that precede the node's snapshots. A node of an earlier release can have saved or donated their entries.
func (s *partitionSet) applyVersionFloors(floors wire.VersionFloors) {
	for _, floor := range floors {
		if floor.Version > s.store.GetVersionFloor([]byte(floor.Family+":")) {
			s.raiseVersionFloor([]byte(floor.Family), floor.Version)
		}
	}
}

// raiseVersionFloor hides the entries of family below version. From here on, install rejects them, whatever their source.
func (s *partitionSet) raiseVersionFloor(family []byte, version keyspace.Version) {
	if s.store.DiscardFamily(family, version) {
		s.rewarmer.RequestSweep()
	}
	s.hotCopies.Clear()
}

// discardFamily keeps the other families' entries, fills and filter, and the progress of the transfer.
func (s *partitionSet) discardFamily(p *coverage.Partition, record *keyspace.Record) {
	s.handlePartitionGap(p)
	s.filters.ExcludeFamily(p.ID, record.Key)
	p.Floor = max(p.Floor, record.Index)
	s.recipient.AbandonChunk(p.ID) // It may carry a part of a filter that precedes the gap.
	s.scan.HandleDiscard(p.ID, record.Key)
}
