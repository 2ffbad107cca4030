package cache

import (
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/service"
)

// GetWarmingPartitions implements service.Node.
func (n *Node) GetWarmingPartitions() service.PartitionSet {
	if warming := n.reads.warming.Load(); warming != nil {
		return *warming
	}
	return ""
}

// publishWarmingPartitions runs on each tick, and keeps the tick running until
// it has published the empty set.
func (n *Node) publishWarmingPartitions() {
	var partitions []keyspace.Partition
	for _, t := range n.recipient.transfers {
		if t.partition.transfer == t {
			partitions = append(partitions, t.partition.id)
		}
	}
	if len(partitions) == 0 {
		n.reads.warming.Store(nil)
		return
	}
	n.reads.warming.Store(new(service.NewPartitionSet(partitions...)))
	n.scheduleTick()
}
