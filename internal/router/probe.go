package router

import (
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/frontend/native"
)

const (
	// The least time between pings on a link that is in use, that is unused because its node
	// is not ready or is warming, and that is idle. A gateway has thousands of clients, which ping it less.
	activeProbeInterval      = 20 * time.Millisecond
	unreadyProbeInterval     = 100 * time.Millisecond
	warmingProbeInterval     = 250 * time.Millisecond
	idleProbeInterval        = native.AnnouncementInterval
	idleGatewayProbeInterval = 5 * time.Second

	// replyDelayDivisor is the number of replies over which link.replyDelay is smoothed.
	replyDelayDivisor = 32
	// minSilentLinkCount is the number of unanswered pings that show a whole region to be silent.
	minSilentLinkCount = 3
)

// probe pings l if that is due, and returns when to call it again.
func (r *Router) probe(l *link) clock.Instant {
	interval := l.getIdleProbeInterval()
	if l.attempts.countInFlight() > 0 && (l.role == roleNode || l.isReplyLate(r.now)) {
		interval = activeProbeInterval
	}
	r.requestPing(l, interval)
	if l.attempts.openCount > 0 || l.batch.needsPing || !l.liveness.IsPingDue(r.now, 0) {
		return r.now
	}
	return l.pingedAt.Add(interval)
}

func (l *link) getIdleProbeInterval() time.Duration {
	switch {
	case l.role == roleGateway && l.status.IsReady && l.hasSpareCapacity():
		return idleGatewayProbeInterval
	case l.role == roleGateway:
		return idleProbeInterval
	case !l.status.IsReady:
		return unreadyProbeInterval
	case !l.hasSpareCapacity():
		return warmingProbeInterval
	default:
		return idleProbeInterval
	}
}

// isReplyLate reports whether a gateway has been silent for longer than its replies
// take. A ping with each page would double its messages, because a pong leaves at once.
func (l *link) isReplyLate(now clock.Instant) bool {
	waitingSince := max(l.receivedAt, l.attempts.getSlot(l.attempts.firstID).addedAt)
	return now.Sub(waitingSince) > l.replyDelay+activeProbeInterval
}

func (r *Router) requestPing(l *link, interval time.Duration) {
	if l.liveness.IsPingDue(r.now, interval) {
		l.batch.needsPing = true
		r.batches.request(l)
	}
}

func (r *Router) handlePong(l *link) {
	l.liveness.RecordPong(r.now)
	l.state = stateOpen
	r.updateHealth(l)
	if l.role == roleSeed {
		r.finishSeed(l)
	}
}

// detectStalls marks the links whose pings are overdue. pause is the time for which this process did not run.
func (r *Router) detectStalls(pause time.Duration) {
	var stalled *link
	for _, l := range r.links {
		l.liveness.DiscountPause(r.now, pause)
		if l.state != stateOpen || !l.isOverdue(r.now, 0) {
			continue
		}
		if l.connection.socket.IsLagging() {
			l.liveness.RecordInput(r.now)
			continue
		}
		l.state = stateStalled
		r.statistics.StallCount++
		if l.role == roleNode {
			stalled = l
		}
	}
	if stalled != nil {
		r.probeRegion(stalled.member.Region)
	}
}

// isOverdue reports whether l's ping is overdue, or will be within advance.
func (l *link) isOverdue(now clock.Instant, advance time.Duration) bool {
	silence := l.liveness.GetSilence(now) + advance
	// Slowness is not failure: the ping waits in the node's queue.
	if l.status.Load != flow.LoadNormal {
		silence -= flow.MaxQueueDelay
	}
	return flow.IsOverdue(silence, l.liveness.GetRoundTrip())
}

// probeRegion pings the region of a node that has stalled. If the whole region is
// silent, it marks every node at once, without waiting for each one's own ping.
func (r *Router) probeRegion(region string) {
	var members []*link
	silentCount, hasInput := 0, false
	for _, l := range r.links {
		if l.role != roleNode || l.member.Region != region || !l.isConnected() {
			continue
		}
		members = append(members, l)
		hasInput = hasInput || r.now.Sub(l.receivedAt) < flow.StallMargin*3/4 || l.status.Load != flow.LoadNormal
		if l.isOverdue(r.now, flow.StallMargin/2) {
			silentCount++
		}
	}
	for _, l := range members {
		r.requestPing(l, 0)
		if !hasInput && silentCount >= minSilentLinkCount {
			l.state = stateStalled
		}
	}
}
