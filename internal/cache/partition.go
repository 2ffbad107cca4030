package cache

import (
	"example.com/lodestar/internal/cache/coverage"
)

func (n *Node) countPartitions(state coverage.State) int {
	count := 0
	for index := range n.partitions {
		if n.partitions[index].GetState() == state {
			count++
		}
	}
	return count
}

// followPartition starts coverage of an unfollowed partition, with no entries.
// The caller then calls subscribe.
func (n *Node) followPartition(p *coverage.Partition, state coverage.State) {
	p.Epoch++
	p.Floor = max(p.Floor, n.log.GetHead(), n.log.GetThrough())
	p.SetState(state)
	p.Start, p.RestoreThrough, p.HiddenUntil = p.Floor, 0, 0
	n.fills.RecordEmptyStart(p.ID)
	if state == coverage.StateVisible {
		n.startTransfer(p)
	}
}

// dropPartition ends coverage: it discards the entries, and the new epoch stops
// the fills in flight from installing theirs (I4, I7).
func (n *Node) dropPartition(p *coverage.Partition) {
	p.EndProof()
	n.handlePartitionGap(p)
	n.filters.DropFilter(p.ID)
	p.Floor, p.AheadFloor = p.GetFloor(), 0
	p.Epoch++
	n.recipient.StopTransfer(p.ID)
	p.SetState(coverage.StateUnfollowed)
	n.store.Drop(p.ID)
	n.scan.HandleDiscard(p.ID, nil)
	p.AsOf.Store(0)
}

// handlePartitionGap ends whatever needs a record of every change: held invalidations,
// and the snapshot's changes. The caller ends or narrows the existence filter.
func (n *Node) handlePartitionGap(p *coverage.Partition) {
	n.fills.ReleaseInvalidations(p.ID)
	n.snapshots.EndCoverage(p.ID)
}
