package simulated

import (
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/format/snapshot"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin/host"
	"example.com/lodestar/internal/origin/rowstore"
)

const twoShards = keyspace.ShardCount(2)

// startSecondShard starts the origin that has item 1 and lacks item 2.
func startSecondShard(t *testing.T, fleetBudget int) *harness {
	h := newHarness(t, 1)
	h.fs, h.options.Shard, h.options.Budget = vfs.NewCrashableMem(), twoShards.GetShard(1), fleetBudget
	h.log.head.LogID = testLogID.WithShard(h.options.Shard)
	requireNoError(t, Create(h.fs, testDirectory, testDataset))
	_, err := rowstore.BindLog(h.fs, testDirectory, h.log.head.LogID)
	requireNoError(t, err)
	h.startOrigin()
	h.waitUntilReady()
	return h
}

func TestKeyOfAnotherShardIsRefused(t *testing.T) {
	h := startSecondShard(t, 1200)
	c := h.startClient().joinShares(0, 1)
	if written, read := c.writeKey("price:{1}", []byte("new")), c.readKey("price:{1}"); read.Version != written.Version {
		t.Errorf("read of the shard's own key = %+v, expected version %d", read, written.Version)
	}
	c.waitForWrite(c.sendWrite("price:{2}", []byte("new")), wire.WriteRefused)
	if reply := c.readKey("price:{2}"); reply.Kind != 0 || !strings.Contains(reply.Reason, "shard 1 of 2") {
		t.Errorf("read of another shard's key = %+v, expected a refusal that names the shard", reply)
	}
}

func TestDataOfAnotherShardIsRefused(t *testing.T) {
	h := startSecondShard(t, 1200)
	h.stopOrigin()
	for _, other := range []keyspace.Shard{0, twoShards.GetShard(0), keyspace.ShardCount(4).GetShard(1)} {
		h.options.Shard = other
		_, startError := Start(h.world.Start(originAddress), h.options)
		_, bindError := rowstore.BindLog(h.fs, testDirectory, testLogID.WithShard(other))
		exportError := Export(t.Context(), h.fs, testDirectory, host.ExportOptions{OutputDirectory: "/export", PartitionCount: 4, Shard: other})
		for _, err := range []error{startError, bindError, exportError} {
			if err == nil || !strings.Contains(err.Error(), "belongs to shard 1 of 2, expected "+other.String()) {
				t.Fatalf("as %v, error = %v, expected one that names both shards", other, err)
			}
		}
	}
}

// A file of another shard's partition would hold base values that its own origin has replaced.
func TestExportHoldsOnlyTheShardsPartitions(t *testing.T) {
	h := startSecondShard(t, 1200)
	h.stopOrigin()
	options := host.ExportOptions{OutputDirectory: "/export", PartitionCount: 4, Shard: h.options.Shard, Only: []keyspace.Partition{1}}
	if err := Export(t.Context(), h.fs, testDirectory, options); err == nil {
		t.Fatal("the export of another shard's partition succeeded")
	}
	options.Only = nil
	requireNoError(t, Export(t.Context(), h.fs, testDirectory, options))
	if partitions, err := snapshot.ListPartitions(h.fs, "/export"); len(partitions) != 2 || !partitions[2] || !partitions[3] {
		t.Errorf("exported partitions = %v, %v, expected 2 and 3", partitions, err)
	}
}

func TestOriginTakesItsPartOfEachBudget(t *testing.T) {
	h := startSecondShard(t, 601)
	expectBudget := func(expected int) {
		t.Helper()
		h.world.Run(2 * time.Second)
		if budget := h.origin.Audit.GetReport(0).Budget; budget != expected {
			t.Fatalf("budget in force = %d, expected %d", budget, expected)
		}
	}
	expectBudget(300)
	h.process.Do(func() { h.origin.SetBudget(9000, func(err error) { requireNoError(t, err) }) })
	expectBudget(4500)
	// The other shard's part changes, which ends its override. This one's must end too.
	h.stopOrigin()
	h.options.Budget = 600
	h.startOrigin()
	expectBudget(300)
}
