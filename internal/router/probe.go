package router

import (
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/frontend/native"
	"example.com/lodestar/internal/network/routing"
)

const (
	// These replace routing.ProbeInterval on a link that is unused because its node is not ready, keeps
	// stalling or is warming, and on an idle one. A gateway has thousands of clients, which ping it less.
	unreadyProbeInterval     = 100 * time.Millisecond
	warmingProbeInterval     = 250 * time.Millisecond
	idleProbeInterval        = native.AnnouncementInterval
	idleGatewayProbeInterval = 5 * time.Second
)

// probe pings l if that is due, and returns when to call it again.
func (m *monitor) probe(l *link) clock.Instant {
	interval := l.getIdleProbeInterval()
	if l.queue.inFlight != 0 && l.role == roleNode {
		interval = routing.ProbeInterval
	}
	// The allowance for drift since the last clock reading then takes at most a tenth of a write's timeout.
	if m.config.BoundsWrites && l.role == roleGateway {
		interval = min(interval, m.config.Timeout*(clockDriftDivisor/10))
	}
	// A link that has stalled with its region may have no pending ping, whose pong ends the stall.
	if l.GetState() == routing.StateStalled {
		interval = 0
	}
	m.requestPing(l, interval)
	if !l.isIdle() || l.queue.needsPing || l.IsPingPending() {
		return m.now
	}
	return l.GetPingedAt().Add(interval)
}

func (l *link) getIdleProbeInterval() time.Duration {
	switch {
	case l.role == rolePeer:
		return routing.ProbeInterval
	case l.role == roleGateway && l.status.IsReady && l.hasSpareCapacity():
		return idleGatewayProbeInterval
	case l.role == roleGateway:
		// Each reply confirms the status too.
		return min(idleProbeInterval+max(l.GetReceivedAt().Sub(l.GetPingedAt()), 0), idleGatewayProbeInterval)
	case !l.status.IsReady || l.keepsStalling:
		return unreadyProbeInterval
	case !l.hasSpareCapacity():
		return warmingProbeInterval
	default:
		return idleProbeInterval
	}
}

func (m *monitor) requestPing(l *link, interval time.Duration) {
	if l.IsPingDue(m.now, interval) {
		l.queue.needsPing = true
		m.schedule.request(l)
	}
}

func (l *link) recordPong(now clock.Instant) {
	l.RecordPong(now)
	l.publishedRoundTrip.store(l.GetRoundTrip())
}

func (m *monitor) handlePong(l *link) {
	m.mayHaveChanged = m.mayHaveChanged || l.GetState() == routing.StateStalled
	l.recordPong(m.now)
	l.connection.pongedMessage.Store(l.queue.pingedMessage)
	m.updateHealth(l)
	if l.role == roleSeed {
		m.finishSeed(l)
	}
}

// detectStalls marks the links whose pings are overdue. pause is the time for which
// this process did not run. It returns when a region will count as silent, if that is soon.
func (m *monitor) detectStalls(pause time.Duration) clock.Instant {
	for _, l := range m.links {
		l.DiscountPause(m.now, pause)
		if l.DetectStall(m.now, l.getQueueDelay(), func() bool { return l.connection.socket.IsLagging() }) {
			m.statistics.StallCount++
			m.probeRegion(l.region)
		}
	}
	silentAt := forever
	for _, g := range m.regions {
		g.updateRoundTrip(m.now)
		silentAt = min(silentAt, g.detectSilence(m.now, pause))
	}
	return silentAt
}

// getQueueDelay returns how long a ping may wait in the node's queue. The queue that a stall leaves must not hide the next one.
func (l *link) getQueueDelay() time.Duration {
	if l.status.Load == flow.LoadNormal || l.keepsStalling {
		return 0
	}
	return flow.MaxQueueDelay
}

// probeRegion pings the region, if any, of a link that has stalled.
func (m *monitor) probeRegion(g *region) {
	if g == nil || g.probedAt == m.now {
		return
	}
	g.probedAt = m.now
	for _, l := range g.links {
		if l.IsConnected() {
			m.requestPing(l, 0)
		}
	}
}
