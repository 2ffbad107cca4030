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
	n.startEpoch(p)
	p.SetState(coverage.StateUnfollowed)
	n.store.Drop(p.ID)
	n.scan.HandleDiscard(p.ID, nil)
	p.AsOf.Store(0)
}

// startEpoch ends whatever could bring back a discarded entry or deny a new key: fills in
// flight, the transfer, the snapshot's changes and the existence filter.
func (n *Node) startEpoch(p *coverage.Partition) {
	n.fills.ReleaseInvalidations(p.ID)
	p.Floor = p.GetFloor()
	p.Epoch++
	n.snapshots.EndCoverage(p.ID)
	n.recipient.StopTransfer(p.ID)
	n.filters.DropFilter(p.ID)
}
