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

// gatewayTable selects the gateways that a router connects to, and those that take pages.
type gatewayTable struct {
	// choices holds the links of health level that take pages, local and steady ones if there are any.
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
	// isDirectoryExhausted is true if the router needs a gateway of another region, and directory lists no further one to try.
	isDirectoryExhausted bool
	// announcement is set if this router is a gateway's.
	announcement *native.Gateway
	// These are the latest times at which any gateway was responsive, a local one was ready, and none was.
	responsiveAt, localReadyAt, localUnreadyAt clock.Instant
	// lacksSpareSince is when too few local gateways came to have spare capacity, or forever.
	lacksSpareSince clock.Instant
	// remoteDelay is this router's draw below maxRemoteDelay.
	remoteDelay time.Duration
	// isLarge is set once the router has exceeded its message limit since exceededAt
	// for largeLoadDuration. It then uses every local gateway.
	isLarge    bool
	exceededAt clock.Instant
}

func (m *monitor) announce(gateway native.Gateway) {
	previous := m.gateways.announcement
	m.gateways.announcement = &gateway
	if previous != nil && (previous.Weight == 0) == (gateway.Weight == 0) {
		return
	}
	for _, l := range m.links {
		if l.IsConnected() && l.role == roleNode {
			m.sendControl(l, native.TypeAnnouncement, &gateway)
		}
	}
}

func (m *monitor) appendAnnouncement(frames []byte, l *link) []byte {
	if m.gateways.announcement == nil || m.now.Sub(l.connection.announcedAt) < queryInterval {
		return frames
	}
	l.connection.announcedAt = m.now
	if l.role == rolePeer {
		return native.AppendFrame(frames, native.TypeAnnouncement, native.NewVerdict(l.member, l.isAccused))
	}
	return native.AppendFrame(frames, native.TypeAnnouncement, m.gateways.announcement)
}

func (t *gatewayTable) isListed(member wire.Member) bool {
	return slices.ContainsFunc(t.directory, func(gateway native.Gateway) bool { return gateway.Member == member })
}

func (t *gatewayTable) isRegionListed(name string) bool {
	return slices.ContainsFunc(t.directory, func(gateway native.Gateway) bool { return gateway.Member.Region == name })
}

func (m *monitor) setDirectory(directory native.Directory) {
	previous := m.gateways
	m.gateways.directory, m.gateways.digest = directory, directory.ComputeDigest()
	m.linkPeers()
	// A new gateway gets its share of the small clients, which drop their oldest link for it.
	unlinked := m.listUnlinkedGateways(true)
	for _, gateway := range unlinked {
		if previous.mode == modeGateways && !previous.isListed(gateway.Member) && m.config.Random.IntN(len(unlinked)+minGatewayLinkCount) < minGatewayLinkCount {
			m.addLink(roleGateway, gateway.Member)
		}
	}
	m.updateGateways()
}

func (m *monitor) listUnlinkedGateways(isLocal bool) (unlinked []native.Gateway) {
	for _, gateway := range m.gateways.directory {
		isLinked := func(l *link) bool {
			return l.role == roleGateway && l.duty != dutyRetired && l.member == gateway.Member
		}
		if (gateway.Member.Region == m.region) == isLocal && !slices.ContainsFunc(m.links, isLinked) {
			unlinked = append(unlinked, gateway)
		}
	}
	return unlinked
}

// listRemoteCandidates returns the gateways of other regions to try while none is ready. Regions fail
// as a whole, so past minGatewayLinkCount connections it returns only those of regions without one.
func (m *monitor) listRemoteCandidates(connectedCount int) []native.Gateway {
	return slices.DeleteFunc(m.listUnlinkedGateways(false), func(gateway native.Gateway) bool {
		return connectedCount >= minGatewayLinkCount && slices.ContainsFunc(m.links, func(l *link) bool {
			return l.role == roleGateway && l.duty != dutyRetired && l.IsConnected() && l.member.Region == gateway.Member.Region
		})
	})
}

// linkGateway dials one of candidates, chosen by weight, and reports whether there was one.
func (m *monitor) linkGateway(candidates []native.Gateway) bool {
	var chosen wire.Member
	totalWeight := 0
	for _, gateway := range candidates {
		totalWeight += int(gateway.Weight) + 1
		if m.config.Random.IntN(totalWeight) <= int(gateway.Weight) {
			chosen = gateway.Member
		}
	}
	if totalWeight > 0 {
		m.addLink(roleGateway, chosen).isStandIn = m.countGateways(chosen.Region == m.region).connected >= minGatewayLinkCount
	}
	return totalWeight > 0
}

// gatewayCounts describes the gateway links of the local region, or of the others.
type gatewayCounts struct {
	connected, starting, stalled, ready, spare int
	// surplus is the first to close: the newest stand-in, so that a gateway that has recovered regains its clients, or else the oldest.
	surplus *link
}

