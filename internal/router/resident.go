package router

import (
	"time"

	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/frontend/native"
)

// A warming node receives its hottest entries first. A resident read asks it only for what it
// already holds, which costs it no fill. The router takes a miss to a warm owner in another region.

const (
	// warmingMessageSpacing is the least time between rounds to a warming node, because its messages slow its transfer.
	warmingMessageSpacing = 12 * time.Millisecond
	// residentPause follows a resident read that the node did not answer in time.
	residentPause = time.Second
)

// tryResidentRead gives a new read to its local owner, if only the owner's warming made the router select target.
func (r *Router) tryResidentRead(operation *Operation, target *link) bool {
	if target == nil || target.region == nil || target.region.isLocal || !operation.isRead() || operation.IsStrict || r.economy == EconomyQueueing {
		return false
	}
	s := target.shard
	owner := s.findLocalOwner(operation.slot, healthReady, nil)
	if owner == nil || owner.isOutlier || owner.status.Load != flow.LoadNormal || r.now < owner.residentResumesAt || owner.connection.handshake.Version < native.Version2 {
		return false
	}
	operation.primary = r.addAttempt(operation, owner)
	owner.attempts.getSlot(operation.primary.id).isResidentOnly = true
	owner.residentEndID = operation.primary.id + 1
	return true
}

// expireResidentReads takes the resident reads that have missed a round to another region.
func (r *Router) expireResidentReads(l *link) {
	if l.residentEndID <= max(l.residentCursor, l.attempts.firstID) {
		return
	}
	timeout := warmingMessageSpacing + r.batches.Pace.RoundInterval + flow.TargetQueueDelay
	for id, operation := range l.attempts.listAddedBefore(&l.residentCursor, r.now.Add(-timeout)) {
		if operation != nil && l.attempts.getSlot(id).isResidentOnly && operation.primary == (attemptRef{l, id}) {
			l.residentResumesAt = r.now.Add(residentPause)
			operation.primary.detach()
			r.route(operation)
		}
	}
}
