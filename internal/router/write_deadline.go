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

// getOfferedVersion returns Version3 for a gateway, the only user of getServerDeadline, and for the query of a seed that must confirm Config.Region.
func (r *Router) getOfferedVersion(linkRole role) native.Version {
	if r.config.NeedsEvidence || linkRole == roleSeed && r.config.Region != "" && !r.HasPlacement() {
		return native.Version3
	}
	return native.Version2
}

// getServerDeadline returns, for a gateway's write, a reading that the node's clock reaches no later than
// the write's deadline, or else 0. An application's deadlines can be shorter than the allowance for drift.
func (r *Router) getServerDeadline(operation *Operation, l *link) clock.Instant {
	if operation.isRead() || !r.config.NeedsEvidence {
		return 0
	}
	sample := l.connection.serverClock
	elapsed := operation.deadline.Sub(sample.receivedAt)
	return sample.reading.Now.Add(elapsed - elapsed.Abs()/clockDriftDivisor)
}
