package cache

import (
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
)

// GetWarmingPartitions implements frontend.Node.
func (n *Node) GetWarmingPartitions() frontend.PartitionSet {
	if warming := n.warming.Load(); warming != nil {
		return *warming
	}
	return ""
}

// publishWarmingPartitions runs on each tick, and keeps the tick running until
// it has published the empty set. A partition that has finished stays in the set
// while chunks of others arrive, because its reads would queue behind them.
func (n *Node) publishWarmingPartitions() {
	previous, isReceiving := n.GetWarmingPartitions(), n.recipient.CountRequests() > 0
	if previous == "" && n.recipient.CountTransfers() == 0 {
		return
	}
	var partitions []keyspace.Partition
	for index := range n.partitions {
		if p := &n.partitions[index]; n.isWarming(p) || isReceiving && previous.Contains(p.ID) {
			partitions = append(partitions, p.ID)
		}
	}
	if len(partitions) == 0 {
		n.warming.Store(nil)
		return
	}
	n.warming.Store(new(frontend.NewPartitionSet(partitions...)))
	n.scheduleTick()
}
