package operate

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/status"
)

func (o *Operator) countShards() keyspace.ShardCount {
	return keyspace.ShardCount(len(o.listShardIndexes()))
}

func (o *Operator) listShardIndexes() (indexes []int) {
	for _, origin := range o.listSeeds(pki.RoleOrigin) {
		indexes = append(indexes, origin.Shard)
	}
	return slices.Compact(indexes)
}

// listReplicas returns the log replicas of one shard.
func (o *Operator) listReplicas(shardIndex int) []status.Member {
	return slices.DeleteFunc(o.listSeeds(pki.RoleLog), func(seed status.Member) bool { return seed.Shard != shardIndex })
}

func (o *Operator) findLeader(ctx context.Context, shardIndex int) (status.Process, error) {
	return o.findFirst(ctx, o.listReplicas(shardIndex), false, func(process *status.Process) bool { return process.Log != nil && process.Log.IsLeader })
}

// runAtOrigins calls run for the active origins of all shards at once, so that one that is down holds no other back.
func (o *Operator) runAtOrigins(ctx context.Context, run func(origin status.Member) error) error {
	return runConcurrently(o.listShardIndexes(), func(shardIndex int) error { return o.runAtOrigin(ctx, shardIndex, run) })
}

// fetchPlacement returns a shard's map from a ready process, or else from any that has one.
func (o *Operator) fetchPlacement(ctx context.Context, shardIndex int) (*status.Placement, error) {
	var latest *status.Placement
	// The shard of a cache node among the seeds is unknown until it answers.
	sources := append(o.listReplicas(shardIndex), o.listSeeds(pki.RoleCache)...)
	_, err := o.findFirst(ctx, sources, true, func(process *status.Process) bool {
		if process.Placement == nil || process.Shard != shardIndex {
			return false
		}
		if latest == nil || process.Placement.Epoch >= latest.Epoch {
			latest = process.Placement
		}
		return process.State == status.StateReady
	})
	if latest == nil {
		return nil, fmt.Errorf("list the cache nodes: ask the log replicas and any --seed: %w", err)
	}
	return latest, nil
}

// fetchPlacements returns the maps that it can get, and an error for each other shard.
func (o *Operator) fetchPlacements(ctx context.Context) ([]*status.Placement, error) {
	placements := make([]*status.Placement, o.countShards())
	err := runConcurrently(o.listShardIndexes(), func(shardIndex int) (err error) {
		placements[shardIndex], err = o.fetchPlacement(ctx, shardIndex)
		return err
	})
	return slices.DeleteFunc(placements, func(placement *status.Placement) bool { return placement == nil }), err
}

// locateNode returns the named cache node and its shard's map. Other shards may be down.
func (o *Operator) locateNode(ctx context.Context, name string) (*status.Placement, status.Member, error) {
	placements, fetchError := o.fetchPlacements(ctx)
	var found *status.Placement
	var node status.Member
	for _, placement := range placements {
		candidate, err := findNode(placement, name)
		if err != nil || o.NodeShard != nil && candidate.Shard != *o.NodeShard {
			continue
		}
		if found != nil {
			return nil, node, fmt.Errorf("shards %d and %d both have a cache node named %q: select one with --shard", node.Shard, candidate.Shard, name)
		}
		found, node = placement, candidate
	}
	if found == nil {
		return nil, node, cmp.Or(fetchError, newUnknownNodeError(name))
	}
	return found, node, nil
}

// fetchKeyPlacement returns the map of the shard that holds key. It must list the named node, if there is one.
func (o *Operator) fetchKeyPlacement(ctx context.Context, key, nodeName string) (*status.Placement, error) {
	shardIndex := o.countShards().LocateKey([]byte(key))
	placement, err := o.fetchPlacement(ctx, shardIndex)
	if err != nil || nodeName == "" || o.countShards() == 1 {
		return placement, err
	}
	if _, err := findNode(placement, nodeName); err != nil {
		return nil, fmt.Errorf("%q belongs to shard %d, which has no cache node named %q; lodestar status --nodes lists them", key, shardIndex, nodeName)
	}
	return placement, nil
}
