package cache

import (
	"math"

	"example.com/lodestar/internal/keyspace"
)

// applyDiscard handles a gap at the origin (I7): p loses its entries, and is then
// warmed as after a cold start. The origin discards all slots in one commit, so
// the record of a partition's first slot stands for the others.
func (n *Node) applyDiscard(p *partition, record *keyspace.Record) {
	if first, _ := n.options.PartitionCount.GetSlotRange(p.id); record.Slot != first {
		return
	}
	if record.Index > n.log.discardedThrough {
		n.log.discardedThrough = record.Index - keyspace.Index(record.Slot) + keyspace.SlotCount - 1
		n.metrics.logGaps.Inc()
		n.options.Logger.Warn("the origin met a gap; discarding all entries", "index", record.Index)
	}
	state := p.state
	n.dropPartition(p)
	n.hotCopies.Decay(math.MaxInt64)
	p.state, p.floor = state, max(p.floor, record.Index)
	if state == stateVisible {
		n.startTransfer(p)
	}
}
