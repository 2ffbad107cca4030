package router

import (
	"cmp"
	"fmt"
	"time"

	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/network/routing"
)

const (
	// urgentAge is the age from which an operation has no time for a second stall
	// detection or for a batch, and goes straight to another region.
	urgentAge = 40 * time.Millisecond
	// maxRouteCount bounds the links that one operation is given to.
	maxRouteCount = 8

	// resendShare lets all operations of the last half second be resent, which is five
	// times those in flight when a silent region is detected.
	resendShare   = 0.1
	resendReserve = 4096

	// hedgeDelay is longer than a miss that crosses regions twice, and leaves one
	// more round trip within flow.LatencyTarget.
	hedgeDelay = 150 * time.Millisecond
	// remoteHedgeMargin follows the round trip to another region. Such a read has less time left, and its hedge goes farther.
	remoteHedgeMargin = 70 * time.Millisecond
	hedgeShare        = 0.05
	// HedgePause follows a node's refusal for the origin's budget. Its slow reads then
	// wait for admission, as a hedge on another node would.
	HedgePause = time.Second
)

// startOperation routes a new operation.
func (r *Router) startOperation(operation *Operation) {
	if target := r.selectTarget(operation); !r.tryResidentRead(operation, target) {
		r.routeTo(operation, target)
	}
}

// route gives an operation without a primary attempt to a link, parks it or fails it.
func (r *Router) route(operation *Operation) { r.routeTo(operation, r.selectTarget(operation)) }

func (r *Router) selectTarget(operation *Operation) *link {
	if operation.Connection != nil {
		return operation.Connection.link
	}
	if target := r.selectLink(operation, healthReady, nil, r.isUrgent(operation)); target != nil {
		if target.throttle.IsRefused(operation.page.rank) {
			return cmp.Or(r.selectOverflowTarget(operation, target), target)
		}
		return target
	}
	r.limitWaitForShard(operation)
	return r.selectLink(operation, healthResponsive, nil, r.isUrgent(operation))
}

// selectOverflowTarget returns an owner that can take an operation for which the node of overloaded has no capacity, or nil.
func (r *Router) selectOverflowTarget(operation *Operation, overloaded *link) *link {
	// A region's own overload stays there (I9).
	if overloaded.role != roleNode || overloaded.region.isLocal && !overloaded.isOutlier {
		return nil
	}
	s, rank := r.locateShard(operation), operation.page.rank
	if remote := s.findRemoteOwner(operation.slot, healthReady, overloaded); remote != nil && remote.status.Load == flow.LoadNormal && !remote.throttle.IsRefused(rank) && remote.status.Warming == "" {
		return remote
	}
	if local := s.findLocalOwner(operation.slot, healthReady, overloaded); local != nil && !local.throttle.IsRefused(rank) && !s.isWarming(local, operation.slot) {
		return local
	}
	return nil
}

func (r *Router) routeTo(operation *Operation, target *link) {
	switch s := r.locateShard(operation); {
	case r.isClosed:
		r.Cancel(operation, ErrClosed)
	case operation.Connection != nil && (!operation.Connection.isOpen() || target.health != healthReady):
		r.fail(operation, frontend.RefusalNoRoute, "the node that received the preceding writes is disconnected or not ready", nil)
	case operation.routeCount >= maxRouteCount:
		r.fail(operation, frontend.RefusalNoRoute, fmt.Sprintf("%d nodes in a row failed", maxRouteCount), nil)
	case target != nil && target.throttle.IsRefused(operation.page.rank):
		target.throttle.RecordRefused()
		r.statistics.ThrottledCount++
		r.fail(operation, frontend.RefusalOverloaded, "the key's node has no capacity for the request", nil)
	case target != nil:
		r.assign(operation, target)
	case r.hasLink(s, healthResponsive):
		r.fail(operation, frontend.RefusalNoRoute, "no owner of the key is reachable, and the other nodes are busy", nil)
	case r.getOutage(s).expectsLink:
		r.timers.watch(operation)
		operation.primary = attemptRef{&s.parked, s.parked.attempts.add(operation, r.now)}
	default:
		r.fail(operation, frontend.RefusalNoRoute, s.outage.reason, s.outage.cause)
	}
}

func (r *Router) isUrgent(operation *Operation) bool {
	return r.now.Sub(operation.page.startedAt) >= urgentAge
}

func (r *Router) hasLink(s *shard, level health) bool {
	return r.gateways.level >= level || s.hasLink(level)
}

// selectLink prefers a gateway.
func (r *Router) selectLink(operation *Operation, level health, excluded *link, isUrgent bool) *link {
	if r.gateways.level >= level {
		if target := r.gateways.selectLink(operation.page.sequence, excluded); target != nil {
			return target
		}
	}
	s := r.locateShard(operation)
	target := s.selectLink(operation, level, excluded, isUrgent)
	if target != nil && !operation.isRead() && s.lacksOrigin(target, r.now) {
		return cmp.Or(s.selectWriteLink(operation.slot, r.now), target)
	}
	return target
}

// assign makes a new attempt on l the primary one. The previous primary can still answer.
func (r *Router) assign(operation *Operation, l *link) {
	if operation.primary.link != nil {
		operation.secondary.detach()
		operation.secondary = operation.primary
	}
	if operation.routeCount > 0 {
		r.timers.watch(operation)
	}
	if operation.routeCount > 0 && r.isUrgent(operation) {
		r.batches.expedite(r.now, l)
	}
	operation.routeCount++
	operation.primary = r.addAttempt(operation, l)
}

