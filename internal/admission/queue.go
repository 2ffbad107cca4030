package admission

import (
	"container/list"
	"maps"
	"math/bits"
	"slices"

	"example.com/lodestar/internal/clock"
)

const (
	// normalWeight gives low-priority reads 5% of the permits while both wait.
	normalWeight      = 19
	lowPriorityWeight = 1
	// maxRegionCount bounds the queue's tree. Further regions share the last node.
	maxRegionCount = 32
	// strideUnit is the virtual time that one read costs a node of weight 1.
	strideUnit = 1 << 20
)

// queue holds the leases that wait for a permit. It is a tree of three levels:
// priority class, region and family. Siblings divide the permits by weight
// (stride scheduling). Each leaf, a flow, is ordered by demand and then by arrival.
type queue struct {
	root                queueNode
	normal, lowPriority *queueNode
	// familyIndexes maps a family to its flow in a region. Other families use flow 0.
	familyIndexes map[string]int
	familyWeights []int
	regionIndexes map[string]int
}

type queueNode struct {
	parent   *queueNode
	children []*queueNode
	weight   int
	// leaseCount counts the leases at or below this node.
	leaseCount int
	// queuedSince is when leaseCount last rose from 0.
	queuedSince clock.Instant
	// queuedWeight sums the weights of the children that have leases.
	queuedWeight int
	// pass is this node's virtual time; childPass is that of its last served child.
	pass, childPass uint64
	// meanFurtherRows is what the recent reads at or below this node have cost beyond one permit each.
	meanFurtherRows float64

	// levels holds a flow's leases by demand level; levelMask marks the non-empty ones.
	levels    *[levelCount]list.List
	levelMask uint64
}

func newQueue(familyWeights map[string]int) *queue {
	q := &queue{familyIndexes: map[string]int{}, familyWeights: []int{1}, regionIndexes: map[string]int{}}
	q.normal, q.lowPriority = q.root.addChild(normalWeight), q.root.addChild(lowPriorityWeight)
	for _, family := range slices.Sorted(maps.Keys(familyWeights)) {
		q.familyIndexes[family] = len(q.familyWeights)
		q.familyWeights = append(q.familyWeights, familyWeights[family])
	}
	return q
}

// getFlow returns the leaf for a request.
func (q *queue) getFlow(isLowPriority bool, region string, family []byte) *queueNode {
	regionIndex, isKnown := q.regionIndexes[region]
	if !isKnown {
		regionIndex = q.addRegion(region)
	}
	class := q.normal
	if isLowPriority {
		class = q.lowPriority
	}
	return class.children[regionIndex].children[q.familyIndexes[string(family)]]
}

func (q *queue) addRegion(region string) int {
	index := len(q.regionIndexes)
	if index == maxRegionCount {
		return index - 1
	}
	q.regionIndexes[region] = index
	for _, class := range q.root.children {
		regionNode := class.addChild(1)
		for _, weight := range q.familyWeights {
			regionNode.addChild(weight).levels = new([levelCount]list.List)
		}
	}
	return index
}

// pushLease appends lease to its level in its flow.
func (q *queue) pushLease(now clock.Instant, lease *fillLease) {
	flow := lease.flow
	lease.element, lease.queuedAt = flow.levels[lease.level].PushBack(lease), now
	flow.levelMask |= 1 << lease.level
	for node := flow; node != nil; node = node.parent {
		if node.leaseCount++; node.leaseCount == 1 && node.parent != nil {
			// An idle node saves up no credit.
			node.pass, node.queuedSince = max(node.pass, node.parent.childPass), now
			node.parent.queuedWeight += node.weight
		}
	}
}

func (q *queue) removeLease(lease *fillLease) {
	flow := lease.flow
	if flow.levels[lease.level].Remove(lease.element); flow.levels[lease.level].Len() == 0 {
		flow.levelMask &^= 1 << lease.level
	}
	lease.element = nil
	for node := flow; node != nil; node = node.parent {
		if node.leaseCount--; node.leaseCount == 0 && node.parent != nil {
			node.parent.queuedWeight -= node.weight
		}
	}
}

// getNextLease returns the lease to read next. The queue must not be empty.
func (q *queue) getNextLease() *fillLease {
	node := &q.root
	for node.levels == nil {
		var next *queueNode
		for _, child := range node.children {
			if child.leaseCount > 0 && (next == nil || child.pass < next.pass) {
				next = child
			}
		}
		node = next
	}
	lease, _ := node.levels[bits.Len64(node.levelMask)-1].Front().Value.(*fillLease)
	return lease
}

func (n *queueNode) addChild(weight int) *queueNode {
	child := &queueNode{parent: n, weight: weight}
	n.children = append(n.children, child)
	return child
}

// getClass returns a flow's priority class.
func (n *queueNode) getClass() *queueNode { return n.parent.parent }

// chargeRead accounts one read to a flow and its ancestors.
func (n *queueNode) chargeRead() {
	for node := n; node.parent != nil; node = node.parent {
		node.parent.childPass = node.pass
		node.pass += strideUnit / uint64(node.weight)
	}
}

// getFraction returns the fraction of the permits that the node gets while it
// and the nodes that have leases now stay queued.
func (n *queueNode) getFraction() float64 {
	numerator, denominator := 1, 1
	for node := n; node.parent != nil; node = node.parent {
		totalWeight := node.parent.queuedWeight
		if node.leaseCount == 0 {
			totalWeight += node.weight
		}
		numerator, denominator = numerator*node.weight, denominator*totalWeight
	}
	return float64(numerator) / float64(denominator)
}

// countLeasesFrom returns the number of a flow's leases at level or above.
func (n *queueNode) countLeasesFrom(level int) int {
	count := 0
	for mask := n.levelMask >> level << level; mask != 0; mask &= mask - 1 {
		count += n.levels[bits.TrailingZeros64(mask)].Len()
	}
	return count
}

// getLastLease returns the lease that a non-empty flow would read last.
func (n *queueNode) getLastLease() *fillLease {
	lease, _ := n.levels[bits.TrailingZeros64(n.levelMask)].Back().Value.(*fillLease)
	return lease
}

// findOldLease returns a lease of a flow below level that was queued before queuedBefore, or nil.
func (n *queueNode) findOldLease(level int, queuedBefore clock.Instant) *fillLease {
	for mask := n.levelMask & (1<<level - 1); mask != 0; mask &= mask - 1 {
		if lease, _ := n.levels[bits.TrailingZeros64(mask)].Front().Value.(*fillLease); lease.queuedAt < queuedBefore {
			return lease
		}
	}
	return nil
}
