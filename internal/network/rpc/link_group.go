package rpc

import (
	"slices"
	"time"

	"example.com/lodestar/internal/flow"
)

const (
	// A group dials dialBurstCount links at once, and then one per dialInterval.
	// A dial with its TLS handshake costs each side about a millisecond.
	dialInterval   = 50 * time.Millisecond
	dialBurstCount = 16

	// checkInterval is the period of the check for idle and dead connections.
	checkInterval = time.Second
	// One check pings at most minIdlePingLimit idle links, or as many as it takes
	// to reach every link within maxIdleCheckCount checks.
	minIdlePingLimit  = 16
	maxIdleCheckCount = 10

	// The time between a group's batches is batchIntervalPerLink for each link that
	// had a message in the last one, so that it sends about 1,000 batches per second.
	batchIntervalPerLink = time.Millisecond
	minBatchInterval     = 5 * time.Millisecond
	maxBatchInterval     = 25 * time.Millisecond
)

// LinkGroup bounds the dials, idle pings and batches of a process's links
// together, so that their cost does not grow with the fleet.
type LinkGroup struct {
	env Env
	// links is in the order in which idle links are pinged.
	links            []*Link
	isCheckScheduled bool

	dialQueue       []*Link
	dials           flow.TokenBucket
	isDialScheduled bool

	// batchingLinks hold messages for the next batch.
	batchingLinks []*Link
	batchInterval time.Duration
}

// NewLinkGroup returns a group without links.
func NewLinkGroup(env Env) *LinkGroup {
	return &LinkGroup{env: env, dials: flow.NewTokenBucket(dialInterval, dialBurstCount), batchInterval: minBatchInterval}
}

// NewLink returns a link that connects to address when the group's dial rate
// allows, or at its first DialNow. It must be called in a turn.
func (g *LinkGroup) NewLink(address Address, callbacks LinkCallbacks) *Link {
	link := &Link{env: g.env, group: g, address: address, callbacks: callbacks, liveness: flow.NewLiveness(0)}
	g.links = append(g.links, link)
	g.requestDial(link)
	if !link.isDialQueued {
		link.phase = phaseStarting
	}
	g.scheduleCheck()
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
	if len(g.dialQueue) > 0 && !g.isDialScheduled {
		g.isDialScheduled = true
		g.env.After(dialInterval, func() {
			g.isDialScheduled = false
			g.dialQueuedLinks()
		})
	}
}

func (g *LinkGroup) scheduleCheck() {
	if !g.isCheckScheduled && len(g.links) > 0 {
		g.isCheckScheduled = true
		g.env.After(checkInterval, g.checkLinks)
	}
}

// checkLinks resets the dead links, and pings the idle ones that have waited longest.
func (g *LinkGroup) checkLinks() {
	g.links = slices.DeleteFunc(g.links, func(link *Link) bool { return link.phase == phaseClosed })
	pingLimit := max(minIdlePingLimit, (len(g.links)+maxIdleCheckCount-1)/maxIdleCheckCount)
	var pinged []*Link
	for _, link := range g.links {
		link.silentCheckCount++
		switch {
		case link.isPingPending() && link.silentCheckCount >= deadCheckCount:
			link.Reset()
		case link.phase == phaseConnected && link.silentCheckCount >= idleCheckCount && len(pinged) < pingLimit:
			link.Probe()
			pinged = append(pinged, link)
		}
	}
	g.links = append(slices.DeleteFunc(g.links, func(link *Link) bool { return slices.Contains(pinged, link) }), pinged...)
	g.isCheckScheduled = false
	g.scheduleCheck()
}

// addToBatch has the messages of link sent with the group's next batch. The
// links share a wake-up, and their replies arrive together.
func (g *LinkGroup) addToBatch(link *Link, interval time.Duration) {
	if g.batchingLinks = append(g.batchingLinks, link); len(g.batchingLinks) == 1 {
		g.env.After(link.batchSentAt.Add(interval).Sub(g.env.Now()), g.sendBatches)
	}
}

func (g *LinkGroup) sendBatches() {
	var interval time.Duration
	for _, link := range g.batchingLinks {
		if len(link.batch) > 0 {
			interval += batchIntervalPerLink
			link.SendBatch()
		}
	}
	g.batchInterval = min(max(interval, minBatchInterval), maxBatchInterval)
	clear(g.batchingLinks)
	g.batchingLinks = g.batchingLinks[:0]
}
