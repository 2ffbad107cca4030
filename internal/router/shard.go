package router

import (
	"slices"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/routing"
	"example.com/lodestar/internal/placement"
)

// shard holds the links to one shard's nodes.
type shard struct {
	index int
	// placement is nil before the first map.
	placement *placement.Map
	// nodeLinks is as in shardState. Topologies share it, so it is replaced and never modified.
	nodeLinks []*link
	owners    routing.Owners[link]
	// linkCounts counts the links that have at least a given health, and localCount all those of this region.
	linkCounts [healthReady + 1]int
	localCount int
	// mapQueriedAt is when the map last arrived, or a process outside the shard was asked for it.
	mapQueriedAt clock.Instant
}

func (s *shard) getEpoch() uint64 {
	if s.placement == nil {
		return 0
	}
	return s.placement.Epoch
}

func (s *shard) hasLink(level health) bool { return s.linkCounts[level] > 0 }

func (m *monitor) hasLink(s *shard, level health) bool {
	return m.gateways.level >= level || s.hasLink(level)
}

// isMostlyWarming tells a node that has started empty from one that takes over a few partitions.
func (s *shard) isMostlyWarming(l *link, warming frontend.PartitionSet) bool {
	if s.placement == nil {
		return false
	}
	ownedCount, warmingCount := 0, 0
	for partition := range keyspace.Partition(s.placement.PartitionCount) {
		if s.owners.GetLocal(partition) != l {
			continue
		}
		ownedCount++
		if warming.Contains(partition) {
			warmingCount++
		}
	}
	return 2*warmingCount > ownedCount
}

// setShardCount forgets all maps. Operations may still refer to the shards past count.
func (m *monitor) setShardCount(count keyspace.ShardCount) {
	for len(m.shards) < int(count) {
		m.shards = append(m.shards, &shard{index: len(m.shards)})
	}
	m.shardCount = count
	for _, s := range m.shards {
		for _, l := range s.nodeLinks {
			l.duty = dutyRetired
		}
		*s = shard{index: s.index, mapQueriedAt: s.mapQueriedAt}
	}
}

func (m *monitor) setPlacement(placementMap *placement.Map) {
	if m.isClosed || len(placementMap.Nodes) == 0 {
		return
	}
	if count := placementMap.Shard.GetCount(); count != m.shardCount {
		m.setShardCount(count)
	}
	s := m.shards[placementMap.Shard.GetIndex()]
	s.mapQueriedAt = m.now
	m.linkNodes(s, placementMap)
	m.indexLinks()
	m.updateHealth(m.links...)
}

func (m *monitor) linkNodes(s *shard, placementMap *placement.Map) {
	unclaimed := make(map[wire.Member]*link)
	for _, l := range s.nodeLinks {
		unclaimed[l.member] = l
	}
	var nodeLinks []*link
	for _, node := range placementMap.Nodes {
		if m.gateways.mode == modeGateways {
			break
		}
		l := unclaimed[node.Member]
		if l == nil {
			l = m.addNodeLink(s, node.Member)
		}
		nodeLinks = append(nodeLinks, l)
		delete(unclaimed, node.Member)
	}
	s.placement, s.nodeLinks, s.owners = placementMap, nodeLinks, routing.Owners[link]{}
	if nodeLinks != nil {
		s.owners = routing.NewOwners(placementMap, m.region, nodeLinks)
	}
	for _, l := range unclaimed {
		l.duty = dutyRetired
	}
	m.dialQueuedNodes()
}

// indexLinks must follow each change of a map or of a link's health.
func (m *monitor) indexLinks() {
	for _, g := range m.regions {
		g.links = g.links[:0]
	}
	for _, s := range m.shards {
		s.linkCounts, s.localCount = [healthReady + 1]int{}, 0
		for _, l := range s.nodeLinks {
			l.region.links = append(l.region.links, l)
			for level := range l.health + 1 {
				s.linkCounts[level]++
			}
			if l.region.isLocal {
				s.localCount++
			}
		}
	}
	m.mayHaveChanged = true
}

func (m *monitor) hasPlacement() bool {
	return slices.ContainsFunc(m.shards, func(s *shard) bool { return s.placement != nil })
}

func (m *monitor) countLocalNodes() (count int) {
	for _, s := range m.shards {
		count += s.localCount
	}
	return count
}
