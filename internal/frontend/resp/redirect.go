package resp

import (
	"net"
	"slices"
	"time"

	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/placement"
)

// placementPollInterval is the period with which a command looks for another shard's map.
const placementPollInterval = 10 * time.Millisecond

// OtherShards supplies the maps of the shards that a cache node does not serve. Its methods must not block.
type OtherShards interface {
	// GetPlacement returns nil if the map is unknown.
	GetPlacement(shardIndex int) *placement.Map
	// IsLoading reports whether an unknown map is about to arrive.
	IsLoading(shardIndex int) bool
}

var (
	crossShardReply = appendErrorf(nil, "CROSSSLOT Keys in request don't hash to the same shard; send it to a gateway")
	noOwnerReply    = appendFailure(nil, &frontend.Result{
		Status: frontend.StatusRefused, RetryAfter: time.Second, Reason: "the key belongs to another shard, of which no node in this region is known to be alive",
	})
)

// listPlacements returns each shard's map, or nil for one that is unknown.
func (s *Server) listPlacements() []*placement.Map {
	placements := make([]*placement.Map, s.options.Shard.GetCount())
	for index := range placements {
		if index == s.options.Shard.GetIndex() {
			placements[index] = s.options.Node.GetPlacement()
		} else {
			placements[index] = s.options.OtherShards.GetPlacement(index)
		}
	}
	return placements
}

// isLoadingPlacements asks for the maps of all other shards, and reports whether one is about to arrive.
func (s *Server) isLoadingPlacements() (isLoading bool) {
	for index := range int(s.options.Shard.GetCount()) {
		if index != s.options.Shard.GetIndex() && s.options.OtherShards.IsLoading(index) {
			isLoading = true
		}
	}
	return isLoading
}

// hasForeignKey reports whether a key is outside the node's shard.
func (s *Server) hasForeignKey(keys [][]byte) bool {
	shard := s.options.Shard
	return !shard.IsWhole() && slices.ContainsFunc(keys, func(key []byte) bool { return !shard.ContainsKey(key) })
}

// redirectCommand answers a command that has a foreign key as Redis Cluster would, and executes no part of it.
func (c *connection) redirectCommand(keys [][]byte, size int, isWrite bool) executionStatus {
	options, slot := &c.server.options, keyspace.GetSlot(keys[0])
	shardCount := options.Shard.GetCount()
	shardIndex, errorReply := shardCount.LocateSlot(slot), noOwnerReply
	switch {
	case slices.ContainsFunc(keys, func(key []byte) bool { return shardCount.LocateKey(key) != shardIndex }):
		errorReply = crossShardReply
	case options.OtherShards.IsLoading(shardIndex):
		return statusNeedsPlacement
	default:
		if target := findLiveNode(options.OtherShards.GetPlacement(shardIndex), options.Node.GetMember().Region, slot); target != nil {
			// Clients split the address at its last colon, so an IPv6 host has no brackets.
			host, port, _ := net.SplitHostPort(target.RESPAddr)
			errorReply = appendErrorf(nil, "MOVED %d %s:%s", slot, host, port)
		} else if isWrite {
			options.CountRefusals(frontend.RefusalWrongShard, 0, len(keys))
		} else {
			options.CountRefusals(frontend.RefusalWrongShard, len(keys), 0)
		}
	}
	c.rejectCommand(size, errorReply)
	return statusYield
}

// findLiveNode returns the owner of slot in a region if it is alive, or else any live node there, or nil.
func findLiveNode(placementMap *placement.Map, regionName string, slot keyspace.Slot) *placement.Node {
	if placementMap == nil || placementMap.FindRegion(regionName) == nil {
		return nil
	}
	owner := placementMap.FindRegion(regionName).Owners[placementMap.PartitionCount.GetPartition(slot)]
	for distance := range placementMap.Nodes {
		if node := &placementMap.Nodes[(int(owner)+distance)%len(placementMap.Nodes)]; node.IsAlive && node.Region == regionName {
			return node
		}
	}
	return nil
}
