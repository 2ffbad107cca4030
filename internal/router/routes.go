package router

import (
	"cmp"
	"slices"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/routing"
)

// MaxSubstituteRegionSize is the most nodes in a region whose nodes stand in for
// a failed owner. In a larger one, each would forward too few keys to fill a batch.
const MaxSubstituteRegionSize = 32

// MaxSubstituteLag is the number of unanswered requests from which a node of a
// larger fleet takes only its own keys. Otherwise the first node to return from an
// outage would receive the load of hundreds.
const MaxSubstituteLag = 128

// routeTable selects a dispatcher's channel for a key of one shard.
type routeTable struct {
	shardState
	index  int
	shared *sharedState
	owners routing.Owners[channel]
	// localChannels and remoteChannels list the channels that have at least a given health.
	localChannels, remoteChannels [healthReady + 1][]*channel
	hasStallingNode               bool
	// noOriginUntil holds, by region, the time until which writes avoid it.
	noOriginUntil map[string]clock.Instant
	// parked has no link. It holds the operations that wait for one.
	parked channel
	// released describes the operations that have ended and that the router's limits still count.
	released pendingCounts
}

func (t *routeTable) setState(region string, state *shardState, channelsByLink map[*link]*channel) {
	t.shardState, t.owners = *state, routing.Owners[channel]{}
	channels := make([]*channel, len(t.nodeLinks))
	for index, l := range t.nodeLinks {
		channels[index] = channelsByLink[l]
	}
	t.hasStallingNode = slices.ContainsFunc(channels, func(c *channel) bool { return c.keepsStalling })
	if len(channels) > 0 {
		t.owners = routing.NewOwners(t.placement, region, channels)
	}
	for level := range healthReady + 1 {
		t.localChannels[level], t.remoteChannels[level] = t.localChannels[level][:0], t.remoteChannels[level][:0]
		for _, c := range channels {
			switch {
			case c.health < level:
			case c.isLocal:
				t.localChannels[level] = append(t.localChannels[level], c)
			default:
				t.remoteChannels[level] = append(t.remoteChannels[level], c)
			}
		}
	}
}

func (t *routeTable) hasChannel(level health) bool {
	return len(t.localChannels[level])+len(t.remoteChannels[level]) > 0
}

// selectChannel returns the best link that has at least health level, other than
// excluded, or nil.
//
// The order is the local owner, another local node, a remote owner, any remote
// node. Another local node must itself ask another region, after detecting the
// owner's failure, so an urgent operation goes to the remote owner first. So does
// every operation while most local nodes are out, which would overload the rest.
func (t *routeTable) selectChannel(operation *Operation, level health, excluded *channel, isUrgent bool) *channel {
	if t.hasStallingNode && operation.isRead() {
		if owner := t.selectStallingOwner(operation.slot, excluded); owner != nil {
			return owner
		}
	}
	owner := t.findLocalOwner(operation.slot, level, excluded)
	if owner != nil {
		return t.avoidOutlier(t.avoidWarmingOwner(owner, operation.slot, excluded), operation, excluded)
	}
	// Another local node would have to detect each of the owner's stalls by itself.
	if local := t.owners.GetLocal(t.owners.GetPartition(operation.slot)); local != nil && operation.isRead() {
		isUrgent = isUrgent || local.isStalled || local.keepsStalling
	}
	localChannels := t.localChannels[level]
	usesLocalNodes := !isUrgent && 2*len(localChannels) >= len(t.localChannels[healthUnusable])
	// The slot selects the substitute, so that one node holds a key's fill and copy.
	index := uint(operation.slot)
	substitute := selectByIndex(localChannels, index, excluded)
	if substitute != nil && usesLocalNodes && len(localChannels) <= MaxSubstituteRegionSize && substitute.hasSpareCapacity() {
		return substitute
	}
	if owner := t.findRemoteOwner(operation.slot, level, excluded); owner != nil {
		return owner
	}
	if t.canSubstitute(substitute) {
		return substitute
	}
	if remote := selectByIndex(t.remoteChannels[level], index, excluded); t.canSubstitute(remote) {
		return remote
	}
	return nil
}

