package routing

import (
	"iter"
	"time"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/placement"
)

// distanceMargin is the difference in round trip below which two routes are equally near.
const distanceMargin = 25 * time.Millisecond

// Route describes one region's owner of a key as a target for failover. The zero value is no target.
type Route struct {
	IsUsable bool
	// IsWarming is true if the owner is still copying the key's partition.
	IsWarming bool
	// IsBusy is true if the owner has no spare capacity, or keeps stalling.
	IsBusy    bool
	RoundTrip time.Duration
}

// isBetterThan prefers a warm owner, then one with spare capacity, then a nearer one.
func (r Route) isBetterThan(other Route) bool {
	switch {
	case !r.IsUsable || !other.IsUsable:
		return r.IsUsable
	case r.IsWarming != other.IsWarming:
		return other.IsWarming
	case r.IsBusy != other.IsBusy:
		return other.IsBusy
	default:
		return r.RoundTrip+distanceMargin < other.RoundTrip
	}
}

// Owners finds the owners of a partition from one region. T is the caller's state for a node.
// The zero value has no owners.
type Owners[T any] struct {
	partitionCount keyspace.PartitionCount
	nodes          []*T
	localRegion    *placement.Region
	remoteRegions  []*placement.Region
}

// NewOwners returns the owners in placementMap. nodes is parallel to placementMap.Nodes, and nil for the caller itself.
func NewOwners[T any](placementMap *placement.Map, ownRegion string, nodes []*T) Owners[T] {
	owners := Owners[T]{partitionCount: placementMap.PartitionCount, nodes: nodes}
	for index := range placementMap.Regions {
		if region := &placementMap.Regions[index]; region.Name == ownRegion {
			owners.localRegion = region
		} else {
			owners.remoteRegions = append(owners.remoteRegions, region)
		}
	}
	return owners
}

// GetPartition returns the partition of slot.
func (o *Owners[T]) GetPartition(slot keyspace.Slot) keyspace.Partition {
	return o.partitionCount.GetPartition(slot)
}

// GetInRegion returns the owner in a region of the map, or nil.
func (o *Owners[T]) GetInRegion(region *placement.Region, partition keyspace.Partition) *T {
	if region == nil || region.Owners[partition] == placement.NoNode {
		return nil
	}
	return o.nodes[region.Owners[partition]]
}

// GetLocal returns the owner in the caller's region, or nil.
func (o *Owners[T]) GetLocal(partition keyspace.Partition) *T {
	return o.GetInRegion(o.localRegion, partition)
}

// ListAll yields the owner in each region that has one, the local one first.
func (o *Owners[T]) ListAll(partition keyspace.Partition) iter.Seq[*T] {
	return func(yield func(*T) bool) {
		if owner := o.GetLocal(partition); owner != nil && !yield(owner) {
			return
		}
		for _, region := range o.remoteRegions {
			if owner := o.GetInRegion(region, partition); owner != nil && !yield(owner) {
				return
			}
		}
	}
}

// SelectRemote returns the owner in another region that has the best Route, or nil.
// spread, which is not negative, selects among equal ones.
func (o *Owners[T]) SelectRemote(partition keyspace.Partition, spread int, describe func(*T) Route) (best *T) {
	var bestRoute Route
	for offset := range o.remoteRegions {
		owner := o.GetInRegion(o.remoteRegions[(spread+offset)%len(o.remoteRegions)], partition)
		if owner == nil {
			continue
		}
		if route := describe(owner); route.isBetterThan(bestRoute) {
			best, bestRoute = owner, route
		}
	}
	return best
}

// SelectNearest returns the local owner if it is usable, and otherwise fails over as SelectRemote does.
func (o *Owners[T]) SelectNearest(partition keyspace.Partition, spread int, describe func(*T) Route) *T {
	if owner := o.GetLocal(partition); owner != nil && describe(owner).IsUsable {
		return owner
	}
	return o.SelectRemote(partition, spread, describe)
}
