package resp

import (
	"cmp"
	"slices"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
)

// newWeightedTopology gives each endpoint one range of slots in proportion to its weight.
// The ranges are in name order, so processes that know the same weights agree.
// If no endpoint has a weight, this process takes all slots.
func newWeightedTopology(epoch uint64, endpoints []frontend.Endpoint, self wire.Member, localAddress string) *topology {
	ownShard := newOwnShard(self, localAddress)
	t := &topology{epoch: epoch, shards: []*shard{ownShard}}
	var targets []*shard
	var cumulativeWeights []int
	totalWeight := 0
	byName := func(a, b frontend.Endpoint) int { return cmp.Compare(a.Name, b.Name) }
	for _, endpoint := range slices.SortedFunc(slices.Values(endpoints), byName) {
		target := ownShard
		if endpoint.Name != self.Name {
			target = newShard(endpoint.Name, endpoint.RESPAddr)
			if target == nil {
				continue
			}
			t.shards = append(t.shards, target)
		}
		totalWeight += endpoint.Weight
		targets, cumulativeWeights = append(targets, target), append(cumulativeWeights, totalWeight)
	}
	if totalWeight == 0 {
		t.addRange(0, keyspace.SlotCount-1, ownShard)
		return t
	}
	start := 0
	for index, target := range targets {
		end := cumulativeWeights[index] * keyspace.SlotCount / totalWeight
		if end > start {
			t.addRange(start, end-1, target)
		}
		start = end
	}
	return t
}
