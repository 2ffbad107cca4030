package resp

import (
	"time"

	"example.com/lodestar/internal/clock"
)

// nodeClock measures the time in which the node has any request of a connection.
type nodeClock struct {
	// elapsed is the time before startedAt, which is 0 while the clock is stopped.
	elapsed   time.Duration
	startedAt clock.Instant
}

func (c *nodeClock) start(now clock.Instant) { c.startedAt = now }

func (c *nodeClock) stop(now clock.Instant) { c.elapsed, c.startedAt = c.getTime(now), 0 }

func (c *nodeClock) getTime(now clock.Instant) time.Duration {
	if c.startedAt == 0 {
		return c.elapsed
	}
	return c.elapsed + now.Sub(c.startedAt)
}
