package cache

import (
	"slices"

	"example.com/lodestar/internal/clock"
)

// wakeFillBy has a tick continue f at dueAt or earlier.
func (n *Node) wakeFillBy(f *fill, dueAt clock.Instant) {
	if !f.isFinished {
		n.reads.timers.SetNoLater(&f.timer, max(dueAt, n.env.Now()+1))
	}
}

// tickFills visits the peers that owe a reply and the fills that are due, and no other fill (I9).
func (n *Node) tickFills() {
	n.publishWarmingPartitions()
	n.reads.forwards.waiterPeak.StartPeriod()
	n.probeAwaitedPeers()
	n.reads.timers.Advance(n.env.Now(), n.wakeFill)
}

// probeAwaitedPeers continues the fills of each peer once, when it stops answering.
func (n *Node) probeAwaitedPeers() {
	hasLostPeer := false
	n.reads.awaitedPeers = slices.DeleteFunc(n.reads.awaitedPeers, func(p *peer) bool {
		if p.fetchCount == 0 {
			p.state = peerIdle
			return true
		}
		p.link.ProbeForRequest(p.fetchSentAt)
		if p.isUp() {
			p.state = peerAwaited
		} else if p.state == peerAwaited {
			p.state, hasLostPeer = peerSilent, true
		}
		return false
	})
	if !hasLostPeer {
		return
	}
	for _, sent := range n.reads.fetches.slots {
		if sent != nil && sent.peer.state == peerSilent {
			n.reads.timers.Set(&sent.fill.timer, n.env.Now())
		}
	}
}

// wakeFill handles the deadlines of f that have passed, and sets its timer for the others.
func (n *Node) wakeFill(f *fill) {
	for f.isFinished && len(f.fetches) > 0 {
		n.takeFetch(f.fetches[0].ID)
	}
	now := n.env.Now()
	if f.held != nil && now >= f.held.releaseAt {
		n.releaseInvalidation(f)
	}
	if len(f.waiters) > 0 && now >= f.demand.firstDeadline {
		n.refuseWaiters(f, now, n.makeTimeoutRefusal(f), nil)
	}
	for len(f.fetches) > 0 && n.isExpired(f.fetches[0]) {
		n.takeFetch(f.fetches[0].ID)
		n.metrics.fillsExpired.Inc()
	}
	n.advanceFill(f)

	n.wakeFillBy(f, now.Add(n.options.RequestTimeout))
	if f.held != nil {
		n.wakeFillBy(f, f.held.releaseAt)
	}
	if len(f.waiters) > 0 {
		n.wakeFillBy(f, f.demand.firstDeadline)
	}
}
