package client

import (
	"iter"
	"time"
)

// minAttemptCapacity is the size of an attemptTable's smallest ring.
const minAttemptCapacity = 64

// attempt is an operation that may have been sent on a link.
type attempt struct {
	// operation is nil once the attempt has ended.
	operation *operation
	// sentAt is the time since the client's start.
	sentAt time.Duration
	// duplicateOffset, unless 0, is the distance to the next identical read of the
	// same batch, which was not sent and shares this one's reply.
	duplicateOffset uint16
}

// attemptTable holds a link's attempts by request ID. IDs are consecutive, so it
// is a ring that starts at the oldest attempt that has not ended.
type attemptTable struct {
	ring            []attempt
	firstID, nextID uint64
	// count is the number of attempts that have not ended.
	count int
}

// add returns the new attempt's ID.
func (t *attemptTable) add(operation *operation, sentAt time.Duration) uint64 {
	if t.nextID-t.firstID == uint64(len(t.ring)) {
		t.resize(max(2*len(t.ring), minAttemptCapacity))
	}
	*t.getSlot(t.nextID) = attempt{operation: operation, sentAt: sentAt}
	t.nextID++
	t.count++
	return t.nextID - 1
}

func (t *attemptTable) getSlot(id uint64) *attempt { return &t.ring[id&uint64(len(t.ring)-1)] }

// find returns nil if the attempt has ended or never existed.
func (t *attemptTable) find(id uint64) *attempt {
	if id-t.firstID < t.nextID-t.firstID {
		if found := t.getSlot(id); found.operation != nil {
			return found
		}
	}
	return nil
}

// end removes an attempt and returns its operation.
func (t *attemptTable) end(ended *attempt) *operation {
	operation := ended.operation
	ended.operation = nil
	t.count--
	for t.firstID < t.nextID && t.getSlot(t.firstID).operation == nil {
		t.firstID++
	}
	return operation
}

// shrink halves a ring that is mostly unused.
func (t *attemptTable) shrink() {
	if len(t.ring) > minAttemptCapacity && t.nextID-t.firstID < uint64(len(t.ring)/8) {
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

// listSentBefore yields, oldest first, the attempts from *cursor onwards that were
// sent before limit, and advances *cursor past them. The caller may end them.
func (t *attemptTable) listSentBefore(cursor *uint64, limit time.Duration) iter.Seq[*attempt] {
	return func(yield func(*attempt) bool) {
		for *cursor = max(*cursor, t.firstID); *cursor < t.nextID; *cursor++ {
			if next := t.getSlot(*cursor); next.sentAt >= limit || next.operation != nil && !yield(next) {
				return
			}
		}
	}
}

// listAll yields every attempt, oldest first. The caller may end them.
func (t *attemptTable) listAll() iter.Seq[*attempt] {
	return t.listSentBefore(new(uint64), 1<<63-1)
}
