package router

import (
	"slices"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/network/routing"
)

const (
	// minSilentLinkCount is the number of unanswered pings that show a whole region to be silent.
	minSilentLinkCount = 3
	// regionStallMargin replaces routing.StallMargin for those pings. It can be shorter, because one node's delay cannot exceed it.
	regionStallMargin = 30 * time.Millisecond
)

// region is the state of the links to one region's nodes, of all shards.
type region struct {
	links   []*link
	isLocal bool
	// silentSince is the latest input from any of them, plus this process's pauses since then.
	silentSince clock.Instant
	// roundTrip is the least of the links', which no single node's queue inflates.
	roundTrip          time.Duration
	publishedRoundTrip atomicDuration
	baseRoundTrip      routing.BaseRoundTrip
	// roundPingCount counts the pings in the round of roundAt.
	roundPingCount int
	roundAt        clock.Instant
	probedAt       clock.Instant
}

func (m *monitor) getRegion(name string) *region {
	if m.regions[name] == nil {
		m.regions[name] = &region{isLocal: name == m.region}
	}
	return m.regions[name]
}

// addRoundPing makes the first batches of each round carry a ping, so that the region's silence counts from that round.
func (l *link) addRoundPing(now clock.Instant) {
	g := l.region
	if g == nil {
		return
	}
	if g.roundAt != now {
		g.roundAt, g.roundPingCount = now, 0
	}
	if g.roundPingCount < minSilentLinkCount && len(g.links) >= minSilentLinkCount && l.isExpectedToReply() && l.IsPingDue(now, 0) {
		g.roundPingCount++
		l.queue.needsPing = true
	}
}

// isExpectedToReply reports whether the silence of l says anything about its region. A node with a queue is merely slow.
func (l *link) isExpectedToReply() bool { return l.IsConnected() && l.status.Load == flow.LoadNormal }

func (g *region) updateRoundTrip(now clock.Instant) {
	g.roundTrip = DeadTimeout
	for _, l := range g.links {
		if l.IsConnected() {
			g.roundTrip = min(g.roundTrip, l.GetRoundTrip())
		}
	}
	g.publishedRoundTrip.store(g.roundTrip)
	g.baseRoundTrip.RecordSample(now, g.roundTrip)
}

// detectSilence marks every link as stalled if the whole region is silent, without
// waiting for each one's own ping. It returns when that will be so, unless input arrives.
func (g *region) detectSilence(now clock.Instant, pause time.Duration) clock.Instant {
	g.silentSince = min(g.silentSince.Add(pause), now)
	// Waiting that long first keeps the sort below off the path of a healthy region.
	if now.Sub(g.silentSince) < regionStallMargin-TickInterval {
		return forever
	}
	getRemainingTime := func(l *link) time.Duration {
		return g.roundTrip + regionStallMargin - min(l.GetSilence(now), now.Sub(g.silentSince))
	}
	var silentLinks []*link
	for _, l := range g.links {
		if l.isExpectedToReply() && l.GetSilence(now) > 0 && getRemainingTime(l) < TickInterval {
			silentLinks = append(silentLinks, l)
		}
	}
	if len(silentLinks) < minSilentLinkCount || !slices.ContainsFunc(g.links, func(l *link) bool { return l.GetState() == routing.StateOpen }) {
		return forever
	}
	slices.SortFunc(silentLinks, func(first, second *link) int { return int(getRemainingTime(first) - getRemainingTime(second)) })
	silentLinks = silentLinks[:minSilentLinkCount]
	if remaining := getRemainingTime(silentLinks[minSilentLinkCount-1]); remaining > 0 {
		return now.Add(remaining)
	}
	if slices.ContainsFunc(silentLinks, func(l *link) bool { return l.connection.socket.IsLagging() }) {
		g.silentSince = now
		return forever
	}
	for _, l := range g.links {
		l.SetStalled(true)
	}
	return forever
}
