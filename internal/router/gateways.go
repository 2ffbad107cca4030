package router

import (
	"context"
	"errors"
	"slices"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend/native"
	"example.com/lodestar/internal/network/routing"
)

const (
	// minGatewayLinkCount gives a small client a second gateway without a handshake, when the first fails.
	minGatewayLinkCount = 2
	// maxGatewayLinkCount bounds a small client's search for a gateway with spare capacity.
	maxGatewayLinkCount = 4
	// loadWeightShift divides a gateway's weight by 4 for each level of flow.Load.
	loadWeightShift = 2

	// nodeFallbackDelay is how long a router waits for stalled or connecting gateways before it dials
	// the nodes. Thousands of clients dial one gateway at once, so a handshake can take all of its timeout.
	nodeFallbackDelay = ConnectTimeout + maxRemoteDelay
	// maxRemoteDelay spreads the dials to other regions when the local gateways are connected but not ready.
	maxRemoteDelay = time.Second
	// A router that has a ready gateway waits at least this long to replace a failed one, and to look for one with spare capacity.
	replacementDelay = 500 * time.Millisecond
	spareSearchDelay = 5 * time.Second
	// largeLoadDuration tells a large client from a burst.
	largeLoadDuration = time.Second
	// remoteGatewayDuration is how long other regions' gateways stand in for the local
	// ones. It covers a restart, in which thousands of clients must not dial every node.
	remoteGatewayDuration = time.Minute
	// fallbackLinger is how long a local gateway must have been ready before the fallback links close.
	fallbackLinger = time.Second
)

// mode says whether a router has links to the cache nodes.
type mode uint8

const (
	modeNodes mode = iota
	modeGateways
)

// gatewayTable selects the gateway for a page.
type gatewayTable struct {
	// choices holds the links of health level that take pages, local ones if there are any.
	choices       []*link
	level         health
	mode          mode
	modeChangedAt clock.Instant
	// seed is the gateway that answered a query of the seeds, at the seed's address, which may be a load balancer's.
	seed wire.Member

	// seedLink leads to seed. It is opened once no other link can connect.
	seedLink *link

	directory native.Directory
	digest    uint32
	// announcement is set if this router is a gateway's.
	announcement *native.Gateway
	// These are the latest times at which any gateway was responsive, a local one was ready, and none was.
	responsiveAt, localReadyAt, localUnreadyAt clock.Instant
	// lacksSpareSince is when too few local gateways came to have spare capacity, or forever.
	lacksSpareSince clock.Instant
	// remoteDelay is this router's draw below maxRemoteDelay.
	remoteDelay time.Duration
	// isLarge is set once the router has exceeded its message budget since exceededAt
	// for largeLoadDuration. It then uses every local gateway.
	isLarge    bool
	exceededAt clock.Instant
}

func (l *link) getWeight() uint64 {
	return (uint64(l.status.Weight)<<16 + 1<<8) >> (loadWeightShift * min(l.status.Load, 2))
}

// selectLink spreads pages over the choices by weight. It returns nil if the only choice is excluded.
func (t *gatewayTable) selectLink(sequence uint32, excluded *link) (selected *link) {
	var totalWeight uint64
	for _, l := range t.choices {
		if l != excluded {
			totalWeight += l.getWeight()
		}
	}
	// Multiples of the golden ratio are evenly spread in any run of pages.
	point := uint64(sequence*0x9e3779b9>>16) * totalWeight >> 16
	for _, l := range t.choices {
		if l == excluded {
			continue
		}
		if point < l.getWeight() {
			return l
		}
		point -= l.getWeight()
	}
	return nil
}

// GetGateways returns the latest directory. The caller must not modify it.
func (r *Router) GetGateways() []native.Gateway { return r.gateways.directory }

// Announce enters gateway in the directory of every node, with the pings that follow.
func (r *Router) Announce(gateway native.Gateway) {
	previous := r.gateways.announcement
	r.gateways.announcement = &gateway
	if previous != nil && (previous.Weight == 0) == (gateway.Weight == 0) {
		return
	}
	for _, l := range r.links {
		if l.IsConnected() {
			r.sendControl(l, native.TypeAnnouncement, &gateway)
		}
	}
}