func (r *Router) addAttempt(operation *Operation, l *link) attemptRef {
	if r.now.Sub(l.window.updatedAt) > TickInterval {
		l.window.updateSize(r.now) // An idle router has no ticks.
	}
	id := l.attempts.add(operation, r.now)
	r.batches.recordOperation(r.now, l)
	return attemptRef{l, id}
}

// takeResend charges the budget for another attempt of an operation that has been sent.
func (r *Router) takeResend(operation *Operation) bool {
	if operation.routeCount >= maxRouteCount || !r.locateShard(operation).resends.TakeRetry(r.now) {
		return false
	}
	r.statistics.ResendCount++
	return true
}

// endAttempt returns the attempt's operation, or nil, and whether it was the primary attempt.
func (l *link) endAttempt(id uint64) (operation *Operation, isPrimary bool) {
	operation = l.attempts.end(id)
	switch {
	case operation == nil:
	case operation.primary == attemptRef{l, id}:
		operation.primary.link, isPrimary = nil, true
	default:
		operation.secondary.link = nil
	}
	return operation, isPrimary
}

// rerouteUnsent moves the operations that l has certainly not sent. They cost no budget.
func (r *Router) rerouteUnsent(l *link) {
	for endID := l.attempts.nextID; l.attempts.unsentID < endID; {
		l.attempts.unsentID++
		if operation, isPrimary := l.endAttempt(l.attempts.unsentID - 1); isPrimary {
			r.route(operation)
		}
	}
}

// releaseParked routes the parked operations if that can now succeed or must fail.
func (r *Router) releaseParked() {
	for _, s := range r.shards {
		if s.parked.attempts.openCount > 0 && (r.isClosed || r.hasLink(s, healthResponsive) || !r.getOutage(s).expectsLink) {
			r.rerouteUnsent(&s.parked)
		}
	}
}

// abandonSentAttempts resends the operations of a lost connection, or fails them.
func (r *Router) abandonSentAttempts(l *link, cause error) {
	if l.attempts.openCount == 0 {
		return
	}
	cause = fmt.Errorf("connection lost: %w", cause)
	reason := cause.Error()
	for id := range l.attempts.listAddedBefore(new(uint64), forever) {
		switch operation, isPrimary := l.endAttempt(id); {
		case !isPrimary:
		case !operation.isRead():
			r.fail(operation, frontend.RefusalNoRoute, reason, cause)
		case r.isClosed || r.takeResend(operation):
			r.route(operation)
		default:
			r.fail(operation, frontend.RefusalNoRoute, reason, nil)
		}
	}
}

// rerouteSent resends the operations in flight on a link that is stalled or not
// ready, if a healthier link exists. l may still answer them first.
func (r *Router) rerouteSent(l *link) {
	isStalled := l.GetState() == routing.StateStalled
	if l.health == healthReady || l.health == healthUnusable && !isStalled || l.shard != nil && !r.hasLink(l.shard, l.health+1) {
		return
	}
	for id, operation := range l.attempts.listAddedBefore(&l.rerouteCursor, forever) {
		if operation == nil || operation.primary != (attemptRef{l, id}) || !operation.isRead() || operation.routeCount >= maxRouteCount {
			continue
		}
		target := r.selectLink(operation, healthReady, l, r.isUrgent(operation))
		if target == nil && isStalled {
			target = r.selectLink(operation, healthResponsive, l, r.isUrgent(operation))
		}
		if target != nil && target.throttle.IsRefused(operation.page.rank) {
			continue
		}
		if target == nil || !r.takeResend(operation) {
			return // The next tick resumes at this operation.
		}
		r.assign(operation, target)
	}
}

func (r *Router) getHedgeDelay(l *link) time.Duration {
	if l.region == nil || l.region.isLocal {
		return hedgeDelay
	}
	return min(l.region.roundTrip+max(remoteHedgeMargin, r.getMinSpacing(l)+r.batches.Pace.RoundInterval+routing.StallMargin), hedgeDelay)
}

// handleSlowAttempts visits each attempt that reaches its hedge delay, once. It watches its
// deadline, and hedges it to an owner with spare capacity while the budget lasts.
func (r *Router) handleSlowAttempts(l *link) {
	// An overloaded region is slow for every read, and a gateway hedges by itself.
	canHedge := l.role == roleNode && (l.status.Load == flow.LoadNormal || l.isOutlier) && r.now >= l.hedgesResumeAt
	for _, operation := range l.attempts.listAddedBefore(&l.hedgeCursor, r.now.Add(-r.getHedgeDelay(l))) {
		if operation == nil {
			continue
		}
		r.timers.watch(operation)
		if !canHedge || !operation.isRead() || operation.primary.link != l || operation.secondary.link != nil && !operation.secondary.isResidentOnly() {
			continue
		}
		s := r.locateShard(operation)
		// Another node of the owner's region would forward the read to the same owner.
		target := s.findLocalOwner(operation.slot, healthReady, l)
		if target != nil {
			target = s.avoidWarmingOwner(target, operation.slot, l)
		}
		target = cmp.Or(target, s.findRemoteOwner(operation.slot, healthReady, l))
		if target != nil && target.status.Load == flow.LoadNormal && s.hedges.TakeRetry(r.now) {
			r.statistics.HedgeCount++
			operation.secondary.detach()
			operation.secondary = r.addAttempt(operation, target)
			r.batches.expedite(r.now, target)
		}
	}
}

// expireAttempts forgets the attempts whose operations have timed out, so that a
// node that answers only pings cannot grow the table.
func (r *Router) expireAttempts(l *link) {
	for id, operation := range l.attempts.listAddedBefore(new(uint64), r.now.Add(-r.config.Timeout)) {
		if operation != nil {
			return
		}
		l.attempts.unsentID = max(l.attempts.unsentID, id+1)
		l.attempts.end(id)
	}
	l.attempts.shrink()
}
