package loadgen

import (
	"sync"
	"time"
)

// maxWaitingRetries bounds the calls in a retryQueue.
const maxWaitingRetries = 1 << 18

// retryQueue holds refused calls until their retry-after has passed. A sleeping
// goroutine for each would make the garbage collector stall the scheduler. The
// zero value is ready, and it is safe for concurrent use.
type retryQueue struct {
	mutex     sync.Mutex
	byTick    map[int64][]*call
	nextTick  int64
	callCount int
}

// add holds c until dueAt, and reports false if the queue is full.
func (q *retryQueue) add(dueAt time.Duration, c *call) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.callCount == maxWaitingRetries {
		return false
	}
	if q.byTick == nil {
		q.byTick = map[int64][]*call{}
	}
	tick := max(int64(dueAt/tickInterval)+1, q.nextTick)
	q.byTick[tick] = append(q.byTick[tick], c)
	q.callCount++
	return true
}

// takeDue removes and returns the calls that are due at now.
func (q *retryQueue) takeDue(now time.Duration) (due []*call) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for ; q.nextTick <= int64(now/tickInterval); q.nextTick++ {
		due = append(due, q.byTick[q.nextTick]...)
		delete(q.byTick, q.nextTick)
	}
	q.callCount -= len(due)
	return due
}
