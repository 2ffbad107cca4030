package router

import (
	"bytes"
	"time"

	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/prefetch"
)

// RefusalHoldTime is the least that a resent read waits for its second node after the first has refused
// it. It is a node's default request timeout plus a round trip, so the read does not wait for that timeout twice.
const RefusalHoldTime = 1100 * time.Millisecond

// Prefetcher is a Handler that can start to load the memory for the outcomes of operations, its own among them.
type Prefetcher interface{ Prefetch(operations []*Operation) }

// prefetchOperations prefetches the operations of the next attempts from firstID on, which a node
// mostly answers in order. It returns their count.
func (c *Connection) prefetchOperations(l *link, firstID uint64) int {
	operations := c.prefetched[:0]
	for offset := range uint64(len(c.prefetched)) {
		if found := l.attempts.find(firstID + offset); found != nil && found.operation != nil {
			prefetch.Object(found.operation)
			operations = append(operations, found.operation)
		}
	}
	if len(operations) > 1 {
		if prefetcher, canPrefetch := operations[0].Handler.(Prefetcher); canPrefetch {
			prefetcher.Prefetch(operations)
		}
	}
	clear(operations)
	return len(operations)
}

// deliverReply applies r.reply to the attempt with this id, and to its duplicates.
func (r *Router) deliverReply(l *link, id uint64, isValueDiscarded bool) {
	reply := &r.reply
	reply.Node, reply.Connection, reply.ReceivedAt = l.peer, l.connection, r.now
	l.window.recordReply(r.now, id, len(reply.Value))
	isShed := reply.Status == frontend.StatusRefused && reply.Code == frontend.RefusalOverloaded
	// An attempt that is not found has expired.
	for found := l.attempts.find(id); found != nil && id < l.attempts.unsentID; found = l.attempts.find(id) {
		reply.SentAt = found.addedAt
		nextID, isResidentOnly := id+uint64(found.duplicateOffset), found.isResidentOnly
		if l.role == roleGateway && found.operation != nil && found.operation.isRead() {
			l.replyDelay += (min(r.now.Sub(found.addedAt), hedgeDelay) - l.replyDelay) / replyDelayDivisor
		}
		// A gateway with spare capacity passes on the refusals of one node, which do not concern other keys.
		if isShed && (l.role == roleNode || !l.hasSpareCapacity()) {
			l.throttle.RecordRefused()
		} else {
			l.throttle.RecordAccepted()
		}
		switch operation, isPrimary := l.endAttempt(id); {
		case operation == nil:
		case isValueDiscarded && operation.isRead():
			if isPrimary {
				r.queueDiscardedRead(operation)
			}
		case reply.Status == frontend.StatusOK && !reply.IsStale:
			r.finish(operation, reply)
		case isResidentOnly && isPrimary:
			r.route(operation)
		case isResidentOnly:
		case isPrimary:
			r.handleDecline(l, operation)
		default:
			r.holdRefusal(operation)
		}
		id = nextID
	}
}

// handleDecline applies a primary attempt's reply that is not a fresh answer.
func (r *Router) handleDecline(l *link, operation *Operation) {
	reply := &r.reply
	if reply.Status == frontend.StatusRefused && reply.Code == frontend.RefusalOverBudget {
		l.hedgesResumeAt = r.now.Add(HedgePause)
	}
	target := r.selectRedirect(l, operation)
	switch {
	case operation.Connection != nil:
		r.finish(operation, reply)
	case target != nil && !operation.isRedirected && r.takeResend(operation):
		r.keepFallback(operation)
		operation.isRedirected = true
		operation.stage = stageUnsent
		r.assign(operation, target)
	case reply.Status != frontend.StatusOK && operation.fallback != nil && operation.fallback.IsStale:
		r.finish(operation, operation.fallback)
	default:
		r.finish(operation, reply)
	}
}

// selectRedirect returns a link that may not share the cause of r.reply, or nil.
func (r *Router) selectRedirect(l *link, operation *Operation) *link {
	reply := &r.reply
	switch {
	case reply.Status != frontend.StatusRefused && !reply.IsStale:
		return nil
	case l.role == roleGateway:
		// A ready gateway with spare capacity has already tried the other regions.
		if l.status.IsReady && (reply.Code != frontend.RefusalOverloaded || l.hasSpareCapacity()) {
			return nil
		}
	case reply.Code == frontend.RefusalNoOrigin && !operation.isRead():
		s := r.locateShard(operation)
		s.recordNoOrigin(l, r.now)
		return s.selectWriteLink(operation.slot, r.now)
	case reply.Code == frontend.RefusalWrongShard:
		l.servesOtherShard = true
	case reply.Code == frontend.RefusalOverloaded:
		return r.selectOverflowTarget(operation, l)
	case l.status.IsReady && reply.Code != frontend.RefusalNoHead && reply.Code != frontend.RefusalNoLease:
		// With those codes, a ready node passes on the refusal of an owner that is not ready, or waits for its name.
		return nil
	}
	// Another region comes first, because a region that is partitioned has no ready node.
	target := r.selectLink(operation, healthReady, l, true)
	if target == nil || target.throttle.IsRefused(operation.page.rank) || reply.Code == frontend.RefusalOverloaded && !target.hasSpareCapacity() {
		return nil
	}
	return target
}

// holdRefusal keeps a refusal from a link that a read has left or was hedged to. It
// becomes the outcome if the primary attempt is not answered.
func (r *Router) holdRefusal(operation *Operation) {
	if r.reply.Status != frontend.StatusRefused || !operation.isRead() || operation.isRedirected {
		return
	}
	r.keepFallback(operation)
	// Only a resent read can wait twice. A hedge's refusal says nothing about the first node.
	if operation.routeCount > 1 {
		operation.deadline = min(operation.deadline, operation.page.startedAt.Add(RefusalHoldTime))
		r.timers.watch(operation)
	}
	if operation.deadline <= r.now {
		r.finish(operation, operation.fallback)
	}
}

// keepFallback copies r.reply, unless that would replace a marked-stale reply with a refusal.
func (r *Router) keepFallback(operation *Operation) {
	if operation.fallback == nil || !operation.fallback.IsStale {
		operation.fallback = new(r.reply)
		operation.fallback.Value = bytes.Clone(r.reply.Value)
	}
}