// selectStallingOwner returns nil unless all warm owners other than excluded keep stalling. Any other node
// could only wait for them, so a read does that itself, also during their stalls.
func (t *routeTable) selectStallingOwner(slot keyspace.Slot, excluded *channel) *channel {
	var running, stalled *channel
	for owner := range t.owners.ListAll(t.owners.GetPartition(slot)) {
		switch {
		case owner == excluded || t.isWarming(owner, slot):
		case owner.willResume:
			stalled = cmp.Or(stalled, owner)
		case owner.health != healthReady:
		case !owner.keepsStalling:
			return nil
		case running == nil || !running.isLocal && slot%2 == 0:
			running = owner
		}
	}
	return cmp.Or(running, stalled)
}

// canSubstitute reports whether c, which may be nil, can take a key that it does not own.
func (t *routeTable) canSubstitute(c *channel) bool {
	return c != nil && (len(t.localChannels[healthUnusable]) <= MaxSubstituteRegionSize || c.attempts.openCount*t.shared.activeCount < MaxSubstituteLag)
}

// avoidWarmingOwner selects a warm owner in another region while the local owner is
// still copying the slot's partition. The local owner would forward most reads there,
// at several times the cost of a hit, and writes alone would keep all its links busy.
func (t *routeTable) avoidWarmingOwner(owner *channel, slot keyspace.Slot, excluded *channel) *channel {
	if owner.status.Warming == "" || !t.isWarming(owner, slot) {
		return owner
	}
	if remote := t.findRemoteOwner(slot, healthReady, excluded); remote != nil && !t.isWarming(remote, slot) {
		return remote
	}
	return owner
}

// avoidOutlier selects an owner with spare capacity in another region while owner is an outlier.
func (t *routeTable) avoidOutlier(owner *channel, operation *Operation, excluded *channel) *channel {
	if !owner.isOutlier || !operation.isRead() {
		return owner
	}
	if remote := t.findRemoteOwner(operation.slot, healthReady, excluded); remote != nil && remote.hasSpareCapacity() {
		return remote
	}
	return owner
}

func (t *routeTable) isWarming(c *channel, slot keyspace.Slot) bool {
	return c.isAvoided || c.status.Warming.Contains(t.placement.PartitionCount.GetPartition(slot))
}

// isUsable reports whether c is a link other than excluded, with at least health level.
func (c *channel) isUsable(level health, excluded *channel) bool {
	return c != nil && c != excluded && c.health >= level
}

func (t *routeTable) findLocalOwner(slot keyspace.Slot, level health, excluded *channel) *channel {
	if owner := t.owners.GetLocal(t.owners.GetPartition(slot)); owner.isUsable(level, excluded) {
		return owner
	}
	return nil
}

// findRemoteOwner splits slots between equal regions.
func (t *routeTable) findRemoteOwner(slot keyspace.Slot, level health, excluded *channel) *channel {
	return t.owners.SelectRemote(t.owners.GetPartition(slot), int(slot), func(c *channel) routing.Route {
		return routing.Route{
			IsUsable: c.isUsable(level, excluded), IsWarming: t.isWarming(c, slot),
			IsBusy: c.isOutlier || c.status.Load != flow.LoadNormal || c.throttle.IsRefused(0), RoundTrip: c.regionRoundTrip.load(),
		}
	})
}

// selectByIndex returns the first link from index onwards that is not excluded, or nil.
func selectByIndex(channels []*channel, index uint, excluded *channel) *channel {
	for offset := range uint(len(channels)) {
		if c := channels[(index+offset)%uint(len(channels))]; c != excluded {
			return c
		}
	}
	return nil
}
