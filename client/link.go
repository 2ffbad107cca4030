package client

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend/native"
)

// link is the client's state for one node, across reconnections. Client.mutex
// guards its fields, except where noted.
type link struct {
	// These fields are immutable.
	member   wire.Member
	schedule *batchSchedule
	// stop ends the link's goroutines.
	stop context.CancelFunc
	// attempted is closed once the first connection attempt has ended.
	attempted chan struct{}

	// hasReceived is set by each socket read, without Client.mutex.
	hasReceived atomic.Bool

	isConnected bool
	// socket and writer belong to the current connection.
	socket net.Conn
	writer *writer
	// reset closes the current connection, without blocking.
	reset context.CancelFunc
	// nodeName is the name in the connection's Hello.
	nodeName  *string
	status    native.Status
	health    health
	isStalled bool
	// isRetired is set when the node has left the placement map.
	isRetired bool
	// credentials authenticated the connection. isRotating is set from when they
	// are due for replacement until a connection has the new ones.
	credentials *native.Credentials
	isRotating  bool
	// connectError is why the latest connection attempt failed, or nil.
	connectError error

	// queue holds the attempts that have certainly not been sent.
	queue []*operation
	// pending holds the attempts that may have been sent.
	pending attemptTable
	// The attempts before these IDs have been considered for a hedge, and for an evacuation.
	hedgeCursor, evacuationCursor uint64
	// hedgesResumeAt is in the future while the node refuses reads for the origin's budget.
	hedgesResumeAt time.Time
	// batchSentAt is the time since the client's start.
	batchSentAt time.Duration
	// isAwaitingCallers is true while the link is in Client.awaitingLinks.
	isAwaitingCallers bool
	// These are true while the link is in the lists of schedule.
	isBatchRequested, isBatchDelayed bool
	needsPing                        bool
	needsMap                         bool
	isPingPending                    bool
	pingSentAt                       time.Time
	// silence is the time without any input since the pending ping was sent.
	silence   time.Duration
	roundTrip time.Duration
}

func (l *link) computeHealth() health {
	switch {
	case !l.isConnected || l.isStalled || l.isRetired || l.isRotating || l.status.IsDraining:
		return healthUnusable
	case l.status.IsReady:
		return healthReady
	default:
		return healthResponsive
	}
}

func (l *link) enqueue(operation *operation) {
	operation.referenceCount++
	l.queue = append(l.queue, operation)
	if len(l.queue) == 1 || len(l.queue) == maxBatchOperations {
		l.requestBatch()
	}
}