func (r *Router) appendAnnouncement(frames []byte, l *link) []byte {
	if r.gateways.announcement == nil || r.now.Sub(l.connection.announcedAt) < queryInterval {
		return frames
	}
	l.connection.announcedAt = r.now
	return native.AppendFrame(frames, native.TypeAnnouncement, r.gateways.announcement)
}

func (t *gatewayTable) isListed(member wire.Member) bool {
	return slices.ContainsFunc(t.directory, func(gateway native.Gateway) bool { return gateway.Member == member })
}

func (r *Router) setDirectory(directory native.Directory) {
	previous := r.gateways
	r.gateways.directory, r.gateways.digest = directory, directory.ComputeDigest()
	// A new gateway gets its share of the small clients, which drop their oldest link for it.
	unlinked := r.listUnlinkedGateways(true)
	for _, gateway := range unlinked {
		if previous.mode == modeGateways && !previous.isListed(gateway.Member) && r.config.Random.IntN(len(unlinked)+minGatewayLinkCount) < minGatewayLinkCount {
			r.addLink(roleGateway, gateway.Member)
		}
	}
	r.updateGateways()
}

func (r *Router) listUnlinkedGateways(isLocal bool) (unlinked []native.Gateway) {
	for _, gateway := range r.gateways.directory {
		isLinked := func(l *link) bool {
			return l.role == roleGateway && l.duty != dutyRetired && l.member == gateway.Member
		}
		if (gateway.Member.Region == r.region) == isLocal && !slices.ContainsFunc(r.links, isLinked) {
			unlinked = append(unlinked, gateway)
		}
	}
	return unlinked
}

// linkGateway dials a gateway that has no link, chosen by weight, and reports whether there was one.
func (r *Router) linkGateway(isLocal bool) bool {
	var chosen wire.Member
	totalWeight := 0
	for _, gateway := range r.listUnlinkedGateways(isLocal) {
		totalWeight += int(gateway.Weight) + 1
		if r.config.Random.IntN(totalWeight) <= int(gateway.Weight) {
			chosen = gateway.Member
		}
	}
	if totalWeight > 0 {
		r.addLink(roleGateway, chosen)
	}
	return totalWeight > 0
}

// gatewayCounts describes the gateway links of the local region, or of the others.
type gatewayCounts struct {
	connected, starting, stalled, ready, spare int
	oldest                                     *link
}

func (r *Router) countGateways(isLocal bool) (counts gatewayCounts) {
	for _, l := range r.links {
		if l.role != roleGateway || l.duty == dutyRetired || (l.member.Region == r.region) != isLocal {
			continue
		}
		switch {
		case l.isStarting() || l.duty == dutyRotating && l.connectError == nil:
			counts.starting++
			continue
		case errors.Is(l.connectError, context.DeadlineExceeded):
			counts.stalled++
			continue
		case !l.IsConnected():
			continue
		case l.GetState() == routing.StateStalled:
			counts.stalled++
		case l.health == healthReady && l.hasSpareCapacity():
			counts.spare++
			counts.ready++
		case l.health == healthReady:
			counts.ready++
		}
		counts.connected++
		if counts.oldest == nil {
			counts.oldest = l
		}
	}
	return counts
}

