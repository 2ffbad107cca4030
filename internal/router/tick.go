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
func (m *monitor) resumeTicks() { m.tickAt = min(m.tickAt, m.now.Add(TickInterval)) }

// tick takes time in proportion to the links. The dispatchers tick after it, so every stall is known before any
// operation moves, and none moves to a node that stalled at the same time.
func (m *monitor) tick() {
	// After a late tick, this process did not run, so it could not read its sockets either.
	pause := max(m.now.Sub(m.tickAt)-TickInterval, 0)
	if pause > 0 {
		m.router.resumedAt.Store(int64(m.now))
	}
	m.tickAt = m.now.Add(idleGatewayProbeInterval)
	m.rotateCredentials()
	silentAt := m.detectStalls(pause)
	m.markOutliers()
	m.updateHealth(m.links...)
	for _, l := range m.links {
		dueAt := m.maintainLink(l)
		m.tickAt = min(m.tickAt, dueAt)
	}
	m.links = slices.DeleteFunc(m.links, func(l *link) bool { return l.duty == dutyRetired && l.connection == nil })
	m.dialQueuedNodes()
	m.updateGateways()
	m.discover()
	m.updatePace()
	if m.activity.pageCount > 0 || m.activity.hasNewPages {
		m.resumeTicks()
	}
	m.activity.hasNewPages, m.tickAt = false, min(max(m.tickAt, m.now.Add(TickInterval)), silentAt)
	m.mayHaveChanged = true
	m.publishTopology()
	m.router.tickCount.Add(1)
	m.activity.wakeActive()
}

// maintainLink returns when l next needs a tick.
func (m *monitor) maintainLink(l *link) clock.Instant {
	action, dueAt := l.PlanAction(m.now, routing.Timeouts{Connect: ConnectTimeout, Silence: DeadTimeout})
	switch isIdle := l.isIdle(); {
	case l.duty == dutyRetired && isIdle:
		m.disconnect(l, ErrClosed)
		return forever
	case l.GetState() == routing.StateWaiting && l.role == roleSeed, l.isQueued:
		return forever
	case action == routing.ActionDial:
		m.dial(l)
	case action == routing.ActionAbortDial:
		m.disconnect(l, context.DeadlineExceeded)
	case action == routing.ActionCloseSilent:
		m.disconnect(l, errSilent)
	case !l.IsConnected():
	case l.status.IsDraining && isIdle:
		m.disconnect(l, errDraining)
	case l.duty == dutyRotating && isIdle:
		m.disconnect(l, nil)
	default:
		m.sendOverdueMessage(l)
		return m.probe(l)
	}
	return dueAt
}

// rotateCredentials takes links with replaced credentials out of use. Each reconnects after its last reply.
func (m *monitor) rotateCredentials() {
	isOutdated := func(l *link) bool {
		return l.IsConnected() && l.duty == dutyActive && l.connection.credentials != m.credentials
	}
	if !slices.ContainsFunc(m.links, isOutdated) {
		return
	}
	freeCount := max(1, len(m.links)/rotationDivisor)
	for _, l := range m.links {
		if l.duty == dutyRotating {
			freeCount--
		}
	}
	for _, l := range m.links {
		if freeCount > 0 && isOutdated(l) {
			l.duty = dutyRotating
			freeCount--
		}
	}
}
