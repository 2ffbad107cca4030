package status

import (
	"cmp"
	"fmt"
	"slices"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/security/pki"
)

// Shard summarizes the processes of one shard, in all regions.
type Shard struct {
	Index      int           `json:"index"`
	FirstSlot  keyspace.Slot `json:"first_slot"`
	LastSlot   keyspace.Slot `json:"last_slot"`
	NodeStates map[State]int `json:"node_states"`
	// ServerStates counts the origin, the log replicas and the admission servers.
	ServerStates map[State]int `json:"server_states"`
	// MaxProofAgeSeconds is nil if no reachable node has a proof.
	MaxProofAgeSeconds *float64 `json:"max_proof_age_seconds"`
	// Origin is that of the active replica, which ActiveOrigin names. It is nil if that is unreachable.
	Origin       *Origin `json:"origin"`
	ActiveOrigin string  `json:"active_origin,omitempty"`
}

func summarizeShards(processes []Process) []Shard {
	count := keyspace.ShardCount(1)
	for _, process := range processes {
		if process.Role == pki.RoleOrigin {
			count = min(max(count, keyspace.ShardCount(process.Shard+1)), keyspace.MaxShardCount)
		}
	}
	shards := make([]Shard, count)
	for index := range shards {
		shard := &shards[index]
		*shard = Shard{Index: index, NodeStates: map[State]int{}, ServerStates: map[State]int{}}
		shard.FirstSlot, shard.LastSlot = count.GetShard(index).GetSlotRange()
		for _, process := range processes {
			if process.Shard == index && process.Role != pki.RoleGateway {
				shard.addProcess(&process)
			}
		}
	}
	return shards
}

func (s *Shard) addProcess(process *Process) {
	if process.Role == pki.RoleCache {
		s.NodeStates[process.State]++
	} else {
		s.ServerStates[process.State]++
	}
	if process.Cache != nil {
		s.MaxProofAgeSeconds = findMaximum(s.MaxProofAgeSeconds, process.Cache.ProofAgeSeconds)
	}
	s.addOrigin(process)
}

// FormatSlots returns text such as "0-4095".
func (s *Shard) FormatSlots() string { return fmt.Sprintf("%d-%d", s.FirstSlot, s.LastSlot) }

// FormatNodeStates returns text such as "2 ready, 1 warming".
func (s *Shard) FormatNodeStates() string {
	return cmp.Or(FormatStateCounts(s.NodeStates), "none known")
}

// IsSharded reports whether the fleet has several shards.
func (f *Fleet) IsSharded() bool { return len(f.Shards) > 1 }

// ListShardsWithoutNodes returns the indexes of the shards of which no cache node is known.
func (f *Fleet) ListShardsWithoutNodes() (indexes []int) {
	for _, shard := range f.Shards {
		if len(shard.NodeStates) == 0 {
			indexes = append(indexes, shard.Index)
		}
	}
	return indexes
}

// listRegionsWithoutShard returns the regions in which only nodes of other shards serve.
func (f *Fleet) listRegionsWithoutShard(shardIndex int) (names []string) {
	for _, region := range f.Regions {
		states := map[State]int{}
		for _, node := range f.GetProcesses(pki.RoleCache) {
			if node.Region == region.Name && node.Shard == shardIndex {
				states[node.State]++
			}
		}
		if countServingNodes(states) == 0 && countServingNodes(region.NodeStates) > 0 {
			names = append(names, region.Name)
		}
	}
	return names
}

// GetOrigins returns the origins' sections.
func (f *Fleet) GetOrigins() (origins Origins) {
	for _, shard := range f.Shards {
		origins = append(origins, shard.Origin)
	}
	return origins
}

// Origins holds each shard's origin by index, or nil for one that is unreachable.
type Origins []*Origin

// IsComplete reports whether every origin is reachable.
func (origins Origins) IsComplete() bool { return len(origins) > 0 && !slices.Contains(origins, nil) }

// Sum adds the budgets and counts of the reachable origins. It returns nil if there is none.
func (origins Origins) Sum() (sum *Origin) {
	for _, origin := range origins {
		if origin == nil {
			continue
		}
		sum = cmp.Or(sum, new(Origin))
		sum.StandbysWithoutSlot = append(sum.StandbysWithoutSlot, origin.StandbysWithoutSlot...)
		sum.StandbyWarnings = append(sum.StandbyWarnings, origin.StandbyWarnings...)
		sum.Budget += origin.Budget
		sum.TargetBudget += origin.TargetBudget
		sum.ConfiguredBudget += origin.ConfiguredBudget
		sum.ReadsLastSecond += origin.ReadsLastSecond
		sum.ReadsTotal += origin.ReadsTotal
		sum.RejectedTotal += origin.RejectedTotal
		sum.KeyCount += origin.KeyCount
	}
	return sum
}

// HasMixedBudgets reports whether a change of the budget has reached only some origins.
func (origins Origins) HasMixedBudgets() bool {
	if !origins.IsComplete() {
		return false
	}
	count, total := keyspace.ShardCount(len(origins)), origins.Sum().TargetBudget
	for index, origin := range origins {
		if origin.TargetBudget != count.GetShard(index).GetPart(total) {
			return true
		}
	}
	return false
}
