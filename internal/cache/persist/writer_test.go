package persist

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"

	"example.com/lodestar/internal/cache/store"
	"example.com/lodestar/internal/cache/workerpool"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/network/rpc/rpctest"
)

const testPartitionCount = 4

// warmHost has only warm, visible partitions.
type warmHost struct{}

func (warmHost) GetPartition(keyspace.Partition) Partition {
	return Partition{IsFollowed: true, IsVisible: true, IsWarm: true, CompleteThrough: keyspace.Offset{LogID: 1}}
}
func (warmHost) CountFollowedPartitions() int           { return testPartitionCount }
func (warmHost) EncodeFilter(keyspace.Partition) []byte { return nil }
func (warmHost) GetLogRetention() time.Duration         { return 20 * time.Second }

func TestSlowFirstSnapshotsLetEarlierPartitionsAppendChanges(t *testing.T) {
	entries, err := store.New(store.Options{MemoryLimit: 16 << 20, PartitionCount: testPartitionCount})
	if err != nil {
		t.Fatal(err)
	}
	defer entries.Close()
	world, rounds := rpctest.NewWorld(1), prometheus.NewCounter(prometheus.CounterOpts{})
	process := world.Start(rpc.Address{})
	w := NewWriter(process, warmHost{}, Options{FS: vfs.NewMem(), Directory: "data", Store: entries, Workers: workerpool.New(process, 1, testPartitionCount), PartitionCount: testPartitionCount, MaxChangeBytes: 1 << 20, Rounds: rounds})
	waitUntil := func(description string, condition func() bool) {
		t.Helper()
		if !world.RunUntil(time.Second, condition) {
			t.Fatalf("not within 1s: %s", description)
		}
	}
	for id := range keyspace.Partition(testPartitionCount) {
		w.RecordTransfer(id)
	}
	w.RequestRound()
	first, last := &w.partitions[0], &w.partitions[testPartitionCount-1]
	waitUntil("the first partition's snapshot", func() bool { return first.isWritingFiles })
	process.Pause() // The write outlasts the snapshot interval.
	world.Run(w.GetRoundInterval() + time.Millisecond)
	process.Resume()
	waitUntil("the end of the write", func() bool { return w.firstSnapshotTime > 0 })
	waitUntil("the next round", func() bool { return w.firstSnapshotTime == 0 })
	if !last.changes.isTransferred || testutil.ToFloat64(rounds) != 0 {
		t.Fatal("the first round wrote the last partition or was counted, expected it to leave that to the next")
	}
	waitUntil("the last partition's snapshot", func() bool { return last.changes.isRecording })
}
