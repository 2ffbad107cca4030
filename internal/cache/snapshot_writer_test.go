package cache

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/prometheus/client_golang/prometheus/testutil"

	"example.com/lodestar/internal/cache/persist"
	"example.com/lodestar/internal/format/snapshot"
	"example.com/lodestar/internal/keyspace"
)

func TestSnapshotRoundSkipsUnfollowedPartitionsWithoutFiles(t *testing.T) {
	f := startFleet(t, 1)
	removalCount := 0
	node := f.startNode("r0-1", errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpRemove {
			removalCount++
		}
		return nil
	})))
	f.waitUntil(2*time.Minute, "a snapshot round", func() bool { return testutil.ToFloat64(node.metrics.snapshotRounds) > 0 })
	if removalCount != 0 {
		t.Fatalf("a node without partitions or files attempted %d removals, expected 0", removalCount)
	}
}

func TestFirstSnapshotFollowsTheTransferAtALowerRate(t *testing.T) {
	const itemCount, valueBytes = 2000, 4000
	f := startFleetWithWorkers(t, 2, 1) // The rate is per worker.
	for item := range itemCount {
		f.backend.commit(makeKey(item), makeIncompressibleValue(item, valueBytes))
	}
	f.run(time.Second)
	f.nodes["r1-0"].setTransferRate(512 << 10) // several snapshot intervals
	node := f.startNode("r0-0", vfs.NewMem())
	for !node.isWarm() {
		hasFiles, err := snapshot.ListPartitions(node.disk, snapshot.GetDirectory(node.disk, testDataDirectory))
		if err != nil {
			t.Fatal(err)
		}
		for partition := range keyspace.Partition(testPartitionCount) {
			if hasFiles[partition] && !node.partitions.byID[partition].IsWarm {
				t.Fatalf("partition %d has a file during its transfer, expected none", partition)
			}
		}
		f.expectCounter(node.metrics.snapshotRounds, 0)
		f.run(100 * time.Millisecond)
	}
	f.run(itemCount * valueBytes * time.Second / persist.FirstSnapshotRate / 2)
	f.expectCounter(node.metrics.snapshotRounds, 0)
	f.run(itemCount * valueBytes * time.Second / persist.FirstSnapshotRate)
	if testutil.ToFloat64(node.metrics.snapshotRounds) == 0 {
		t.Fatal("no snapshot is complete, expected one")
	}
}
