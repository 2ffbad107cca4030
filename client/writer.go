package client

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"example.com/lodestar/internal/flow"
)

// maxRetainedBytes bounds the output buffer that a connection keeps.
const maxRetainedBytes = 64 << 10

// writer performs the socket writes of one connection. The holder of Client.mutex
// fills its batches. If each writer took the mutex, hundreds would queue for it
// at every batch deadline.
type writer struct {
	// frames belongs to the writer's goroutine while state has writerBusy.
	frames []byte
	state  atomic.Uint32
	start  chan struct{}
	// nextFilled links the writers that Client.unlock starts.
	nextFilled *writer
}

// The bits of writer.state.
const (
	// writerBusy is set from the filling of a batch to the end of its write.
	writerBusy = 1 << iota
	// writerRunning is set once the goroutine has taken the batch.
	writerRunning
	// writerAwaited asks the goroutine to request another batch after its write.
	writerAwaited
)

// batchSchedule holds the links that have something to send. Client.mutex guards it.
type batchSchedule struct {
	// requested is examined by Client.unlock, and delayed when timer fires.
	requested, delayed []*link
	timer              *time.Timer
	// dueAt is the timer's deadline since the client's start, or 0 if it is not set.
	dueAt time.Duration
}

// requestBatch has Client.unlock send l's queue, or schedule it. It requires Client.mutex.
func (l *link) requestBatch() {
	if !l.isBatchRequested {
		l.isBatchRequested, l.schedule.requested = true, append(l.schedule.requested, l)
	}
}

// fillRequestedBatches returns the writers to start. It requires Client.mutex.
func (c *Client) fillRequestedBatches() (filled *writer) {
	schedule := &c.schedule
	if len(schedule.requested) == 0 {
		return nil
	}
	now := time.Now()
	// fillBatch can append to the list.
	for index := 0; index < len(schedule.requested); index++ {
		l := schedule.requested[index]
		schedule.requested[index], l.isBatchRequested = nil, false
		if !l.isConnected || !l.writer.claim() {
			continue
		}
		if delay := c.fillBatch(l, now); delay > 0 {
			c.delayBatch(l, now, delay)
		} else if len(l.writer.frames) > 0 {
			l.writer.state.Store(writerBusy)
			l.writer.nextFilled, filled = filled, l.writer
		}
	}
	schedule.requested = schedule.requested[:0]
	return filled
}

// claim reports whether w is idle. If it is not, w requests a batch after its write.
func (w *writer) claim() bool { return w.state.Or(writerAwaited)&writerBusy == 0 }

// isWaitingToRun reports whether w has a batch that its goroutine has not yet taken.
func (w *writer) isWaitingToRun() bool {
	return w.state.Load()&(writerBusy|writerRunning) == writerBusy
}

func (c *Client) delayBatch(l *link, now time.Time, delay time.Duration) {
	schedule := &c.schedule
	if !l.isBatchDelayed {
		l.isBatchDelayed, schedule.delayed = true, append(schedule.delayed, l)
	}
	if dueAt := now.Sub(c.startedAt) + delay; schedule.dueAt == 0 || dueAt < schedule.dueAt {
		schedule.dueAt = dueAt
		schedule.timer.Reset(delay)
	}
}

// requestDelayedBatches runs when the schedule's timer fires. It requires Client.mutex.
func (c *Client) requestDelayedBatches() {
	for _, l := range c.schedule.delayed {
		l.isBatchDelayed = false
		l.requestBatch()
	}
	clear(c.schedule.delayed)
	c.schedule.delayed, c.schedule.dueAt = c.schedule.delayed[:0], 0
}

// runBatchTimer sends the delayed batches until the client is closed.
func (c *Client) runBatchTimer() {
	defer c.schedule.timer.Stop()
	for {
		select {
		case <-c.lifetime.Done():
			return
		case <-c.schedule.timer.C:
		}
		c.lock()
		c.requestDelayedBatches()
		c.unlock()
	}
}

func (c *Client) writeBatches(ctx context.Context, l *link, w *writer, conn net.Conn) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-w.start:
		}
		w.state.Or(writerRunning)
		if _, err := conn.Write(w.frames); err != nil {
			// The reader still receives the replies that arrived before the failure.
			_ = conn.SetReadDeadline(time.Now().Add(flow.StallMargin))
			return
		}
		if cap(w.frames) > maxRetainedBytes {
			w.frames = nil
		}
		if w.state.Swap(0)&writerAwaited != 0 {
			c.submit(&submission{idleLink: l})
		}
	}
}
