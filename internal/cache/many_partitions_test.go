package cache

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/cache/store"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/placement"
	"example.com/lodestar/internal/verify/testsize"
)

const manyPartitionCount = 4096

// startFleetWithManyPartitions returns warm nodes 60 ms apart: r1-0 owns every partition, and r0-0 and r0-1 every second one.
func startFleetWithManyPartitions(t *testing.T, entryCount int) *testFleet {
	testsize.SkipIfShort(t)
	t.Parallel()
	layout := &placement.Map{Epoch: 1, PartitionCount: manyPartitionCount}
	for _, name := range []string{"r0-0", "r0-1", "r1-0"} {
		layout.Nodes = append(layout.Nodes, placement.Node{Member: wire.Member{Name: name, Region: name[:2], RPCAddr: name}, IsAlive: true})
	}
	for index, owners := range [][]placement.NodeIndex{{0, 1}, {2, 2}} {
		layout.Regions = append(layout.Regions, placement.Region{
			Name: fmt.Sprintf("r%d", index), Owners: slices.Repeat(owners, manyPartitionCount/2), Successors: slices.Repeat([]placement.NodeIndex{placement.NoNode}, manyPartitionCount),
		})
	}
	f := startFleetWithLayout(t, layout, 2, 256<<20)
	for _, node := range layout.Nodes {
		f.waitUntil(time.Minute, "a warm fleet", func() bool { return f.nodes[node.Name].warmer.recipient.CountTransfers() == 0 })
	}
	entry := keyspace.Entry{Value: make([]byte, 100), Version: 1, Kind: keyspace.KindValue}
	for item := range entryCount {
		entry.Key = fmt.Appendf(entry.Key[:0], "catalog:{%d}", item)
		partition := layout.PartitionCount.LocateKey(entry.Key)
		f.nodes[layout.Nodes[partition%2].Name].partitions.store.Put(partition, keyspace.HashKey(entry.Key), &entry, store.PutSpeculative)
	}
	return f
}

// Each partition needs three round trips, so the number of requests in flight decides.
func TestNodeWithThousandsOfPartitionsWarms(t *testing.T) {
	const entryCount = 40_000
	f := startFleetWithManyPartitions(t, entryCount)
	node := f.startNode("r1-0", vfs.NewMem())
	f.waitUntil(time.Second, "ready", node.IsReady)
	f.waitUntil(6*time.Second, "the transfers", func() bool { return node.warmer.recipient.CountTransfers() == 0 })
	if count := node.partitions.store.GetStats().EntryCount; count != entryCount {
		t.Errorf("the node has %d entries, expected %d", count, entryCount)
	}
}

func TestDeadDonorOfThousandsOfPartitionsDelaysNoOthers(t *testing.T) {
	f := startFleetWithManyPartitions(t, 0)
	f.nodes["r0-0"].process.Kill()
	node := f.startNode("r1-0", vfs.NewMem())
	f.waitUntil(time.Second, "ready", node.IsReady)
	f.waitUntil(4*time.Second, "the transfers of the other donor", func() bool { return node.warmer.recipient.CountTransfers() == manyPartitionCount/2 })
}

// A chunk has at least one entry, whatever its request allows.
func TestLargeValuesOfManyPartitionsStayWithinTheWindow(t *testing.T) {
	// The two donors may hold 4 MiB together, and the recipient knows only the mean size of their chunks.
	const entryCount, valueBytes, maxQueuedCount = 2000, 100_000, 65
	f := startFleetWithManyPartitions(t, 0)
	for item := range entryCount {
		entry := keyspace.Entry{Key: fmt.Appendf(nil, "catalog:{%d}", item), Value: makeIncompressibleValue(item, valueBytes), Version: 1, Kind: keyspace.KindValue}
		partition := f.backend.placement.PartitionCount.LocateKey(entry.Key)
		f.nodes[fmt.Sprintf("r0-%d", partition%2)].partitions.store.Put(partition, keyspace.HashKey(entry.Key), &entry, store.PutSpeculative)
	}
	for _, name := range []string{"r0-0", "r0-1"} {
		// A real donor does not count the bytes in the kernel's and the network's buffers.
		f.nodes[name].warmer.donor.CanSendChunk = func(rpc.Conn) bool { return true }
	}
	// The chunks share a link of 10 values a second.
	var idleAt time.Duration
	sentCount, queuedCount := 0, 0
	f.world.GetSendDelay = func(_ rpc.Address, byteCount int) time.Duration {
		if byteCount < valueBytes {
			return 0
		}
		const valueDuration = 100 * time.Millisecond
		idleAt = max(idleAt, f.world.GetElapsed()) + valueDuration
		sentCount, queuedCount = sentCount+1, max(queuedCount, int((idleAt-f.world.GetElapsed())/valueDuration))
		return idleAt - f.world.GetElapsed()
	}
	f.startNode("r1-0", vfs.NewMem())
	f.waitUntil(time.Minute, "100 values", func() bool { return sentCount >= 100 })
	if queuedCount > maxQueuedCount {
		t.Errorf("%d values were queued on the link, expected at most %d", queuedCount, maxQueuedCount)
	}
}
