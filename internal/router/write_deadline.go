package router

import (
	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/frontend/native"
)

// A node's clock runs slower than this process's by at most one part in clockDriftDivisor.
const clockDriftDivisor = 20

// clockSample is the latest reading of a server's clock, and the later time at which it arrived.
type clockSample struct {
	reading    native.ClockReading
	receivedAt clock.Instant
}

// getServerDeadline returns, for a gateway's write, a reading that the node's clock reaches no later than
// the write's deadline, or else 0. An application's deadlines can be shorter than the allowance for drift.
func (d *Dispatcher) getServerDeadline(operation *Operation, c *channel) clock.Instant {
	if operation.isRead() || !d.config.NeedsEvidence {
		return 0
	}
	sample := c.connection.serverClock.Load()
	elapsed := operation.deadline.Sub(sample.receivedAt)
	return sample.reading.Now.Add(elapsed - elapsed.Abs()/clockDriftDivisor)
}
