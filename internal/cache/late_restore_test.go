package cache

import (
	"testing"
	"time"

	"example.com/lodestar/internal/format/snapshot"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/placement"
)

func TestNodeLoadsExportOfPartitionGainedAfterStart(t *testing.T) {
	f := startFleet(t, 1)
	f.writeUnseen(priceKey)
	node := f.startNode("r0-1", f.exportPrice(f.backend.getHead()))
	f.run(12 * time.Second) // Two rounds of snapshots.
	f.write(catalogKey)
	f.assign(1, placement.NoNode)
	f.run(time.Second)
	node.get(priceKey).expectFresh(1, frontend.SourceLocal)
	node.get(catalogKey).expectFresh(1, frontend.SourceLocal)
}

func TestExportOfPartitionGainedAfterStartIsReplayed(t *testing.T) {
	f := startFleet(t, 1)
	f.writeUnseen(priceKey)
	node := f.startNode("r0-1", f.exportPrice(f.backend.getHead()))
	f.run(time.Second)
	f.writeUnseen(priceKey)
	node.get(priceKey).expectValue(2, false)
	f.assign(1, placement.NoNode)
	for range 50 {
		node.get(priceKey).expectNotReplaced()
		f.run(2 * time.Millisecond)
	}
}

func TestServingNodeReplaysLongQueueOnlyWithoutLiveOwner(t *testing.T) {
	for name, test := range map[string]struct {
		queueCount       int
		isOtherOwnerLive bool
		expectedSource   frontend.Source
	}{
		"short replay":  {1, true, frontend.SourceLocal},
		"long replay":   {maxServingReplayCount + 1, true, frontend.SourceOrigin},
		"no live owner": {maxServingReplayCount + 1, false, frontend.SourceLocal},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFleet(t, 2)
			f.writeUnseen(priceKey)
			f.assignToFirstNode(pricePartition)
			node := f.startNode("r0-0", f.exportPrice(f.backend.getHead()))
			for range test.queueCount {
				f.writeUnseen(catalogKey)
			}
			f.run(time.Second)
			f.assignToFirstNode()
			f.backend.placement.Nodes[f.backend.placement.FindNode("r1-0")].IsAlive = test.isOtherOwnerLive
			node.process.GetWorkDuration = func() time.Duration { return 100 * time.Millisecond }
			for range 20 {
				if f.run(50 * time.Millisecond); !node.IsReady() {
					t.Fatalf("the node is not ready, expected it to keep serving: %v", node.CheckReady())
				}
			}
			f.waitUntil(3*time.Second, "the node is warm", node.isWarm)
			node.get(priceKey).expectFresh(1, test.expectedSource)
		})
	}
}

func TestUnusedExportIsRemovedAfterLogRetention(t *testing.T) {
	f := startFleet(t, 1)
	f.writeUnseen(priceKey)
	disk := f.exportPrice(keyspace.Offset{LogID: f.backend.logID})
	f.startNode("r0-1", disk)
	f.run(30 * time.Second)
	partitions, err := snapshot.ListPartitions(disk, snapshot.GetDirectory(disk, testDataDirectory))
	if err != nil || len(partitions) > 0 {
		t.Fatalf("partitions with files = %v and error = %v, expected none", partitions, err)
	}
}
