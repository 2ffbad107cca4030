package fill

import (
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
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
	// The throttles count its refusals for overload, and for lack of a head.
	overloadThrottle, headThrottle flow.Throttle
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
	switch code {
	case frontend.RefusalOverloaded:
		p.overloadedUntil = now.Add(overloadMemory)
		p.overloadThrottle.RecordRefused()
	case frontend.RefusalNoHead:
		p.headThrottle.RecordRefused()
	default:
		p.overloadThrottle.RecordAccepted()
		p.headThrottle.RecordAccepted()
	}
}

// throttleFetch returns the reason for which the cache node target would probably
// refuse a fetch of f, or "" if the fetch should be sent (I9).
func (m *Manager) throttleFetch(f *Fill, target *Peer, mode wire.FetchMode) string {
	now := m.env.Now()
	if now.Sub(target.throttledAt) >= flow.WheelResolution {
		target.throttledAt = now
		target.overloadThrottle.Update(now)
		target.headThrottle.Update(now)
	}
	// The rank is a hash of the turn's instant, so the keys of a page share it.
	rank := float64(uint64(now)*0x9e3779b97f4a7c15>>11) / (1 << 53)
	switch {
	case target.overloadThrottle.IsRefused(rank) || target.Link.GetBufferedBytes() > m.options.PeerBytes:
		target.overloadThrottle.RecordRefused()
		return ReasonOverloaded
	case !target.headThrottle.IsRefused(rank) || m.log.HasRecentHead():
		// With a head of its own, the node has other sources after the refusal.
		return ""
	case mode == wire.FetchForward && m.options.MaxStaleByFamily[string(keyspace.GetFamily(f.key))] > 0:
		// The refusal carries a marked-stale value.
		return ""
	default:
		target.headThrottle.RecordRefused()
		return ReasonNoHead
	}
}

// isSilentFromOverload reports whether an overload, of this node or of target, explains
// why target does not answer. Slowness is not failure: its keys then go neither to
// another region nor to the origin (I9).
func (m *Manager) isSilentFromOverload(target *Peer) bool {
	now := m.env.Now()
	return target != nil && target.Link.GetState() == rpc.LinkStalled && (now < target.overloadedUntil || m.options.Shedder.GetLoad(now) == flow.LoadOverloaded)
}
