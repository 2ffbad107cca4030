package placement

import (
	"slices"
	"testing"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
)

func TestListFirstPartitionsPredictsTheController(t *testing.T) {
	names := []string{"n9", "n10", "n2"}
	controller := NewController(ControllerOptions{PartitionCount: 64, InitialNodes: len(names)}, nil, 0)
	for _, name := range names {
		controller.HandleHeartbeat(0, &wire.Heartbeat{Member: wire.Member{Name: name, Region: "r1"}})
	}
	first := controller.Tick(clock.Instant(time.Millisecond))
	for _, name := range names {
		var expected []keyspace.Partition
		for partition, owner := range first.FindRegion("r1").Owners {
			if owner == first.FindNode(name) {
				expected = append(expected, keyspace.Partition(partition))
			}
		}
		if listed, err := ListFirstPartitions("r1", names, name, 64, 0); err != nil || len(listed) == 0 || !slices.Equal(listed, expected) {
			t.Errorf("partitions of %s = %v, %v, expected %v", name, listed, err, expected)
		}
	}
	if _, err := ListFirstPartitions("r1", names, "n3", 64, 0); err == nil {
		t.Error("ListFirstPartitions accepted a node that is not listed")
	}
}
