package resp

import (
	"time"

	"example.com/lodestar/internal/network/multiplex"
)

// checkStall drops a client that holds memory and neither reads its replies nor sends its command.
func (c *connection) checkStall() {
	hasReadAhead := c.output.isBlocked() && c.phase == phaseOpen && c.input.readAhead()
	if hasSent := c.input.takeProgress(); c.output.takeProgress() || hasSent || hasReadAhead {
		c.stall.reset()
	}
	timeout := c.server.options.StallTimeout
	switch {
	case c.phase == phaseBroken || !c.output.isBlocked() && !c.isHoldingInput():
		c.stall.reset()
	case !c.stall.hasExpired(c.stream, timeout):
	case c.output.isBlocked():
		c.phase = phaseBroken
		c.server.closeCounters.WithLabelValues("stalled").Inc()
		c.server.options.Logger.Warn("closed a RESP connection whose client does not read its replies",
			"client", c.stream.GetConn().RemoteAddr(), "timeout", timeout)
	default:
		c.stall.reset()
		c.closeWithReply("stalled", appendErrorf(nil, "ERR command or transaction is incomplete after the timeout of %v", timeout))
		c.stream.Yield()
	}
}

// isHoldingInput reports whether an incomplete command or a large open transaction is all that holds memory.
func (c *connection) isHoldingInput() bool {
	return c.pipeline.isEmpty() && !c.memory.isWaiting() &&
		(c.input.reserved != nil || c.transaction != nil && c.memory.reads.GetUsedBytes() > maxPooledBytes)
}

// stallChecksPerTimeout divides a timeout into checks. Counting them, instead of
// reading the clock, does not blame clients for a pause of this process.
const stallChecksPerTimeout = 20

// stallTimer measures how long a connection has made no progress.
type stallTimer struct {
	checkCount  int
	nextCheckAt time.Time
}

func (t *stallTimer) reset() { t.checkCount = 0 }

// hasExpired starts the timer if it was reset. Unless timeout has passed, it wakes stream for the next check.
func (t *stallTimer) hasExpired(stream multiplex.Stream, timeout time.Duration) bool {
	now := time.Now()
	if t.checkCount == 0 || !now.Before(t.nextCheckAt) {
		t.checkCount++
		t.nextCheckAt = now.Add(timeout / stallChecksPerTimeout)
	}
	stream.WakeAfter(t.nextCheckAt.Sub(now))
	return t.checkCount > stallChecksPerTimeout
}
