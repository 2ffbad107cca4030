package client

import (
	"context"
	"fmt"
	"time"
)

// callList holds the unfinished calls, oldest first. It replaces a timer per call.
type callList struct {
	oldest, newest *call
	// unreleased is the oldest call that releaseRefusals has not visited.
	unreleased *call
	count      int
}

func (l *callList) add(added *call) {
	if added.older = l.newest; l.newest == nil {
		l.oldest = added
	} else {
		l.newest.newer = added
	}
	if l.unreleased == nil {
		l.unreleased = added
	}
	l.newest = added
	l.count++
}

func (l *callList) remove(removed *call) {
	if l.unreleased == removed {
		l.unreleased = removed.newer
	}
	if removed.older == nil {
		l.oldest = removed.newer
	} else {
		removed.older.newer = removed.newer
	}
	if removed.newer == nil {
		l.newest = removed.older
	} else {
		removed.newer.older = removed.older
	}
	removed.older, removed.newer = nil, nil
	l.count--
}

// expireCalls fails the calls that have reached Options.Timeout. It requires Client.mutex.
func (c *Client) expireCalls(now time.Time) {
	for c.calls.oldest != nil && now.Sub(c.calls.oldest.startedAt) >= c.options.Timeout {
		c.failCall(c.calls.oldest, fmt.Errorf("lodestar: no reply within Options.Timeout (%v): %w", c.options.Timeout, context.DeadlineExceeded))
	}
}

// releaseRefusals ends the reads that hold a refusal at refusalHoldTime. It requires Client.mutex.
func (c *Client) releaseRefusals(now time.Time) {
	for call := c.calls.unreleased; call != nil && now.Sub(call.startedAt) >= refusalHoldTime; call = c.calls.unreleased {
		c.calls.unreleased = call.newer
		for index := range call.operations {
			if operation := &call.operations[index]; operation.hasHeldRefusal && !operation.isDone {
				c.finishOperation(operation)
			}
		}
	}
}

// unlock releases Client.mutex, and then wakes the writers whose batches are due
// and the callers whose calls have finished.
func (c *Client) unlock() {
	filled := c.fillRequestedBatches()
	finished := c.finishedCalls
	c.finishedCalls = nil
	for next := finished; next != nil; next = next.nextFinished {
		next.isReusable = next.heldCount == 0
	}
	c.mutex.Unlock()
	for filled != nil {
		next := filled.nextFilled
		filled.start <- struct{}{}
		filled = next
	}
	for finished != nil {
		next := finished.nextFinished
		finished.done <- struct{}{}
		finished = next
	}
}
