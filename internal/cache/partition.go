package cache

import (
	"slices"
	"sync/atomic"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/keyspace"
)

type partitionState uint8

const (
	// stateUnfollowed: the node holds no entry and receives no record.
	stateUnfollowed partitionState = iota
	// stateLoading: a snapshot is being read. Entries are hidden.
	stateLoading
	// stateReplaying: records are applied. Entries are hidden until hiddenUntil.
	stateReplaying
	// stateVisible: records are applied, and proofs cover every entry.
	stateVisible
)

// partition is the node's state for one partition, followed or not.
type partition struct {
	// proof is the clock.Instant as of which the entries were current. It is
	// clock.Never unless the state is stateVisible.
	proof atomic.Int64
	// Every entry is current through asOf, and was written at or before writtenAt. Both are keyspace.Index values.
	asOf, writtenAt atomic.Uint64

	id    keyspace.Partition
	state partitionState
	// epoch rises whenever coverage ends or starts: at a gap or a change of owner.
	epoch uint64
	// floor is at or past the record of every version that the node has seen.
	// Use getFloor, which adds the applied index.
	floor keyspace.Index
	// start is the index through which the partition needs no record from the
	// current subscription.
	start keyspace.Index
	// restoreThrough is the last index whose record may create a hidden entry.
	restoreThrough keyspace.Index
	hiddenUntil    keyspace.Index

	fillCount int
	// holders are the fills that hold back an invalidation, in index order.
	holders []*fill
	// isWarm is true once a complete snapshot or transfer has been installed.
	isWarm bool
	refill refill
}

func newPartitions(count keyspace.PartitionCount) []partition {
	partitions := make([]partition, count)
	for index := range partitions {
		partitions[index].id = keyspace.Partition(index)
		partitions[index].proof.Store(int64(clock.Never))
	}
	return partitions
}

func (p *partition) getProof() clock.Instant { return clock.Instant(p.proof.Load()) }

func (p *partition) isSubscribed() bool { return p.state >= stateReplaying }

func (p *partition) isRestoring() bool { return p.state == stateLoading || p.state == stateReplaying }

// getApplied returns the index through which every resident entry is current.
func (n *Node) getApplied(p *partition) keyspace.Index {
	if !p.isSubscribed() {
		return 0
	}
	return max(p.start, n.log.GetThrough())
}

// getCompleteThrough returns the index through which no record is held back.
func (n *Node) getCompleteThrough(p *partition) keyspace.Index {
	if len(p.holders) > 0 {
		return p.holders[0].held.firstIndex - 1
	}
	return n.getApplied(p)
}

func (n *Node) getFloor(p *partition) keyspace.Index { return max(p.floor, n.getApplied(p)) }

func (n *Node) countPartitions(state partitionState) int {
	count := 0
	for index := range n.partitions {
		if n.partitions[index].state == state {
			count++
		}
	}
	return count
}

// followPartition starts coverage of an unfollowed partition, with no entries.
// The caller then calls subscribe.
func (n *Node) followPartition(p *partition, state partitionState) {
	p.epoch++
	p.floor = max(p.floor, n.log.GetHead(), n.log.GetThrough())
	p.state, p.start, p.restoreThrough, p.hiddenUntil = state, p.floor, 0, 0
	p.refill = refill{startedEmpty: true, startedAt: n.env.Now()}
	if state == stateVisible {
		n.startTransfer(p)
	}
}

// dropPartition ends coverage: it discards the entries, and the new epoch stops
// the fills in flight from installing theirs (I4, I7).
func (n *Node) dropPartition(p *partition) {
	p.proof.Store(int64(clock.Never))
	n.startEpoch(p)
	p.state, p.isWarm = stateUnfollowed, false
	n.store.Drop(p.id)
	p.asOf.Store(0)
}

// startEpoch ends whatever could bring back a discarded entry or deny a new key: fills in
// flight, the transfer, the snapshot's changes and the existence filter.
func (n *Node) startEpoch(p *partition) {
	for _, f := range slices.Clone(p.holders) {
		n.releaseInvalidation(f)
	}
	p.floor = n.getFloor(p)
	p.epoch++
	n.snapshots.EndCoverage(p.id)
	n.recipient.StopTransfer(p.id)
	n.filters.DropFilter(p.id)
}