func (m *monitor) countGateways(isLocal bool) (counts gatewayCounts) {
	for _, l := range m.links {
		if l.role != roleGateway || l.duty == dutyRetired || (l.member.Region == m.region) != isLocal {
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
		if counts.surplus == nil || l.isStandIn {
			counts.surplus = l
		}
	}
	return counts
}

// updateGateways keeps links to the local gateways or, while none is ready, to
// another region's or, while none is responsive, to the nodes.
func (m *monitor) updateGateways() {
	t := &m.gateways
	if !m.config.UsesGateways || m.isClosed {
		return
	}
	m.mayHaveChanged = true
	// The previous state has lasted until now.
	m.recordGatewayHealth()
	m.selectChoices()
	m.recordGatewayHealth()
	if m.schedule.IsLimitExceeded(m.now) {
		t.exceededAt = min(t.exceededAt, m.now)
	} else {
		t.exceededAt = forever
	}
	t.isLarge = t.isLarge || m.now.Sub(t.exceededAt) >= largeLoadDuration
	local, remote := m.countGateways(true), m.countGateways(false)
	m.addLocalGateways(&local)
	// A local gateway that answers, even if it is not ready, keeps the router from the nodes.
	usesRemote := m.now.Sub(t.localReadyAt) < remoteGatewayDuration || t.mode == modeGateways && local.connected > local.stalled
	isRemoteDue := usesRemote && (local.connected == 0 || m.now.Sub(t.localReadyAt) >= t.remoteDelay)
	needsRemote := isRemoteDue && local.ready+remote.ready+remote.starting == 0
	if needsRemote && m.linkGateway(m.listRemoteCandidates(remote.connected)) {
		remote.starting++
	}
	t.isDirectoryExhausted = needsRemote && remote.starting == 0
	if !t.isLarge && local.spare > minGatewayLinkCount {
		local.surplus.duty = dutyRetired
	}
	isSettled := local.ready > 0 && m.now.Sub(t.localUnreadyAt) >= fallbackLinger
	for _, l := range m.links {
		if l.role == roleGateway && (isSettled || !usesRemote && l != t.seedLink) && (l.member.Region != m.region || !l.IsConnected() && !t.isListed(l.member)) {
			l.duty = dutyRetired
		}
	}
	isWaiting := local.starting+local.stalled+remote.starting > 0
	switch {
	case !m.hasPlacement() && isWaiting:
		t.mode, t.responsiveAt = modeGateways, m.now
	case isSettled:
		m.setMode(modeGateways)
	case t.level == healthUnusable && (!isWaiting || m.now.Sub(t.responsiveAt) >= nodeFallbackDelay):
		m.setMode(modeNodes)
		m.linkSeedGateway()
	}
}

func (m *monitor) linkSeedGateway() {
	t := &m.gateways
	isSufficient := func(l *link) bool {
		return l.role != roleSeed && l.duty != dutyRetired && (l.IsConnected() || l.isStarting() || l.member == t.seed)
	}
	if t.seed.RESPAddr != "" && !slices.ContainsFunc(m.links, isSufficient) {
		t.seedLink = m.addLink(roleGateway, t.seed)
	}
}

// addLocalGateways dials further gateways when that is due, and counts them in local.
func (m *monitor) addLocalGateways(local *gatewayCounts) {
	t := &m.gateways
	needsLink := func() bool {
		return t.isLarge || local.spare+local.starting < minGatewayLinkCount && local.connected+local.starting < maxGatewayLinkCount
	}
	if !needsLink() {
		t.lacksSpareSince = forever
		return
	}
	t.lacksSpareSince = min(t.lacksSpareSince, m.now)
	if dueAt := t.lacksSpareSince.Add(t.getDialDelay(local)); m.now < dueAt {
		m.tickAt = min(m.tickAt, dueAt)
		return
	}
	for needsLink() && m.linkGateway(m.listUnlinkedGateways(true)) {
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

func (m *monitor) recordGatewayHealth() {
	t := &m.gateways
	if t.level > healthUnusable {
		t.responsiveAt = m.now
	}
	if t.level == healthReady && t.choices[0].member.Region == m.region {
		t.localReadyAt = m.now
	} else {
		t.localUnreadyAt = m.now
	}
}

func (m *monitor) selectChoices() {
	t := &m.gateways
	t.choices, t.level = t.choices[:0], healthUnusable
	bestRank := 0
	for _, l := range m.links {
		if l.role != roleGateway || l.health == healthUnusable {
			continue
		}
		rank := 4 * int(l.health)
		if l.member.Region == m.region {
			rank += 2
		}
		if !l.keepsStalling {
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

func (m *monitor) setMode(next mode) {
	if m.gateways.mode == next || !m.hasPlacement() {
		return
	}
	m.gateways.mode, m.gateways.modeChangedAt = next, m.now
	for _, s := range m.shards {
		if s.placement != nil {
			m.linkNodes(s, s.placement)
		}
	}
	m.indexLinks()
	m.updateHealth(m.links...)
}
