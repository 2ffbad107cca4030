package router

import (
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/frontend/native"
	"example.com/lodestar/internal/network/routing"
)

const (
	// The least time between pings on a link that is in use, that is unused because its node
	// is not ready or is warming, and that is idle. A gateway has thousands of clients, which ping it less.
	activeProbeInterval      = 20 * time.Millisecond
	unreadyProbeInterval     = 100 * time.Millisecond
	warmingProbeInterval     = 250 * time.Millisecond
	idleProbeInterval        = native.AnnouncementInterval
	idleGatewayProbeInterval = 5 * time.Second

	// minReplyTimeout leaves time to detect a stall and to read through another gateway within flow.LatencyTarget.
	minReplyTimeout = 80 * time.Millisecond
	// replyDelayDivisor is the number of replies over which link.replyDelay is smoothed.
	replyDelayDivisor = 32
)

// probe pings l if that is due, and returns when to call it again.
func (r *Router) probe(l *link) clock.Instant {
	interval := l.getIdleProbeInterval()
	if l.attempts.countInFlight() > 0 && (l.role == roleNode || l.isReplyLate(r.now)) {
		interval = activeProbeInterval
	}
	// A link that has stalled with its region may have no pending ping, whose pong ends the stall.
	if l.GetState() == routing.StateStalled {
		interval = 0
	}
	r.requestPing(l, interval)
	if l.attempts.openCount > 0 || l.batch.needsPing || l.IsPingPending() {
		return r.now
	}
	return l.GetPingedAt().Add(interval)
}

func (l *link) getIdleProbeInterval() time.Duration {
	switch {
	case l.role == roleGateway && l.status.IsReady && l.hasSpareCapacity():
		return idleGatewayProbeInterval
	case l.role == roleGateway:
		// Each reply confirms the status too.
		return min(idleProbeInterval+max(l.GetReceivedAt().Sub(l.GetPingedAt()), 0), idleGatewayProbeInterval)
	case !l.status.IsReady:
		return unreadyProbeInterval
	case !l.hasSpareCapacity():
		return warmingProbeInterval
	default:
		return idleProbeInterval
	}
}

// isReplyLate reports whether a gateway has been silent for much longer than its replies take. A
// ping costs it as many packets as a page, so its clients must not all ping when it slows a little.
func (l *link) isReplyLate(now clock.Instant) bool {
	timeout, silence := max(l.replyDelay+minReplyTimeout/2, minReplyTimeout), now.Sub(l.GetReceivedAt())
	if silence <= timeout {
		return false
	}
	for id, operation := range l.attempts.listAddedBefore(new(uint64), now.Add(-timeout)) {
		// A write takes longer, and is not resent.
		if operation == nil || operation.isRead() || min(silence, now.Sub(l.attempts.getSlot(id).addedAt)) > flow.LatencyTarget {
			return true
		}
	}
	return false
}

func (r *Router) requestPing(l *link, interval time.Duration) {
	if l.IsPingDue(r.now, interval) {
		l.batch.needsPing = true
		r.batches.request(l)
	}
}

func (r *Router) handlePong(l *link) {
	l.RecordPong(r.now)
	l.window.acknowledgeBefore(l.window.pingedID)
	r.updateHealth(l)
	if l.role == roleSeed {
		r.finishSeed(l)
	}
}

// detectStalls marks the links whose pings are overdue. pause is the time for which
// this process did not run. It returns when a region will count as silent, if that is soon.
func (r *Router) detectStalls(pause time.Duration) clock.Instant {
	for _, l := range r.links {
		l.DiscountPause(r.now, pause)
		switch {
		case !l.DetectStall(r.now, l.getQueueDelay()):
		case l.connection.socket.IsLagging():
			l.SetStalled(false)
			l.DiscountPause(r.now, l.GetSilence(r.now))
		default:
			r.statistics.StallCount++
			r.probeRegion(l.region)
		}
	}
	silentAt := forever
	for _, g := range r.regions {
		g.updateRoundTrip()
		g.markOutliers(r.now)
		silentAt = min(silentAt, g.detectSilence(r.now, pause))
	}
	return silentAt
}

// getQueueDelay returns how long a ping may wait in the node's queue.
func (l *link) getQueueDelay() time.Duration {
	if l.status.Load == flow.LoadNormal {
		return 0
	}
	return flow.MaxQueueDelay
}

// probeRegion pings the region, if any, of a link that has stalled.
func (r *Router) probeRegion(g *region) {
	if g == nil || g.probedAt == r.now {
		return
	}
	g.probedAt = r.now
	for _, l := range g.links {
		if l.IsConnected() {
			r.requestPing(l, 0)
		}
	}
}
