package multiplex

import (
	"sync/atomic"
	"time"

	"example.com/lodestar/internal/flow"
)

// Up to maxBulkStreamCount of the WaitingStreams may have input left after a round, and be no
// queue: all others were served, so these wait only for their own pipelines.
const maxBulkStreamCount = 2

// WaitingStreams counts the streams of several loops that have input left after a round. If each loop counted
// its own, a server with a loop for every two clients would never see a queue. The zero value is ready.
type WaitingStreams struct{ streamCount atomic.Int64 }

// queueClock measures queue delay in the time for which a loop has been running.
type queueClock struct {
	start            time.Time
	reading, elapsed time.Duration
	// queueSince is the end of the last round that left no queue.
	queueSince     time.Duration
	waitingStreams *WaitingStreams
	// waitingCount is this loop's part of waitingStreams.
	waitingCount int
}

// advance reads the clock. It bounds each step, so that a pause of the process is not a queue.
func (c *queueClock) advance() {
	previous := c.reading
	c.reading = time.Since(c.start)
	c.elapsed += min(c.reading-previous, flow.TargetQueueDelay)
}

func (c *queueClock) finishRound(waitingCount int) {
	if waitingCount != c.waitingCount {
		c.waitingStreams.streamCount.Add(int64(waitingCount - c.waitingCount))
		c.waitingCount = waitingCount
	}
	if waitingCount == 0 || c.waitingStreams.streamCount.Load() <= maxBulkStreamCount {
		c.queueSince = c.elapsed
	}
}

func (c *queueClock) getDelay(waitingSince time.Duration) time.Duration {
	return c.elapsed - max(waitingSince, c.queueSince)
}
