package placement

import (
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/keyspace"
)

// A node warms at most 1/moveLimitDivisor of the partitions at a time, or
// minMoveLimit if that is more.
const (
	moveLimitDivisor = 32
	minMoveLimit     = 16
)

// regionState holds one region's members and assignment.
type regionState struct {
	name    string
	members []*member // sorted by name
	// owners and successors are indexed by partition. They are nil before the
	// first assignment.
	owners, successors []*member
	// order is the region's own permutation of the shard's partitions.
	order []keyspace.Partition

	needsRebalance          bool
	joinedAt, massFailureAt clock.Instant
}

func (m *member) canReceive() bool { return m.IsAlive && !m.isLeaving }

func (r *regionState) isAssigned() bool { return r.owners != nil }

func (r *regionState) addMember(added *member, now clock.Instant) {
	index, _ := slices.BinarySearchFunc(r.members, added.Name, func(m *member, name string) int { return cmp.Compare(m.Name, name) })
	r.members = slices.Insert(r.members, index, added)
	r.joinedAt, r.needsRebalance = now, true
}

func (r *regionState) removeMember(removed *member) {
	r.members = slices.DeleteFunc(r.members, func(m *member) bool { return m == removed })
	for partition := range r.owners {
		if r.owners[partition] == removed {
			r.owners[partition] = nil
		}
		if r.successors[partition] == removed {
			r.successors[partition] = nil
		}
	}
	r.needsRebalance = true
}

func (r *regionState) listReceivers() []*member {
	return slices.DeleteFunc(slices.Clone(r.members), func(m *member) bool { return !m.canReceive() })
}

func (r *regionState) createAssignment(count keyspace.PartitionCount, shard keyspace.Shard) {
	r.owners, r.successors, r.order = make([]*member, count), make([]*member, count), shard.GetPartitions(count).List()
	ranks := make([]uint64, count)
	for _, partition := range r.order {
		ranks[partition] = xxh3.HashStringSeed(r.name, uint64(partition))
	}
	slices.SortStableFunc(r.order, func(first, second keyspace.Partition) int { return cmp.Compare(ranks[first], ranks[second]) })
}

// restoreAssignment loads a committed assignment, whose indexes refer to members.
func (r *regionState) restoreAssignment(assignment Region, shard keyspace.Shard, members []*member, now clock.Instant) {
	r.createAssignment(keyspace.PartitionCount(len(assignment.Owners)), shard)
	for partition, owner := range assignment.Owners {
		if owner != NoNode {
			r.setOwner(keyspace.Partition(partition), members[owner])
		}
		if successor := assignment.Successors[partition]; successor != NoNode {
			r.successors[partition] = members[successor]
		}
	}
	// The map of an earlier release lists no added nodes, but a node that is below its share has not finished joining.
	for _, m := range r.members {
		if m.ownedCount < len(r.order)/len(r.members) {
			m.addedAt = now
		}
	}
}

// assignPartitions makes the region's first assignment.
func (r *regionState) assignPartitions(count keyspace.PartitionCount, shard keyspace.Shard) {
	r.createAssignment(count, shard)
	receivers := r.listReceivers()
	for index, partition := range r.order {
		r.setOwner(partition, receivers[index%len(receivers)])
	}
}

func (r *regionState) setOwner(partition keyspace.Partition, owner *member) {
	if previous := r.owners[partition]; previous != nil {
		previous.ownedCount--
	}
	r.owners[partition], r.successors[partition] = owner, nil
	owner.ownedCount++
}

// rebalance moves the assignment towards equal counts, and reports whether it changed.
func (r *regionState) rebalance() bool {
	r.needsRebalance = false
	previousOwners, previousSuccessors := slices.Clone(r.owners), slices.Clone(r.successors)
	for partition, successor := range r.successors {
		if successor != nil && !successor.canReceive() {
			r.successors[partition] = nil
		}
	}
	if receivers := r.listReceivers(); len(receivers) > 0 {
		r.countPlannedPartitions()
		r.reassignOrphans(receivers)
		if !r.hasMassFailure() {
			r.computeQuotas()
			r.cancelSurplusMoves()
			r.startMoves(receivers)
		}
	}
	return !slices.Equal(previousOwners, r.owners) || !slices.Equal(previousSuccessors, r.successors)
}

// countPlannedPartitions counts what each member owns once all moves finish.
func (r *regionState) countPlannedPartitions() {
	for _, m := range r.members {
		m.plannedCount, m.incomingCount = 0, 0
	}
	for partition, owner := range r.owners {
		if successor := r.successors[partition]; successor != nil {
			successor.plannedCount++
			successor.incomingCount++
		} else if owner != nil {
			owner.plannedCount++
		}
	}
}

// reassignOrphans gives the partitions of expired nodes new owners at once:
// there is no warm owner to keep while a successor warms.
func (r *regionState) reassignOrphans(receivers []*member) {
	for _, partition := range r.order {
		owner, target := r.owners[partition], r.successors[partition]
		if owner != nil && !owner.isExpired {
			continue
		}
		if target != nil {
			target.incomingCount--
		} else {
			target = slices.MinFunc(receivers, comparePlannedCounts)
			target.plannedCount++
		}
		r.setOwner(partition, target)
	}
}

// computeQuotas divides the partitions among the members that stay. The
// remainder goes to those that already have most, which minimizes moves.
func (r *regionState) computeQuotas() {
	var staying []*member
	for _, m := range r.members {
		m.quota = 0
		if m.canReceive() || !m.isLeaving && m.ownedCount > 0 {
			staying = append(staying, m)
		}
	}
	slices.SortStableFunc(staying, func(first, second *member) int {
		return cmp.Or(comparePlannedCounts(second, first), cmp.Compare(second.ownedCount, first.ownedCount))
	})
	partitionCount := len(r.order)
	for rank, m := range slices.Backward(staying) {
		// A dead member cannot grow, so the others share what it lacks.
		if !m.IsAlive && m.plannedCount <= partitionCount/len(staying) {
			m.quota, partitionCount = m.plannedCount, partitionCount-m.plannedCount
			staying = slices.Delete(staying, rank, rank+1)
		}
	}
	for rank, m := range staying {
		m.quota = partitionCount / len(staying)
		if rank < partitionCount%len(staying) {
			m.quota++
		}
	}
}

// cancelSurplusMoves cancels the moves that would take a successor past its quota.
func (r *regionState) cancelSurplusMoves() {
	for _, partition := range slices.Backward(r.order) {
		if successor := r.successors[partition]; successor != nil && successor.plannedCount > successor.quota {
			successor.plannedCount--
			successor.incomingCount--
			r.owners[partition].plannedCount++
			r.successors[partition] = nil
		}
	}
}

// startMoves names successors for the partitions of members above their quota.
func (r *regionState) startMoves(receivers []*member) {
	moveLimit := max(minMoveLimit, len(r.order)/moveLimitDivisor)
	isFull := func(m *member) bool { return m.plannedCount >= m.quota || m.incomingCount >= moveLimit }
	receivers = slices.DeleteFunc(receivers, isFull)
	for _, partition := range r.order {
		if len(receivers) == 0 {
			return
		}
		owner := r.owners[partition]
		if r.successors[partition] != nil || owner.plannedCount <= owner.quota {
			continue
		}
		target := slices.MinFunc(receivers, comparePlannedCounts)
		r.successors[partition] = target
		owner.plannedCount--
		target.plannedCount++
		target.incomingCount++
		receivers = slices.DeleteFunc(receivers, isFull)
	}
}

func comparePlannedCounts(first, second *member) int {
	return cmp.Compare(first.plannedCount, second.plannedCount)
}
