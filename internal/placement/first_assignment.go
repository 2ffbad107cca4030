package placement

import (
	"fmt"
	"slices"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
)

// ListFirstPartitions returns the partitions that nodeName owns in the first
// assignment of region, if exactly nodeNames have joined shard by then.
func ListFirstPartitions(region string, nodeNames []string, nodeName string, count keyspace.PartitionCount, shard keyspace.Shard) ([]keyspace.Partition, error) {
	if !slices.Contains(nodeNames, nodeName) {
		return nil, fmt.Errorf("node is %q, expected one of the %d nodes of region %s", nodeName, len(nodeNames), region)
	}
	state := &regionState{name: region}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(nodeNames))) {
		state.addMember(&member{Node: Node{Member: wire.Member{Name: name}, IsAlive: true}}, 0)
	}
	state.assignPartitions(count, shard)
	var partitions []keyspace.Partition
	for partition, owner := range state.owners {
		if owner != nil && owner.Name == nodeName {
			partitions = append(partitions, keyspace.Partition(partition))
		}
	}
	return partitions, nil
}
