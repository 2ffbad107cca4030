package router

import "example.com/lodestar/internal/clock"

// A node's clock runs slower than this process's by at most one part in clockDriftDivisor.
const clockDriftDivisor = 20

// getServerDeadline returns, for a write of a gateway or sidecar, a reading that the node's clock reaches no later than
// the write's deadline, or else 0. An application's deadlines can be shorter than the allowance for drift.
func (d *Dispatcher) getServerDeadline(operation *Operation, c *channel) clock.Instant {
	if operation.isRead() || !d.config.BoundsWrites {
		return 0
	}
	return c.connection.serverClock.Load().ConvertInstant(operation.deadline, clockDriftDivisor)
}
