package fill

import (
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/network/routing"
	"example.com/lodestar/internal/network/rpc"
)

// overloadMemory is how long an overload explains a peer's silence. It exceeds the time after which a silent link is reset.
const overloadMemory = 5 * time.Second

// peerState says whether fills wait for a peer.
type peerState uint8

const (
	// peerIdle: it is not among the awaited peers.
	peerIdle peerState = iota
	// peerAwaited: fills wait for its replies.
	peerAwaited
	// peerSilent: its link has stalled, and its fills have moved on.
	peerSilent
)

// Peer is a process that answers Fetch: a cache node or an admission server.
type Peer struct {
	Link *rpc.Link

	state peerState
	// fetchCount fetches are in flight, the latest since fetchSentAt.
	fetchCount  int
	fetchSentAt clock.Instant
	// throttle counts its refusals for overload.
	throttle flow.Throttle
	// overloadedUntil is the end of overloadMemory after its latest refusal for overload.
	overloadedUntil clock.Instant
	throttledAt     clock.Instant
}

// isUp reports whether the peer answers.
func (p *Peer) isUp() bool { return p.Link.GetState() == rpc.LinkUp }

// isBrieflyStalled reports whether the peer may only be slow, or this node may be.
func (p *Peer) isBrieflyStalled() bool { return p.Link.IsBrieflyStalled() }

// recordReply counts a cache node's reply, which has this code if it is a refusal.
func (p *Peer) recordReply(now clock.Instant, code frontend.RefusalCode) {
	if code != frontend.RefusalOverloaded {
		p.throttle.RecordAccepted()
		return
	}
	p.overloadedUntil = now.Add(overloadMemory)
	p.throttle.RecordRefused()
}

// throttleFetch reports whether the cache node target would probably refuse a fetch, and counts that as a refusal (I9).
func (m *Manager) throttleFetch(target *Peer) bool {
	now := m.env.Now()
	if now.Sub(target.throttledAt) >= flow.WheelResolution {
		target.throttledAt = now
		target.throttle.Update(now)
	}
	// The rank is a hash of the turn's instant, so the keys of a page share it.
	rank := float64(uint64(now)*0x9e3779b97f4a7c15>>11) / (1 << 53)
	isRefused := target.throttle.IsRefused(rank) || target.Link.GetBufferedBytes() > m.options.PeerBytes
	if isRefused {
		target.throttle.RecordRefused()
	}
	return isRefused
}

// isSilentFromOverload reports whether an overload, of this node or of target, explains
// why target does not answer. Slowness is not failure: its keys then go neither to
// another region nor to the origin (I9).
func (m *Manager) isSilentFromOverload(target *Peer) bool {
	return target != nil && target.Link.GetState() == rpc.LinkStalled && m.hasOverload(target)
}

// hasOverload reports whether this node is overloaded, or target recently was.
func (m *Manager) hasOverload(target *Peer) bool {
	now := m.env.Now()
	return now < target.overloadedUntil || m.options.Shedder.GetLoad(now) == flow.LoadOverloaded
}

// getMaxRoundTrip returns the longest round trip to target that is no stall. If the handshake
// and every ping since were late, the link takes the stalls for its round trip.
func (m *Manager) getMaxRoundTrip(target *Peer) time.Duration {
	if target.Link.GetAddress().Region == m.options.Region {
		return routing.StallMargin
	}
	return routing.BriefStallDuration
}

// getStallDeadline returns when f stops waiting for the cache node target, or routing.Forever if
// target has not stalled while the oldest read has waited. A node that is short of CPU ends each stall with a pong, so
// routing.BriefStallDuration bounds all of its stalls together, and not each of them.
func (m *Manager) getStallDeadline(f *Fill, target *Peer) clock.Instant {
	waitingSince := f.startedAt
	if len(f.waiters) > 0 {
		waitingSince = max(waitingSince, f.waiters[0].ReceivedAt)
	}
	if target.Link.HasBeenUpSince(waitingSince) && target.Link.GetRoundTrip() <= m.getMaxRoundTrip(target) || m.hasOverload(target) {
		return routing.Forever
	}
	return waitingSince.Add(min(routing.BriefStallDuration, m.options.RequestTimeout/2))
}

// getPeerDeadline returns when a cache node should give up sent: in time for its reply
// to reach the waiters, or as soon as the fill would bypass its refusal.
func (m *Manager) getPeerDeadline(sent *fetch) clock.Instant {
	roundTrip := min(sent.peer.Link.GetRoundTrip(), m.getMaxRoundTrip(sent.peer))
	return min(sent.fill.demand.lastDeadline.Add(-roundTrip), sent.stallDeadline.Add(ReplyMargin))
}

// wakeAtStallDeadline has f continue when it stops waiting for sent.
func (m *Manager) wakeAtStallDeadline(sent *fetch) {
	if deadline := m.getStallDeadline(sent.fill, sent.peer); deadline != routing.Forever {
		m.wakeFillBy(sent.fill, deadline)
	}
}

// isResponsive reports whether f can expect a reply from the cache node target.
func (m *Manager) isResponsive(f *Fill, target *Peer) bool {
	return target.isUp() && m.env.Now() < m.getStallDeadline(f, target)
}
