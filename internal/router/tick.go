package router

import (
	"context"
	"errors"
	"slices"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/network/routing"
)

const (
	// TickInterval is the period of the checks for stalls, deadlines and new maps. An idle router skips them.
	TickInterval = 10 * time.Millisecond
	// DeadTimeout is the silence after which a connection is replaced.
	DeadTimeout = 5 * time.Second
	// rotationDivisor limits the links that reconnect at once for new credentials to this fraction of all, or one.
	rotationDivisor = 8
)

var (
	errSilent   = errors.New("the node does not answer pings")
	errDraining = errors.New("the node is shutting down")
)

// resumeTicks ends an idle period.
func (r *Router) resumeTicks() { r.tickAt = min(r.tickAt, r.now.Add(TickInterval)) }

// tick takes time in proportion to the links, and to the operations that have become due since the last one.
func (r *Router) tick() {
	// After a late tick, this process did not run, so it could not read its sockets either.
	pause := max(r.now.Sub(r.tickAt)-TickInterval, 0)
	r.tickAt = r.now.Add(idleGatewayProbeInterval)
	for len(r.timers) > 0 && r.timers[0].deadline <= r.now {
		r.expireOperation(r.timers[0])
	}
	r.rotateCredentials()
	silentAt := r.detectStalls(pause)
	// Every stall is known before any operation moves, so that none moves to a node that stalled at the same time.
	r.updateHealth(r.links...)
	for _, l := range r.links {
		dueAt := r.maintainLink(l)
		r.tickAt = min(r.tickAt, dueAt)
	}
	r.links = slices.DeleteFunc(r.links, func(l *link) bool { return l.duty == dutyRetired && l.connection == nil })
	for _, s := range r.shards {
		r.expireAttempts(&s.parked)
	}
	r.invalidateOutages()
	r.updateGateways()
	r.releaseParked()
	r.resendDiscardedReads()
	r.discover()
	r.updatePace()
	r.hotKeys.advanceWindow(r.now, r.countLocalNodes())
	if r.pending.keyCount > 0 || r.pageCount != r.tickedPageCount {
		r.resumeTicks()
	}
	r.tickedPageCount, r.tickAt = r.pageCount, min(max(r.tickAt, r.now.Add(TickInterval)), silentAt)
}

// maintainLink returns when l next needs a tick.
func (r *Router) maintainLink(l *link) clock.Instant {
	l.throttle.Update(r.now)
	action, dueAt := l.PlanAction(r.now, routing.Timeouts{Connect: ConnectTimeout, Silence: DeadTimeout})
	switch isIdle := l.attempts.openCount == 0; {
	case l.duty == dutyRetired && isIdle:
		r.disconnect(l, ErrClosed)
		return forever
	case l.GetState() == routing.StateWaiting && l.role == roleSeed:
		return forever
	case action == routing.ActionDial:
		r.dial(l)
	case action == routing.ActionAbortDial:
		r.disconnect(l, context.DeadlineExceeded)
	case action == routing.ActionCloseSilent:
		r.disconnect(l, errSilent)
	case !l.IsConnected():
	case l.status.IsDraining && isIdle:
		r.disconnect(l, errDraining)
	case l.duty == dutyRotating && isIdle:
		r.disconnect(l, nil)
	default:
		r.expireResidentReads(l)
		r.rerouteSent(l)
		r.limitSentWaits(l)
		r.handleSlowAttempts(l)
		r.maintainWindow(l)
		r.expireAttempts(l)
		return r.probe(l)
	}
	return dueAt
}

// rotateCredentials takes links with replaced credentials out of use. Each reconnects after its last reply.
func (r *Router) rotateCredentials() {
	isOutdated := func(l *link) bool {
		return l.IsConnected() && l.duty == dutyActive && l.connection.credentials != r.config.Credentials
	}
	if !slices.ContainsFunc(r.links, isOutdated) {
		return
	}
	freeCount := max(1, len(r.links)/rotationDivisor)
	for _, l := range r.links {
		if l.duty == dutyRotating {
			freeCount--
		}
	}
	for _, l := range r.links {
		if freeCount > 0 && isOutdated(l) {
			l.duty = dutyRotating
			freeCount--
		}
	}
}
