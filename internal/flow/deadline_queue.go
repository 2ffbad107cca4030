package flow

import (
	"iter"

	"example.com/lodestar/internal/clock"
)

// DeadlineQueue holds pending requests in the order of their IDs, which rise from 0,
// until they are taken or expire. The zero value is ready.
type DeadlineQueue[T any] struct {
	deadlines Wheel[uint64]
	// entries[i] has the ID firstID+i. It is nil once taken, but the first never is.
	entries []*queueEntry[T]
	firstID uint64
}

type queueEntry[T any] struct {
	value    T
	deadline Timer[uint64]
}

// GetCount returns the number of values.
func (q *DeadlineQueue[T]) GetCount() int { return q.deadlines.GetCount() }

// GetNextID returns the ID that Push will assign.
func (q *DeadlineQueue[T]) GetNextID() uint64 { return q.firstID + uint64(len(q.entries)) }

// Push appends value.
func (q *DeadlineQueue[T]) Push(value T, deadline clock.Instant) {
	entry := &queueEntry[T]{value: value, deadline: Timer[uint64]{Value: q.GetNextID()}}
	q.entries = append(q.entries, entry)
	q.deadlines.Set(&entry.deadline, deadline)
}

// ListValues yields the values in order, with their IDs. The caller may take any of them.
func (q *DeadlineQueue[T]) ListValues() iter.Seq2[uint64, T] {
	return func(yield func(uint64, T) bool) {
		for id, endID := q.firstID, q.GetNextID(); id < endID; id++ {
			if value := q.Find(id); value != nil && !yield(id, *value) {
				return
			}
		}
	}
}

// Find returns the value with this ID, or nil.
func (q *DeadlineQueue[T]) Find(id uint64) *T {
	if index := id - q.firstID; index < uint64(len(q.entries)) && q.entries[index] != nil {
		return &q.entries[index].value
	}
	return nil
}

// Take removes and returns the value with this ID, if there is one.
func (q *DeadlineQueue[T]) Take(id uint64) (value T, isFound bool) {
	if q.Find(id) == nil {
		return value, false
	}
	index := id - q.firstID
	entry := q.entries[index]
	q.entries[index] = nil
	q.deadlines.Stop(&entry.deadline)
	for len(q.entries) > 0 && q.entries[0] == nil {
		q.entries = q.entries[1:]
		q.firstID++
	}
	return entry.value, true
}

// TakeWhile passes the first value to handle for as long as isReady accepts it. It
// leaves the values that handle pushes.
func (q *DeadlineQueue[T]) TakeWhile(isReady func(T) bool, handle func(T)) {
	for endID := q.GetNextID(); q.firstID < endID && isReady(q.entries[0].value); {
		value, _ := q.Take(q.firstID)
		handle(value)
	}
}

// TakeAll is TakeWhile for every value.
func (q *DeadlineQueue[T]) TakeAll(handle func(T)) { q.TakeWhile(func(T) bool { return true }, handle) }

// TakeExpired removes the values whose deadline has passed, and passes them to handle.
func (q *DeadlineQueue[T]) TakeExpired(now clock.Instant, handle func(T)) {
	q.deadlines.Advance(now, func(id uint64) {
		value, _ := q.Take(id)
		handle(value)
	})
}
