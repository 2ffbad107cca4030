package router

import (
	"iter"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/prefetch"
)

// minAttemptCapacity is the size of an attemptTable's smallest ring.
const minAttemptCapacity = 64

// prefetchDistance is the number of attempts whose encoding takes about as long as two cache misses.
const prefetchDistance = 12

// attempt is an operation on one channel.
type attempt struct {
	// operation is nil once it no longer waits for this attempt.
	operation *Operation
	addedAt   clock.Instant
	// deadlineSlack is by how many nanoseconds the deadline follows that of the read whose reply this one shares.
	deadlineSlack int32
	// duplicateOffset, unless 0, is the distance to the next identical read of the
	// same batch, which was not sent and shares this one's reply.
	duplicateOffset uint16
	// isOpen is true until the attempt is answered, dropped or expired.
	isOpen bool
	// isResidentOnly marks a resident read.
	isResidentOnly bool
}

// attemptRef locates an attempt. Its zero value refers to none.
type attemptRef struct {
	channel *channel
	id      uint64
}

// detach makes the attempt forget its operation. The node may still be working on it.
func (a *attemptRef) detach() {
	if a.channel == nil {
		return
	}
	if found := a.channel.attempts.find(a.id); found != nil {
		found.operation = nil
	}
	a.channel = nil
}

// An attempt holds its operation only while the operation refers to it, because finish detaches no other, and a
// handler may reuse the operation for another key. So only the methods below, and endAttempt, change those references.

// setPrimary makes added the primary attempt. The previous primary becomes the secondary one, and can still answer.
func (p *progress) setPrimary(added attemptRef) {
	if p.primary.channel != nil {
		p.setSecondary(p.primary)
	}
	p.primary = added
}

func (p *progress) setSecondary(added attemptRef) {
	p.secondary.detach()
	p.secondary = added
}

// promoteSecondAttempt makes the attempt of hasSecondAttempt the primary one, and reports whether there is one. A new attempt would start later.
func (o *Operation) promoteSecondAttempt() bool {
	if !o.hasSecondAttempt() {
		return false
	}
	o.primary, o.secondary = o.secondary, o.primary
	return true
}

// attemptTable holds a channel's attempts by request ID. IDs are consecutive, so it
// is a ring that starts at the oldest open attempt.
type attemptTable struct {
	ring []attempt
	// The attempts from unsentID onwards have certainly not been sent.
	firstID, unsentID, nextID uint64
	openCount                 int
}

// add returns the new attempt's ID.
func (t *attemptTable) add(operation *Operation, now clock.Instant) uint64 {
	if t.nextID-t.firstID == uint64(len(t.ring)) {
		t.resize(max(2*len(t.ring), minAttemptCapacity))
	}
	// A literal would be built on the stack and copied, which stalls until earlier stores have reached the cache.
	added := t.getSlot(t.nextID)
	*added = attempt{}
	added.operation, added.addedAt, added.isOpen = operation, now, true
	t.nextID++
	t.openCount++
	return t.nextID - 1
}

func (t *attemptTable) countUnsent() int { return int(t.nextID - t.unsentID) }

func (t *attemptTable) countInFlight() int { return t.openCount - t.countUnsent() }

func (t *attemptTable) getSlot(id uint64) *attempt { return &t.ring[id&uint64(len(t.ring)-1)] }

// find returns nil unless the attempt is open. The result is valid until the next add.
func (t *attemptTable) find(id uint64) *attempt {
	if id-t.firstID < t.nextID-t.firstID && t.getSlot(id).isOpen {
		return t.getSlot(id)
	}
	return nil
}

// prefetchRange prefetches the operations of the attempts from firstID up to endID.
func (t *attemptTable) prefetchRange(firstID, endID uint64) {
	for id := firstID; id < min(endID, t.nextID); id++ {
		if operation := t.getSlot(id).operation; operation != nil {
			prefetch.Object(operation)
		}
	}
}

// prefetchAhead is for a loop over the attempts that has reached id. A key's address is known only once its operation has been loaded.
func (t *attemptTable) prefetchAhead(id uint64) {
	t.prefetchRange(id+prefetchDistance, id+prefetchDistance+1)
	if next := t.find(id + prefetchDistance/2); next != nil && next.operation != nil && len(next.operation.Key) > 0 {
		prefetch.Object(&next.operation.Key[0])
	}
}

// end removes an open attempt and returns its operation, or nil.
func (t *attemptTable) end(id uint64) *Operation {
	slot := t.getSlot(id)
	ended := slot.operation
	slot.operation, slot.isOpen = nil, false
	t.openCount--
	for t.firstID < t.nextID && !t.getSlot(t.firstID).isOpen {
		t.firstID++
	}
	return ended
}

// shrink halves a ring that is mostly unused.
func (t *attemptTable) shrink() {
	if len(t.ring) > 2*maxBatchOperations && t.nextID-t.firstID < uint64(len(t.ring)/8) {
		t.resize(len(t.ring) / 2)
	}
}

func (t *attemptTable) resize(capacity int) {
	ring := make([]attempt, capacity)
	for id := t.firstID; id < t.nextID; id++ {
		ring[id&uint64(capacity-1)] = *t.getSlot(id)
	}
	t.ring = ring
}

// listAddedBefore yields, oldest first, the open attempts from *cursor onwards that were added
// before limit, with their operations, and advances *cursor past them. The caller may end them.
func (t *attemptTable) listAddedBefore(cursor *uint64, limit clock.Instant) iter.Seq2[uint64, *Operation] {
	return func(yield func(uint64, *Operation) bool) {
		endID := t.nextID
		for *cursor = max(*cursor, t.firstID); *cursor < endID; *cursor++ {
			if next := t.find(*cursor); next != nil && (next.addedAt >= limit || !yield(*cursor, next.operation)) {
				return
			}
		}
	}
}