// updateGateways keeps links to the local gateways or, while none is ready, to
// another region's or, while none is responsive, to the nodes.
func (r *Router) updateGateways() {
	t := &r.gateways
	if !r.config.UsesGateways || r.isClosed {
		return
	}
	// The previous state has lasted until now.
	r.recordGatewayHealth()
	r.selectChoices()
	r.recordGatewayHealth()
	if r.batches.IsBudgetExceeded(r.now) {
		t.exceededAt = min(t.exceededAt, r.now)
	} else {
		t.exceededAt = forever
	}
	t.isLarge = t.isLarge || r.now.Sub(t.exceededAt) >= largeLoadDuration
	local, remote := r.countGateways(true), r.countGateways(false)
	r.addLocalGateways(&local)
	// A local gateway that answers, even if it is not ready, keeps the router from the nodes.
	usesRemote := r.now.Sub(t.localReadyAt) < remoteGatewayDuration || t.mode == modeGateways && local.connected > local.stalled
	isRemoteDue := usesRemote && (local.connected == 0 || r.now.Sub(t.localReadyAt) >= t.remoteDelay)
	if isRemoteDue && local.ready+remote.ready+remote.starting == 0 && remote.connected < minGatewayLinkCount && r.linkGateway(false) {
		remote.starting++
	}
	if !t.isLarge && local.spare > minGatewayLinkCount {
		local.oldest.duty = dutyRetired
	}
	isSettled := local.ready > 0 && r.now.Sub(t.localUnreadyAt) >= fallbackLinger
	for _, l := range r.links {
		if l.role == roleGateway && (isSettled || !usesRemote && l != t.seedLink) && (l.member.Region != r.region || !l.IsConnected() && !t.isListed(l.member)) {
			l.duty = dutyRetired
		}
	}
	isWaiting := local.starting+local.stalled+remote.starting > 0
	switch {
	case !r.HasPlacement() && isWaiting:
		t.mode, t.responsiveAt = modeGateways, r.now
	case isSettled:
		r.setMode(modeGateways)
	case t.level == healthUnusable && (!isWaiting || r.now.Sub(t.responsiveAt) >= nodeFallbackDelay):
		r.setMode(modeNodes)
		r.linkSeedGateway()
	}
}

func (r *Router) linkSeedGateway() {
	t := &r.gateways
	isSufficient := func(l *link) bool {
		return l.role != roleSeed && l.duty != dutyRetired && (l.IsConnected() || l.isStarting() || l.member == t.seed)
	}
	if t.seed.RESPAddr != "" && !slices.ContainsFunc(r.links, isSufficient) {
		t.seedLink = r.addLink(roleGateway, t.seed)
	}
}

// addLocalGateways dials further gateways when that is due, and counts them in local.
func (r *Router) addLocalGateways(local *gatewayCounts) {
	t := &r.gateways
	needsLink := func() bool {
		return t.isLarge || local.spare+local.starting < minGatewayLinkCount && local.connected+local.starting < maxGatewayLinkCount
	}
	if !needsLink() {
		t.lacksSpareSince = forever
		return
	}
	t.lacksSpareSince = min(t.lacksSpareSince, r.now)
	if dueAt := t.lacksSpareSince.Add(t.getDialDelay(local)); r.now < dueAt {
		r.tickAt = min(r.tickAt, dueAt)
		return
	}
	for needsLink() && r.linkGateway(true) {
		local.starting++
	}
}

// getDialDelay returns how long a shortage must last before the next dial. A gateway's clients all see its stall
// or queue at once, and a handshake costs as much as dozens of pages, so their dials would overload the next one (I9).
func (t *gatewayTable) getDialDelay(local *gatewayCounts) time.Duration {
	switch {
	case t.isLarge || local.connected == 0:
		return 0
	case local.ready == 0:
		return t.remoteDelay
	case local.ready < minGatewayLinkCount:
		return replacementDelay + 2*t.remoteDelay
	default:
		return spareSearchDelay + 20*t.remoteDelay
	}
}

func (r *Router) recordGatewayHealth() {
	t := &r.gateways
	if t.level > healthUnusable {
		t.responsiveAt = r.now
	}
	if t.level == healthReady && t.choices[0].member.Region == r.region {
		t.localReadyAt = r.now
	} else {
		t.localUnreadyAt = r.now
	}
}

func (r *Router) selectChoices() {
	t := &r.gateways
	t.choices, t.level = t.choices[:0], healthUnusable
	bestRank := 0
	for _, l := range r.links {
		if l.role != roleGateway || l.health == healthUnusable {
			continue
		}
		rank := 2 * int(l.health)
		if l.member.Region == r.region {
			rank++
		}
		if rank > bestRank {
			bestRank, t.choices, t.level = rank, t.choices[:0], l.health
		}
		if rank == bestRank {
			t.choices = append(t.choices, l)
		}
	}
}

func (r *Router) setMode(next mode) {
	if r.gateways.mode == next || !r.HasPlacement() {
		return
	}
	r.gateways.mode, r.gateways.modeChangedAt = next, r.now
	for _, s := range r.shards {
		if s.placement != nil {
			r.linkNodes(s, s.placement)
		}
	}
	r.indexLinks()
	r.updateHealth(r.links...)
}
