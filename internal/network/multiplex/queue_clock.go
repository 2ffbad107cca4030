package multiplex

import (
	"time"

	"example.com/lodestar/internal/flow"
)

// Up to maxBulkStreamCount streams may have input left after a round, and be no
// queue: all others were served, so these wait only for their own pipelines.
const maxBulkStreamCount = 2

// queueClock measures queue delay in the time for which a loop has been running.
type queueClock struct {
	start            time.Time
	reading, elapsed time.Duration
	// queueSince is the end of the last round that left no queue.
	queueSince time.Duration
}

// advance reads the clock. It bounds each step, so that a pause of the process is not a queue.
func (c *queueClock) advance() {
	previous := c.reading
	c.reading = time.Since(c.start)
	c.elapsed += min(c.reading-previous, flow.TargetQueueDelay)
}

func (c *queueClock) finishRound(waitingCount int) {
	if waitingCount <= maxBulkStreamCount {
		c.queueSince = c.elapsed
	}
}

func (c *queueClock) getDelay(waitingSince time.Duration) time.Duration {
	return c.elapsed - max(waitingSince, c.queueSince)
}
