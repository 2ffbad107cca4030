package admission

import (
	"container/heap"
	"container/list"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
)

const (
	// maxPendingBytes bounds the memory of leases and waiters, and through
	// their overheads their number.
	maxPendingBytes     = 64 << 20
	leaseOverheadBytes  = 256
	waiterOverheadBytes = 128
)

// fillLease is the exclusive right to read one key. It is either queued or in
// flight, and it belongs to no requester.
type fillLease struct {
	key     string
	waiters []*waiter
	// startBy is the last instant at which starting the read helps a waiter.
	startBy clock.Instant

	flow    *queueNode
	level   int
	element *list.Element // nil unless queued
	// queuedAt is when the lease entered its level of flow.
	queuedAt clock.Instant

	share     *share // nil unless in flight
	sentAt    clock.Instant
	readCount int
	// estimatedRowCount is how many permits the last read took beyond its own.
	estimatedRowCount int
}

// waiter is a Fetch that has not been answered.
type waiter struct {
	conn                 rpc.Conn
	id                   uint64
	required             keyspace.Offset
	arrivedAt, expiresAt clock.Instant
	// hasJoinedInFlight is true if the lease's read was sent before this Fetch arrived.
	hasJoinedInFlight bool

	lease                 *fillLease
	leaseIndex, heapIndex int
}

// leaseTable holds the leases by key and their waiters by expiry.
type leaseTable struct {
	byKey     map[string]*fillLease
	waiters   waiterHeap
	sizeBytes int
}

func (t *leaseTable) addLease(lease *fillLease) {
	t.byKey[lease.key] = lease
	t.sizeBytes += leaseOverheadBytes + len(lease.key)
}

func (t *leaseTable) removeLease(lease *fillLease) {
	delete(t.byKey, lease.key)
	t.sizeBytes -= leaseOverheadBytes + len(lease.key)
}

func (t *leaseTable) addWaiter(lease *fillLease, added *waiter) {
	added.lease, added.leaseIndex = lease, len(lease.waiters)
	lease.waiters = append(lease.waiters, added)
	heap.Push(&t.waiters, added)
	t.sizeBytes += waiterOverheadBytes
}

// extendWait lets w outlast its timeout, for a read that has been paid for (I9).
func (t *leaseTable) extendWait(w *waiter) {
	w.expiresAt = w.arrivedAt.Add(wire.MaxOriginWait - maxReplyMargin)
	heap.Fix(&t.waiters, w.heapIndex)
}

// removeWaiter moves the lease's last waiter to the index of removed, so a loop
// that removes waiters runs backward.
func (t *leaseTable) removeWaiter(removed *waiter) {
	waiters := removed.lease.waiters
	lastIndex := len(waiters) - 1
	waiters[lastIndex].leaseIndex = removed.leaseIndex
	waiters[removed.leaseIndex] = waiters[lastIndex]
	waiters[lastIndex] = nil
	removed.lease.waiters = waiters[:lastIndex]
	heap.Remove(&t.waiters, removed.heapIndex)
	t.sizeBytes -= waiterOverheadBytes
}

// waiterHeap implements heap.Interface, earliest expiry first.
type waiterHeap []*waiter

func (h *waiterHeap) Len() int           { return len(*h) }
func (h *waiterHeap) Less(i, j int) bool { return (*h)[i].expiresAt < (*h)[j].expiresAt }

func (h *waiterHeap) Swap(i, j int) {
	waiters := *h
	waiters[i], waiters[j] = waiters[j], waiters[i]
	waiters[i].heapIndex, waiters[j].heapIndex = i, j
}

func (h *waiterHeap) Push(value any) {
	added, _ := value.(*waiter)
	added.heapIndex = len(*h)
	*h = append(*h, added)
}

func (h *waiterHeap) Pop() any {
	lastIndex := len(*h) - 1
	last := (*h)[lastIndex]
	(*h)[lastIndex] = nil
	*h = (*h)[:lastIndex]
	return last
}
