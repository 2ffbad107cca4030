package client

import (
	"time"

	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/network/rawsocket"
)

const (
	// tickInterval is the period of the checks for stalls, slow reads and new maps.
	tickInterval = 10 * time.Millisecond

	// The least time between pings on a link that is in use, that is unused
	// because its node is not ready, and that is idle.
	activeProbeInterval  = 20 * time.Millisecond
	unreadyProbeInterval = 100 * time.Millisecond
	idleProbeInterval    = time.Second

	// deadTimeout is the silence after which a connection is replaced.
	deadTimeout = 5 * time.Second
	// mapQueryInterval is the least time between queries for the placement map.
	mapQueryInterval = 100 * time.Millisecond
)

// runTicker does the periodic work until the client is closed.
func (c *Client) runTicker() {
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	var mapQueriedAt time.Time
	for previous := time.Now(); ; {
		select {
		case <-c.lifetime.Done():
			return
		case <-ticker.C:
		}
		c.lock()
		now := time.Now()
		c.callPeak.StartPeriod()
		c.releaseRefusals(now)
		c.expireCalls(now)
		c.rotateCredentials()
		// A late tick means that this process did not run, so it could not read its
		// sockets either. That time does not count against the nodes.
		c.checkLinks(now, min(now.Sub(previous), 2*tickInterval))
		c.releaseParked()
		c.hotKeys.advanceWindow(now, len(c.routes.localLinks[healthUnusable]))
		if now.Sub(mapQueriedAt) >= mapQueryInterval && c.queryPlacement() {
			mapQueriedAt = now
		}
		c.unlock()
		previous = now
	}
}

// checkLinks requires Client.mutex.
func (c *Client) checkLinks(now time.Time, elapsed time.Duration) {
	// Every stall is marked before any read moves, so that no read moves to a
	// node that stalled at the same time.
	hasNewStall := false
	for _, l := range c.links {
		if l.isConnected && l.detectStall(now, elapsed) {
			hasNewStall = true
		}
	}
	c.busyLinkCount = 0
	for _, l := range c.links {
		c.updateHealth(l, now)
		c.busyLinkCount += min(len(l.queue)+l.pending.count, 1)
	}
	for _, l := range c.links {
		if l.isRetired && l.pending.count == 0 {
			l.stop()
		}
		if l.pending.shrink(); !l.isConnected {
			continue
		}
		c.evacuateReads(l, now)
		c.hedgeSlowReads(l, now)
		c.expireAttempts(l, now)
		switch {
		case l.silence > deadTimeout || (l.status.IsDraining || l.isRotating) && l.pending.count == 0:
			l.reset()
		case l.pending.count > 0 || hasNewStall && l.member.Region == c.routes.region:
			l.requestPing(now, activeProbeInterval)
		case !l.status.IsReady:
			l.requestPing(now, unreadyProbeInterval)
		default:
			l.requestPing(now, idleProbeInterval)
		}
	}
}

// detectStall adds elapsed to the link's silence, and reports whether the link
// has just become stalled.
func (l *link) detectStall(now time.Time, elapsed time.Duration) bool {
	if l.hasReceived.Swap(false) || !l.isPingPending || l.writer.isWaitingToRun() {
		l.silence = 0
		return false
	}
	l.silence += min(elapsed, now.Sub(l.pingSentAt))
	if l.isStalled || !flow.IsOverdue(l.silence, l.roundTrip) {
		return false
	}
	// A busy process can be late to read what the node has sent.
	if rawsocket.HasInput(l.socket) || l.hasReceived.Load() {
		l.silence = 0
		return false
	}
	l.isStalled = true
	return true
}

// startPing adds a ping to the next batch, unless one is pending or was sent
// within interval, and reports whether it did.
func (l *link) startPing(now time.Time, interval time.Duration) bool {
	if l.isPingPending || now.Sub(l.pingSentAt) < interval {
		return false
	}
	l.isPingPending, l.needsPing, l.pingSentAt, l.silence = true, true, now, 0
	return true
}

// requestPing is startPing, with a batch of its own if no request is queued.
func (l *link) requestPing(now time.Time, interval time.Duration) {
	if l.startPing(now, interval) && len(l.queue) == 0 {
		l.requestBatch()
	}
}

func (l *link) handlePong(now time.Time) {
	sample := max(now.Sub(l.pingSentAt), 0)
	l.isPingPending, l.isStalled = false, false
	l.roundTrip = flow.SmoothRoundTrip(l.roundTrip, sample)
}
