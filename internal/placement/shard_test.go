package placement

import (
	"slices"
	"testing"
	"time"

	"example.com/lodestar/internal/keyspace"
)

func TestOnlyTheShardsPartitionsAreAssigned(t *testing.T) {
	f := newTestFleet(t, 256, 2)
	f.options.Shard = keyspace.ShardCount(4).GetShard(2)
	expected := f.options.Shard.GetPartitions(256).List()
	for range 2 {
		f.changeLeader()
		f.addNodes("r0", 2)
		f.run(10 * time.Second)
		var assigned []keyspace.Partition
		for _, node := range f.nodes {
			owned := f.listOwned(node)
			if assigned = append(assigned, owned...); len(owned) != len(expected)/len(f.nodes) {
				t.Errorf("%s owns %d partitions, expected %d", node.Name, len(owned), len(expected)/len(f.nodes))
			}
		}
		if slices.Sort(assigned); !slices.Equal(assigned, expected) || f.current.Shard != f.options.Shard {
			t.Fatalf("the map of %v assigns %v, expected %v", f.current.Shard, assigned, expected)
		}
	}
}
