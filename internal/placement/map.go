// Package placement decides which cache node owns each partition in each
// region. Ownership is never a safety matter: an old or wrong assignment costs
// time, never a right answer. Names are one (name_lease.go).
package placement

import (
	"slices"
	"time"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
)

// NodeIndex is an index in Map.Nodes. It is meaningful within one map only.
type NodeIndex uint16

// NoNode marks a partition without an owner or without a successor.
const NoNode NodeIndex = 1<<16 - 1

// Node is a cache node in a Map.
type Node struct {
	wire.Member
	// IsAlive is false while the node's heartbeats are overdue. The node keeps
	// its partitions until the controller's grace period ends.
	IsAlive bool
}

// Region assigns a shard's partitions within one region. Both slices are indexed by
// partition, and hold NoNode for the partitions of other shards.
type Region struct {
	Name   string
	Owners []NodeIndex
	// Successors names the node that is warming a partition to take it over.
	Successors []NodeIndex
}

// Map is the placement of one shard in all regions. It is immutable once published.
type Map struct {
	// Epoch rises with each change, from 1.
	Epoch          uint64
	PartitionCount keyspace.PartitionCount
	Shard          keyspace.Shard
	Nodes          []Node
	// Regions lists the regions that have had their first assignment.
	Regions []Region
	// FormerHolders lists the addresses that may still answer under a name that they have lost.
	FormerHolders []FormerHolder
	// ShortLeaseExpiredEpoch means that NameLease has expired for each former holder whose Epoch is at most this.
	ShortLeaseExpiredEpoch uint64
	// LongestLease bounds every name lease that the log has granted, and never falls. An earlier release leaves it 0.
	LongestLease time.Duration
	// AddedNodes names the nodes that have recently enlarged their region, for the next controller.
	AddedNodes []string
	// SilentNodes names the nodes that have not been heard from since such an addition, which may replace them.
	SilentNodes []string
}

// FindRegion returns the region with this name, or nil.
func (m *Map) FindRegion(name string) *Region {
	if index := slices.IndexFunc(m.Regions, func(region Region) bool { return region.Name == name }); index >= 0 {
		return &m.Regions[index]
	}
	return nil
}

// FindNode returns the index of the node with this name, or NoNode.
func (m *Map) FindNode(name string) NodeIndex {
	if index := slices.IndexFunc(m.Nodes, func(node Node) bool { return node.Name == name }); index >= 0 {
		return NodeIndex(index)
	}
	return NoNode
}

// Code implements wire.Coder. A decoded map has no out-of-range index.
func (m *Map) Code(c *wire.Codec) {
	wire.Int(c, &m.Epoch)
	m.codeRange(c)
	wire.Slice(c, &m.Nodes, func(c *wire.Codec, node *Node) {
		node.Code(c)
		wire.Bool(c, &node.IsAlive)
	})
	wire.Slice(c, &m.Regions, func(c *wire.Codec, region *Region) {
		wire.String(c, &region.Name)
		m.codeOwners(c, region)
		m.codeSuccessors(c, region)
		if c.IsDecoding() {
			m.checkAssignment(c, region.Owners)
			m.checkAssignment(c, region.Successors)
		}
	})
	m.codeTrailer(c)
}

// codeRange packs the shard above the partition count, so the only shard of a fleet takes no bytes.
func (m *Map) codeRange(c *wire.Codec) {
	packed := uint32(m.Shard)<<16 | uint32(m.PartitionCount)
	if wire.Int(c, &packed); !c.IsDecoding() {
		return
	}
	m.Shard, m.PartitionCount = keyspace.Shard(packed>>16), keyspace.PartitionCount(uint16(packed))
	if err := m.PartitionCount.Validate(); err != nil {
		c.Fail("%v", err)
	} else if !m.Shard.IsValid() || m.PartitionCount < m.Shard.GetCount().GetMinPartitionCount() {
		c.Fail("%v is no range of %d partitions", m.Shard, m.PartitionCount)
	}
}

// codeOwners lists only the owners of the shard's partitions.
func (m *Map) codeOwners(c *wire.Codec, region *Region) {
	partitions := m.Shard.GetPartitions(m.PartitionCount)
	laterCount := int(m.PartitionCount) - int(partitions.End)
	var owners []NodeIndex
	if !c.IsDecoding() {
		owners = region.Owners[partitions.First : len(region.Owners)-laterCount]
	}
	if wire.Slice(c, &owners, wire.Int); c.IsDecoding() {
		none := []NodeIndex{NoNode}
		region.Owners = slices.Concat(slices.Repeat(none, int(partitions.First)), owners, slices.Repeat(none, laterCount))
	}
}

// codeSuccessors lists only the partitions that have a successor, which are few.
func (m *Map) codeSuccessors(c *wire.Codec, region *Region) {
	type move struct {
		partition keyspace.Partition
		successor NodeIndex
	}
	var moves []move
	if c.IsDecoding() {
		region.Successors = slices.Repeat([]NodeIndex{NoNode}, len(region.Owners))
	}
	for partition, successor := range region.Successors {
		if successor != NoNode {
			moves = append(moves, move{keyspace.Partition(partition), successor})
		}
	}
	wire.Slice(c, &moves, func(c *wire.Codec, next *move) {
		wire.Int(c, &next.partition)
		wire.Int(c, &next.successor)
		if !c.IsDecoding() {
			return
		}
		if int(next.partition) >= len(region.Successors) {
			c.Fail("partition with a successor is %d, expected below %d", next.partition, len(region.Successors))
			return
		}
		region.Successors[next.partition] = next.successor
	})
}

func (m *Map) checkAssignment(c *wire.Codec, assignment []NodeIndex) {
	if len(assignment) != int(m.PartitionCount) {
		c.Fail("assignment has %d partitions, expected %d", len(assignment), m.PartitionCount)
	}
	for _, index := range assignment {
		if index != NoNode && int(index) >= len(m.Nodes) {
			c.Fail("node index is %d, expected below %d", index, len(m.Nodes))
		}
	}
}
