package router

import (
	"time"

	"example.com/lodestar/internal/flow"
)

// A warming node receives its hottest entries first. A resident read asks it only for what it
// already holds, which costs it no fill. The router takes a miss to a warm owner in another region.

const (
	// warmingMessageSpacing is the least time between rounds to a warming node, because its messages slow its transfer.
	warmingMessageSpacing = 12 * time.Millisecond
	// residentDelay follows a new connection. A node that has just started holds nothing, and its
	// donors are at their slowest, so reads have no time to spare for asking it.
	residentDelay = 2 * time.Second
	// residentTimeout is how long a resident read waits after its round.
	residentTimeout = 25 * time.Millisecond
)

// tryResidentRead gives a new read to its local owner, if only the owner's warming made the router select target.
func (d *Dispatcher) tryResidentRead(operation *Operation, target *channel) bool {
	if target == nil || target.role != roleNode || target.isLocal || !operation.isRead() || operation.IsStrict || d.batchingMode == BatchingQueueing {
		return false
	}
	s := d.shards[target.shardIndex]
	owner := s.findLocalOwner(operation.slot, healthReady, nil)
	if owner == nil || owner.isOutlier || owner.isAvoided || owner.status.Load != flow.LoadNormal || owner.connection.getReceivedAt() <= owner.residentPausedUntil {
		return false
	}
	operation.setPrimary(d.addAttempt(operation, owner))
	owner.attempts.getSlot(operation.primary.id).isResidentOnly = true
	owner.residentEndID = operation.primary.id + 1
	return true
}

// isResidentOnly reports whether a refers to a resident read.
func (a attemptRef) isResidentOnly() bool {
	return a.channel != nil && a.channel.attempts.getSlot(a.id).isResidentOnly
}

// expireResidentReads takes the late resident reads to another region. c may still answer them first.
func (d *Dispatcher) expireResidentReads(c *channel) {
	if c.residentEndID <= max(c.residentCursor, c.attempts.firstID) {
		return
	}
	timeout := max(warmingMessageSpacing, d.roundInterval) + residentTimeout
	for id, operation := range c.attempts.listAddedBefore(&c.residentCursor, d.now.Add(-timeout)) {
		if operation != nil && c.attempts.getSlot(id).isResidentOnly && operation.primary == (attemptRef{c, id}) {
			c.residentPausedUntil = d.now
			if !operation.promoteSecondAttempt() {
				operation.setPrimary(attemptRef{})
				d.route(operation)
			}
		}
	}
}
