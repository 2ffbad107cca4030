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
func (r *Router) tryResidentRead(operation *Operation, target *link) bool {
	if target == nil || target.region == nil || target.region.isLocal || !operation.isRead() || operation.IsStrict || r.batchingMode == BatchingQueueing {
		return false
	}
	s := target.shard
	owner := s.findLocalOwner(operation.slot, healthReady, nil)
	if owner == nil || owner.isOutlier || owner.isAvoided || owner.status.Load != flow.LoadNormal || owner.GetReceivedAt() <= owner.residentPausedUntil {
		return false
	}
	operation.primary = r.addAttempt(operation, owner)
	owner.attempts.getSlot(operation.primary.id).isResidentOnly = true
	owner.residentEndID = operation.primary.id + 1
	return true
}

// isResidentOnly reports whether a refers to a resident read.
func (a attemptRef) isResidentOnly() bool {
	return a.link != nil && a.link.attempts.getSlot(a.id).isResidentOnly
}

// expireResidentReads takes the late resident reads to another region. l may still answer them first.
func (r *Router) expireResidentReads(l *link) {
	if l.residentEndID <= max(l.residentCursor, l.attempts.firstID) {
		return
	}
	timeout := max(warmingMessageSpacing, r.batches.Pace.RoundInterval) + residentTimeout
	for id, operation := range l.attempts.listAddedBefore(&l.residentCursor, r.now.Add(-timeout)) {
		if operation != nil && l.attempts.getSlot(id).isResidentOnly && operation.primary == (attemptRef{l, id}) {
			l.residentPausedUntil = r.now
			operation.primary, operation.secondary = attemptRef{}, operation.primary
			r.route(operation)
		}
	}
}
