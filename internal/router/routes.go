package router

import (
	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/routing"
	"example.com/lodestar/internal/placement"
)

// MaxSubstituteRegionSize is the most nodes in a region whose nodes stand in for
// a failed owner. In a larger one, each would forward too few keys to fill a batch.
const MaxSubstituteRegionSize = 32

// MaxSubstituteBacklog is the number of unanswered requests from which a node of a
// larger fleet takes only its own keys. Otherwise the first node to return from an
// outage would receive the load of hundreds.
const MaxSubstituteBacklog = 128

// routeTable selects the link for a key of one shard.
type routeTable struct {
	region string
	// placement is nil before the first map.
	placement *placement.Map
	// nodeLinks is parallel to placement.Nodes, or nil while only gateways are used.
	nodeLinks []*link
	owners    routing.Owners[link]

	// localLinks and remoteLinks list the links that have at least a given health.
	localLinks, remoteLinks [healthReady + 1][]*link
	// noOriginUntil holds, by region, the time until which writes avoid it.
	noOriginUntil map[string]clock.Instant
}

func (t *routeTable) setPlacement(region string, placementMap *placement.Map, nodeLinks []*link) {
	t.region, t.placement, t.nodeLinks = region, placementMap, nodeLinks
	t.owners = routing.Owners[link]{}
	if nodeLinks != nil {
		t.owners = routing.NewOwners(placementMap, region, nodeLinks)
	}
}

func (t *routeTable) getEpoch() uint64 {
	if t.placement == nil {
		return 0
	}
	return t.placement.Epoch
}

func (t *routeTable) indexLinks() {
	for level := range healthReady + 1 {
		t.localLinks[level], t.remoteLinks[level] = t.localLinks[level][:0], t.remoteLinks[level][:0]
		for _, l := range t.nodeLinks {
			switch {
			case l.health < level:
			case l.member.Region == t.region:
				t.localLinks[level] = append(t.localLinks[level], l)
			default:
				t.remoteLinks[level] = append(t.remoteLinks[level], l)
			}
		}
	}
}

func (t *routeTable) hasLink(level health) bool {
	return len(t.localLinks[level])+len(t.remoteLinks[level]) > 0
}

// selectLink returns the best link that has at least health level, other than
// excluded, or nil.
//
// The order is the local owner, another local node, a remote owner, any remote
// node. Another local node must itself ask another region, after detecting the
// owner's failure, so an urgent operation goes to the remote owner first. So does
// every operation while most local nodes are out, which would overload the rest.
func (t *routeTable) selectLink(operation *Operation, level health, excluded *link, isUrgent bool) *link {
	localLinks := t.localLinks[level]
	usesLocalNodes := !isUrgent && 2*len(localLinks) >= len(t.localLinks[healthUnusable])
	owner := t.findLocalOwner(operation.slot, level, excluded)
	// A hot key's copies come from its owner, and a node that is warming has no time to spare.
	if operation.isHot && usesLocalNodes && (owner == nil || !t.isWarming(owner, operation.slot)) {
		if l := selectByIndex(localLinks, uint(operation.page.sequence), excluded); l != nil && l.hasSpareCapacity() {
			return l
		}
	}
	if owner != nil {
		return t.avoidOutlier(t.avoidWarmingOwner(owner, operation.slot, excluded), operation, excluded)
	}
	// The slot selects the substitute, so that one node holds a key's fill and copy.
	index := uint(operation.slot)
	if operation.isHot {
		index = uint(operation.page.sequence)
	}
	substitute := selectByIndex(localLinks, index, excluded)
	if substitute != nil && usesLocalNodes && len(localLinks) <= MaxSubstituteRegionSize && substitute.hasSpareCapacity() {
		return substitute
	}
	if operation.isHot && !isUrgent {
		if l := selectByIndex(t.remoteLinks[level], index, excluded); t.canSubstitute(l) {
			return l
		}
	}
	if owner := t.findRemoteOwner(operation.slot, level, excluded); owner != nil {
		return owner
	}
	if t.canSubstitute(substitute) {
		return substitute
	}
	if remote := selectByIndex(t.remoteLinks[level], index, excluded); t.canSubstitute(remote) {
		return remote
	}
	return nil
}

// canSubstitute reports whether l, which may be nil, can take a key that it does not own.
func (t *routeTable) canSubstitute(l *link) bool {
	return l != nil && (len(t.localLinks[healthUnusable]) <= MaxSubstituteRegionSize || l.attempts.openCount < MaxSubstituteBacklog)
}

func (l *link) hasSpareCapacity() bool {
	return l.status.Warming == "" && l.status.Load == flow.LoadNormal && !l.isOutlier
}

// avoidWarmingOwner selects a warm owner in another region while the local owner is
// still copying the slot's partition. The local owner would forward most reads there,
// at several times the cost of a hit, and writes alone would keep all its links busy.
func (t *routeTable) avoidWarmingOwner(owner *link, slot keyspace.Slot, excluded *link) *link {
	if owner.status.Warming == "" || !t.isWarming(owner, slot) {
		return owner
	}
	if remote := t.findRemoteOwner(slot, healthReady, excluded); remote != nil && !t.isWarming(remote, slot) {
		return remote
	}
	return owner
}

// avoidOutlier selects an owner with spare capacity in another region while owner is an outlier.
func (t *routeTable) avoidOutlier(owner *link, operation *Operation, excluded *link) *link {
	if !owner.isOutlier || !operation.isRead() {
		return owner
	}
	if remote := t.findRemoteOwner(operation.slot, healthReady, excluded); remote != nil && remote.hasSpareCapacity() {
		return remote
	}
	return owner
}

// isMostlyWarming tells a node that has started empty from one that takes over a few partitions.
func (t *routeTable) isMostlyWarming(l *link, warming frontend.PartitionSet) bool {
	if t.placement == nil {
		return false
	}
	ownedCount, warmingCount := 0, 0
	for partition := range keyspace.Partition(t.placement.PartitionCount) {
		if t.owners.GetLocal(partition) != l {
			continue
		}
		ownedCount++
		if warming.Contains(partition) {
			warmingCount++
		}
	}
	return 2*warmingCount > ownedCount
}

func (t *routeTable) isWarming(l *link, slot keyspace.Slot) bool {
	return l.isAvoided || l.status.Warming.Contains(t.placement.PartitionCount.GetPartition(slot))
}

// isUsable reports whether l is a link other than excluded, with at least health level.
func (l *link) isUsable(level health, excluded *link) bool {
	return l != nil && l != excluded && l.health >= level
}

func (t *routeTable) findLocalOwner(slot keyspace.Slot, level health, excluded *link) *link {
	if owner := t.owners.GetLocal(t.owners.GetPartition(slot)); owner.isUsable(level, excluded) {
		return owner
	}
	return nil
}

// findRemoteOwner splits slots between equal regions.
func (t *routeTable) findRemoteOwner(slot keyspace.Slot, level health, excluded *link) *link {
	return t.owners.SelectRemote(t.owners.GetPartition(slot), int(slot), func(l *link) routing.Route {
		return routing.Route{
			IsUsable: l.isUsable(level, excluded), IsWarming: t.isWarming(l, slot),
			IsBusy: l.isOutlier || l.status.Load != flow.LoadNormal || l.throttle.IsRefused(0), RoundTrip: l.region.roundTrip,
		}
	})
}

// selectByIndex returns the first link from index onwards that is not excluded, or nil.
func selectByIndex(links []*link, index uint, excluded *link) *link {
	for offset := range uint(len(links)) {
		if l := links[(index+offset)%uint(len(links))]; l != excluded {
			return l
		}
	}
	return nil
}
