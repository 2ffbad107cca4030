package cache

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/nearcache"
)

func TestHotCopyTakesOnALaterVersion(t *testing.T) {
	for name, learnVersion := range map[string]func(*testFleet, *testNode) *call{
		"strict read": func(f *testFleet, node *testNode) *call {
			f.write(priceKey)
			return node.getPriceStrictly()
		},
		"write": func(_ *testFleet, node *testNode) *call { return node.setPrice() },
	} {
		t.Run(name, func(t *testing.T) {
			f := startFleet(t, 1)
			node := f.nodes["r0-1"]
			f.write(priceKey)
			node.startHotReads().expectValue(1, false)
			// The copy answers these reads, so the key's read count decays to 0.
			for range 50 {
				f.run(100 * time.Millisecond)
				node.get(priceKey).expectFresh(1, frontend.SourceLocal)
			}
			learnVersion(f, node).expectStatus(frontend.StatusOK)
			node.get(priceKey).expectFresh(2, frontend.SourceLocal)
		})
	}
}

func TestWarmingPartitionsAreReportedUntilWarm(t *testing.T) {
	f := startFleet(t, 2)
	f.write(priceKey)
	node := f.startNode("r0-0", vfs.NewMem())
	all := frontend.NewPartitionSet([]keyspace.Partition{0, 1, 2, 3}...)
	f.waitUntil(time.Second, "every partition is warming", func() bool { return node.GetWarmingPartitions() == all })
	f.waitUntil(2*time.Second, "the node is warm", node.isWarm)
	f.run(2 * tickInterval)
	for name, other := range f.nodes {
		if warming := other.GetWarmingPartitions(); warming != "" {
			t.Errorf("warming partitions of %s = %q, expected none", name, warming)
		}
	}
}

func TestHotCopyIsRefreshedAfterRequestKeyIsRecycled(t *testing.T) {
	f := startFleet(t, 1)
	f.write(priceKey)
	node, key := f.nodes["r0-1"], []byte(priceKey)
	node.startHotReads().expectValue(1, false)
	f.run(nearcache.RefreshAge)
	node.Submit(&frontend.Request{Key: key, ReceivedAt: node.process.Now(), Done: func(frontend.Result) { clear(key) }})
	if node.fills.Find(pricePartition, []byte(priceKey)) == nil {
		t.Fatalf("no fill of %q after a read of its expiring copy, expected a refresh", priceKey)
	}
}
