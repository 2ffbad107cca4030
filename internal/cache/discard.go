package cache

import (
	"cmp"
	"math"
	"time"

	"example.com/lodestar/internal/cache/coverage"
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
	if len(record.Key) > 0 {
		n.discardFamily(p, record)
		return
	}
	state := p.GetState()
	n.dropPartition(p)
	n.hotCopies.Decay(math.MaxInt64)
	p.SetState(state)
	p.Floor = max(p.Floor, record.Index)
	if state == coverage.StateVisible {
		n.startTransfer(p)
	}
}

// discardFamily invalidates the entries of one family that precede record, and keeps the others.
func (n *Node) discardFamily(p *coverage.Partition, record *keyspace.Record) {
	isWarming := n.isWarming(p)
	n.startEpoch(p)
	p.Floor = max(p.Floor, record.Index)
	n.hotCopies.Decay(math.MaxInt64)
	if n.store.DiscardFamily(record.Key, record.Version) {
		n.env.After(discardSweepInterval, n.sweepDiscarded)
	}
	n.scan.HandleDiscard(p.ID, record.Key)
	if isWarming {
		n.startTransfer(p)
	}
}

func (n *Node) sweepDiscarded() {
	if n.store.SweepDiscarded() {
		n.env.After(discardSweepInterval, n.sweepDiscarded)
	}
}
