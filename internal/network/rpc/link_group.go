package rpc

import (
	"slices"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/network/routing"
)

const (
	// A group dials dialBurstCount links at once, and then one per dialInterval.
	// A dial with its TLS handshake costs each side about a millisecond.
	dialInterval   = 50 * time.Millisecond
	dialBurstCount = 16

	// Every idleCheckInterval, the links that have been silent for over idleDuration are pinged: at
	// most minIdlePingLimit, or as many as it takes to reach every link within maxIdleCheckCount checks.
	idleCheckInterval = time.Second
	idleDuration      = 3 * time.Second
	minIdlePingLimit  = 16
	maxIdleCheckCount = 10
)

// LinkGroup bounds the dials, idle pings and batches of a process's links
// together, so that their cost does not grow with the fleet.
type LinkGroup struct {
	env Env
	// links is in the order in which idle links are pinged.
	links       []*Link
	checks      alarm
	idleCheckAt clock.Instant

	dialQueue []*Link
	dials     flow.TokenBucket
	nextDials alarm

	batches groupBatches
}

// NewLinkGroup returns a group without links.
func NewLinkGroup(env Env) *LinkGroup {
	g := &LinkGroup{env: env, dials: flow.NewTokenBucket(dialInterval, dialBurstCount), idleCheckAt: env.Now().Add(idleCheckInterval)}
	g.checks = newAlarm(env, g.checkLinks)
	g.nextDials = newAlarm(env, func(time.Duration) { g.dialQueuedLinks() })
	g.batches.initialize(env)
	return g
}

// NewLink returns a link that connects to address when the group's dial rate
// allows, or at its first DialNow. It must be called in a turn.
func (g *LinkGroup) NewLink(address Address, callbacks LinkCallbacks) *Link {
	link := &Link{env: g.env, group: g, address: address, callbacks: callbacks}
	link.batch.Sender = batchSender{link}
	g.links = append(g.links, link)
	g.requestDial(link)
	if !link.isDialQueued {
		link.phase = phaseStarting
	}
	g.scheduleCheck(g.idleCheckAt)
	return link
}

func (g *LinkGroup) requestDial(link *Link) {
	if link.phase != phaseClosed {
		link.isDialQueued = true
		g.dialQueue = append(g.dialQueue, link)
		g.dialQueuedLinks()
	}
}

func (g *LinkGroup) cancelDial(link *Link) {
	link.isDialQueued = false
	g.dialQueue = slices.DeleteFunc(g.dialQueue, func(other *Link) bool { return other == link })
}

func (g *LinkGroup) dialQueuedLinks() {
	for len(g.dialQueue) > 0 && g.dials.TakeToken(g.env.Now()) {
		link := g.dialQueue[0]
		g.dialQueue, link.isDialQueued = g.dialQueue[1:], false
		link.dial()
	}
	if len(g.dialQueue) > 0 {
		g.nextDials.setNoLater(g.env.Now().Add(dialInterval))
	}
}

func (g *LinkGroup) scheduleCheck(dueAt clock.Instant) { g.checks.setNoLater(dueAt) }

// checkLinks runs at least every idleCheckInterval. A process that was paused finds
// it late, and reads its sockets before it judges its peers.
func (g *LinkGroup) checkLinks(lateness time.Duration) {
	g.links = slices.DeleteFunc(g.links, func(link *Link) bool { return link.phase == phaseClosed })
	if len(g.links) == 0 {
		return
	}
	dueAt := routing.Forever
	for _, link := range g.links {
		dueAt = min(dueAt, link.check(lateness))
	}
	if now := g.env.Now(); now >= g.idleCheckAt {
		g.idleCheckAt = now.Add(idleCheckInterval)
		g.pingIdleLinks()
		g.batches.startPeriod()
	}
	g.scheduleCheck(min(dueAt, g.idleCheckAt))
}

// pingIdleLinks pings those that have waited longest.
func (g *LinkGroup) pingIdleLinks() {
	pingLimit := max(minIdlePingLimit, (len(g.links)+maxIdleCheckCount-1)/maxIdleCheckCount)
	var pinged []*Link
	for _, link := range g.links {
		if link.core.IsConnected() && link.GetSilence() > idleDuration && len(pinged) < pingLimit {
			link.Probe()
			pinged = append(pinged, link)
		}
	}
	g.links = append(slices.DeleteFunc(g.links, func(link *Link) bool { return slices.Contains(pinged, link) }), pinged...)
}
