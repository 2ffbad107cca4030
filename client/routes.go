package client

import (
	"time"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/placement"
)

// regionDistanceMargin is the difference in round trip below which two regions
// share the load that fails over to them.
const regionDistanceMargin = 25 * time.Millisecond

// maxSubstituteRegionSize is the most nodes in a region whose nodes stand in for
// a failed owner. In a larger one, each would forward too few keys to fill a batch.
const maxSubstituteRegionSize = 32

// maxSubstituteBacklog is the number of unanswered requests from which a node of a
// larger fleet takes only its own keys. Otherwise the first node to return from an
// outage would receive the load of hundreds.
const maxSubstituteBacklog = 128

// health ranks links as targets for new requests.
type health uint8

const (
	// healthUnusable means disconnected, stalled, draining or retired.
	healthUnusable health = iota
	// healthResponsive means that the node answers but is not ready.
	healthResponsive
	healthReady
)

// routeTable selects the link for a key.
type routeTable struct {
	region string
	// placement is nil before the first map.
	placement *placement.Map
	// nodeLinks is parallel to placement.Nodes.
	nodeLinks     []*link
	localRegion   *placement.Region
	remoteRegions []*placement.Region

	// localLinks and remoteLinks list the links that have at least a given health.
	localLinks, remoteLinks [healthReady + 1][]*link
	// noOriginUntil holds, by region, the time until which writes avoid it.
	noOriginUntil map[string]time.Time
}

func (t *routeTable) setPlacement(placementMap *placement.Map, nodeLinks []*link) {
	t.placement, t.nodeLinks, t.localRegion, t.remoteRegions = placementMap, nodeLinks, nil, nil
	for index := range placementMap.Regions {
		if region := &placementMap.Regions[index]; region.Name == t.region {
			t.localRegion = region
		} else {
			t.remoteRegions = append(t.remoteRegions, region)
		}
	}
}

func (t *routeTable) getEpoch() uint64 {
	if t.placement == nil {
		return 0
	}
	return t.placement.Epoch
}

// indexLinks must follow each change of links or of a link's health.
func (t *routeTable) indexLinks(links []*link) {
	for level := range healthReady + 1 {
		t.localLinks[level], t.remoteLinks[level] = t.localLinks[level][:0], t.remoteLinks[level][:0]
		for _, l := range links {
			switch {
			case l.isRetired || l.health < level:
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
// the operation's primary, or nil.
//
// The order is the local owner, another local node, a remote owner, any remote
// node. Another local node must itself ask another region, after detecting the
// owner's failure, so an urgent operation goes to the remote owner first. So does
// every operation while most local nodes are out, which would overload the rest.
func (t *routeTable) selectLink(operation *operation, level health, isUrgent bool) *link {
	excluded, localLinks := operation.primary, t.localLinks[level]
	usesLocalNodes := !isUrgent && 2*len(localLinks) >= len(t.localLinks[healthUnusable])
	owner := t.findOwner(t.localRegion, operation.slot, level, excluded)
	// A hot key's copies come from its owner, and a node that is warming has no time to spare.
	if operation.isHot && usesLocalNodes && (owner == nil || !t.isWarming(owner, operation.slot)) {
		if l := selectByIndex(localLinks, operation.call.sequence, excluded); l != nil && l.status.Warming == "" {
			return l
		}
	}
	if owner != nil {
		return t.avoidWarmingOwner(owner, operation)
	}
	// The slot selects the substitute, so that one node holds a key's fill and copy.
	index := uint(operation.slot)
	if operation.isHot {
		index = operation.call.sequence
	}
	substitute := selectByIndex(localLinks, index, excluded)
	if substitute != nil && usesLocalNodes && len(localLinks) <= maxSubstituteRegionSize && substitute.status.Warming == "" {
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
	return l != nil && (len(t.localLinks[healthUnusable]) <= maxSubstituteRegionSize || len(l.queue)+l.pending.count < maxSubstituteBacklog)
}

// avoidWarmingOwner sends a read to a warm owner in another region while the local
// owner is still copying the key's partition. The local owner would forward most
// such reads there, at several times the cost of a hit.
func (t *routeTable) avoidWarmingOwner(owner *link, operation *operation) *link {
	if owner.status.Warming == "" || !operation.isRead() || !t.isWarming(owner, operation.slot) {
		return owner
	}
	if remote := t.findRemoteOwner(operation.slot, healthReady, operation.primary); remote != nil && !t.isWarming(remote, operation.slot) {
		return remote
	}
	return owner
}

func (t *routeTable) isWarming(l *link, slot keyspace.Slot) bool {
	return l.status.Warming.Contains(t.placement.PartitionCount.GetPartition(slot))
}

func (t *routeTable) findOwner(region *placement.Region, slot keyspace.Slot, level health, excluded *link) *link {
	if region == nil {
		return nil
	}
	index := region.Owners[t.placement.PartitionCount.GetPartition(slot)]
	if index == placement.NoNode || t.nodeLinks[index] == excluded || t.nodeLinks[index].health < level {
		return nil
	}
	return t.nodeLinks[index]
}

// findRemoteOwner prefers a warm owner, and then the nearest region. It splits
// slots between regions at a similar distance.
func (t *routeTable) findRemoteOwner(slot keyspace.Slot, level health, excluded *link) (best *link) {
	for offset := range t.remoteRegions {
		owner := t.findOwner(t.remoteRegions[(int(slot)+offset)%len(t.remoteRegions)], slot, level, excluded)
		if owner != nil && (best == nil || t.isBetterOwner(owner, best, slot)) {
			best = owner
		}
	}
	return best
}

func (t *routeTable) isBetterOwner(l, other *link, slot keyspace.Slot) bool {
	if isWarming := t.isWarming(l, slot); isWarming != t.isWarming(other, slot) {
		return !isWarming
	}
	return l.roundTrip+regionDistanceMargin < other.roundTrip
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
