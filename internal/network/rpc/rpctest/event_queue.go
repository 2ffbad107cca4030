package rpctest

import (
	"math"
	"time"
)

// notTimer is the timerDelay of an event that DelayTimers does not postpone.
const notTimer time.Duration = math.MaxInt64

type event struct {
	at       time.Duration
	sequence uint64
	run      func()
	// process, unless it is nil, runs the event as a turn.
	process *Process
	// timerDelay is that of process when the event was added.
	timerDelay time.Duration
}

func (e *event) isBefore(other *event) bool {
	return e.at < other.at || e.at == other.at && e.sequence < other.sequence
}

// eventQueue is a binary min-heap. container/heap would allocate twice per event.
type eventQueue []event

func (q *eventQueue) push(added event) {
	events := append(*q, added)
	index := len(events) - 1
	for ; index > 0 && added.isBefore(&events[(index-1)/2]); index = (index - 1) / 2 {
		events[index] = events[(index-1)/2]
	}
	events[index], *q = added, events
}

func (q *eventQueue) pop() event {
	events, count := *q, len(*q)-1
	first, last := events[0], events[count]
	index := 0
	for child := 1; child < count; child = 2*index + 1 {
		if child+1 < count && events[child+1].isBefore(&events[child]) {
			child++
		}
		if !events[child].isBefore(&last) {
			break
		}
		events[index], index = events[child], child
	}
	events[index] = last
	events[count] = event{}
	*q = events[:count]
	return first
}
