package router

import (
	"slices"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/placement"
)

// shard is the state for one shard's keys. No failure of its nodes uses another shard's budgets.
type shard struct {
	routeTable
	// parked never connects. It holds the operations that wait for a link.
	parked link
	outage outage
	// resends covers all further attempts but hedges.
	resends, hedges flow.RetryBudget
	// uncreditedCount counts the operations of the current Submit.
	uncreditedCount int
	pending         pendingCounts
	// mapQueriedAt is when the map last arrived, or a process outside the shard was asked for it.
	mapQueriedAt clock.Instant
}

func (s *shard) creditBudgets(now clock.Instant) {
	if s.uncreditedCount > 0 {
		s.resends.RecordRequests(now, s.uncreditedCount)
		s.hedges.RecordRequests(now, s.uncreditedCount)
		s.uncreditedCount = 0
	}
}

func (r *Router) locateShard(operation *Operation) *shard {
	return r.shards[r.shardCount.LocateSlot(operation.slot)]
}

// setShardCount forgets all maps. Operations may still refer to the shards past count.
func (r *Router) setShardCount(count keyspace.ShardCount) {
	for len(r.shards) < int(count) {
		r.shards = append(r.shards, &shard{
			resends: flow.RetryBudget{Share: resendShare, Reserve: resendReserve}, hedges: flow.RetryBudget{Share: hedgeShare},
		})
	}
	r.shardCount = count
	for _, s := range r.shards {
		for _, l := range s.nodeLinks {
			l.duty = dutyRetired
		}
		s.routeTable = routeTable{}
	}
}

// SetPlacement replaces the map of one shard. It opens links to the nodes that
// joined, and retires those of the nodes that left once they have answered.
func (r *Router) SetPlacement(now clock.Instant, placementMap *placement.Map) {
	if r.isClosed || len(placementMap.Nodes) == 0 {
		return
	}
	r.now = now
	if count := placementMap.Shard.GetCount(); count != r.shardCount {
		r.setShardCount(count)
	}
	s := r.shards[placementMap.Shard.GetIndex()]
	s.mapQueriedAt = now
	r.linkNodes(s, placementMap)
	r.indexLinks()
	r.updateHealth(r.links...)
}

func (r *Router) linkNodes(s *shard, placementMap *placement.Map) {
	unclaimed := make(map[wire.Member]*link)
	for _, l := range s.nodeLinks {
		unclaimed[l.member] = l
	}
	var nodeLinks []*link
	for _, node := range placementMap.Nodes {
		if r.gateways.mode == modeGateways {
			break
		}
		l := unclaimed[node.Member]
		if l == nil {
			l = r.addLink(roleNode, node.Member)
			l.shard, l.region = s, r.getRegion(node.Region)
		}
		nodeLinks = append(nodeLinks, l)
		delete(unclaimed, node.Member)
	}
	s.setPlacement(r.region, placementMap, nodeLinks)
	for _, l := range unclaimed {
		l.duty = dutyRetired
	}
}

// indexLinks must follow each change of a map or of a link's health.
func (r *Router) indexLinks() {
	for _, g := range r.regions {
		g.links = g.links[:0]
	}
	for _, s := range r.shards {
		s.indexLinks()
		for _, l := range s.nodeLinks {
			l.region.links = append(l.region.links, l)
		}
	}
	r.invalidateOutages()
}

// HasPlacement reports whether the router has the map of any shard.
func (r *Router) HasPlacement() bool {
	return slices.ContainsFunc(r.shards, func(s *shard) bool { return s.placement != nil })
}

// IsReady reports whether a gateway, or a node of the shard with this index, is ready.
func (r *Router) IsReady(shardIndex int) bool {
	return shardIndex < int(r.shardCount) && r.hasLink(r.shards[shardIndex], healthReady)
}

// ReachesMostNodes reports whether over half of the nodes of the shard with this index answer, ready or not.
func (r *Router) ReachesMostNodes(shardIndex int) bool {
	if shardIndex >= int(r.shardCount) {
		return false
	}
	s := r.shards[shardIndex]
	countLinks := func(level health) int { return len(s.localLinks[level]) + len(s.remoteLinks[level]) }
	return 2*countLinks(healthResponsive) > countLinks(healthUnusable)
}

func (r *Router) countLocalNodes() (count int) {
	for _, s := range r.shards {
		count += len(s.localLinks[healthUnusable])
	}
	return count
}
