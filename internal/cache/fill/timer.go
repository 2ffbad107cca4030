package fill

import (
	"slices"

	"example.com/lodestar/internal/clock"
)

// wakeFillBy has a tick continue f at dueAt or earlier.
func (m *Manager) wakeFillBy(f *Fill, dueAt clock.Instant) {
	if f.state.isActive() {
		m.timers.SetNoLater(&f.timer, max(dueAt, m.env.Now()+1))
	}
}

// Tick visits the peers that owe a reply and the fills that are due, and no other fill (I9).
func (m *Manager) Tick() {
	m.probeAwaitedPeers()
	m.timers.Advance(m.env.Now(), m.wakeFill)
}

// probeAwaitedPeers continues the fills of each peer once, when it stops answering.
func (m *Manager) probeAwaitedPeers() {
	hasLostPeer := false
	m.awaitedPeers = slices.DeleteFunc(m.awaitedPeers, func(p *Peer) bool {
		if p.fetchCount == 0 {
			p.state = peerIdle
			return true
		}
		p.Link.ProbeForRequest(p.fetchSentAt)
		if p.isUp() {
			p.state = peerAwaited
		} else if p.state == peerAwaited {
			p.state = peerSilent
			hasLostPeer = true
		}
		return false
	})
	if !hasLostPeer {
		return
	}
	for _, sent := range m.fetches.slots {
		if sent != nil && sent.peer.state == peerSilent {
			m.timers.Set(&sent.fill.timer, m.env.Now())
		}
	}
}

// wakeFill handles the deadlines of f that have passed, and sets its timer for the others.
func (m *Manager) wakeFill(f *Fill) {
	for f.state == stateFinished && len(f.fetches) > 0 {
		m.takeFetch(f.fetches[0].ID)
	}
	now := m.env.Now()
	if f.held != nil && now >= f.held.releaseAt {
		m.extendOrReleaseHold(f)
	}
	if len(f.waiters) > 0 && now >= f.demand.firstDeadline {
		m.refuseWaiters(f, now, m.makeTimeoutRefusal(f), nil)
	}
	for len(f.fetches) > 0 && m.isExpired(f.fetches[0]) {
		m.takeFetch(f.fetches[0].ID)
		m.options.Metrics.Expired.Inc()
	}
	m.advanceFill(f)

	m.wakeFillBy(f, now.Add(m.options.RequestTimeout))
	if f.held != nil {
		m.wakeFillBy(f, f.held.releaseAt)
	}
	if len(f.waiters) > 0 {
		m.wakeFillBy(f, f.demand.firstDeadline)
	}
}
