package cache

import (
	"cmp"
	"math"
	"time"

	"example.com/lodestar/internal/cache/coverage"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
)

// discardSweepInterval leaves the sweep less than half of the turns' time.
const discardSweepInterval = time.Millisecond

// applyDiscard handles a gap at the origin (I7): p loses its entries, and is then
// warmed as after a cold start. The origin discards all slots in one commit, so
// the record of a partition's first slot stands for the others.
func (n *Node) applyDiscard(p *coverage.Partition, record *keyspace.Record) {
	if first, _ := n.options.PartitionCount.GetSlotRange(p.ID); record.Slot != first {
		return
	}
	if record.Index > n.discardedThrough {
		n.discardedThrough = record.Index - keyspace.Index(record.Slot) + keyspace.SlotCount - 1
		n.metrics.logGaps.Inc()
		n.options.Logger.Warn("the origin reported a gap; discarding entries", "family", cmp.Or(string(record.Key), "(all)"), "index", record.Index)
	}
	n.raiseVersionFloor(record.Key, record.Version)
	if len(record.Key) > 0 {
		n.discardFamily(p, record)
		return
	}
	state := p.GetState()
	n.dropPartition(p)
	p.SetState(state)
	p.Floor = max(p.Floor, record.Index)
	if state == coverage.StateVisible {
		n.startTransfer(p)
	}
}

// applyVersionFloors covers the discards that precede the node's snapshots. A node of an earlier release can have saved or donated their entries.
func (n *Node) applyVersionFloors(floors wire.VersionFloors) {
	for _, floor := range floors {
		if floor.Version > n.store.GetVersionFloor([]byte(floor.Family+":")) {
			n.raiseVersionFloor([]byte(floor.Family), floor.Version)
		}
	}
}

// raiseVersionFloor hides the entries of family below version. From here on, install rejects them, whatever their source.
func (n *Node) raiseVersionFloor(family []byte, version keyspace.Version) {
	if n.store.DiscardFamily(family, version) {
		n.env.After(discardSweepInterval, n.sweepDiscarded)
	}
	n.hotCopies.Decay(math.MaxInt64)
}

// discardFamily keeps the other families' entries, fills and filter, and the progress of the transfer.
func (n *Node) discardFamily(p *coverage.Partition, record *keyspace.Record) {
	n.handlePartitionGap(p)
	n.filters.ExcludeFamily(p.ID, record.Key)
	p.Floor = max(p.Floor, record.Index)
	n.recipient.AbandonChunk(p.ID) // It may carry a part of a filter that precedes the gap.
	n.scan.HandleDiscard(p.ID, record.Key)
}

func (n *Node) sweepDiscarded() {
	if n.store.SweepDiscarded() {
		n.env.After(discardSweepInterval, n.sweepDiscarded)
	}
}
