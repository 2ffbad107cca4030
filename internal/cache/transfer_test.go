package cache

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus/testutil"

	"example.com/lodestar/internal/cache/store"
	"example.com/lodestar/internal/cache/transfer"
	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/format/existence"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
)

// Each chunk costs the donor's rate for longer than the interval between its stalls.
func TestTransferFinishesAlthoughItsDonorKeepsStalling(t *testing.T) {
	for _, stall := range []time.Duration{200 * time.Millisecond, 800 * time.Millisecond} {
		t.Run(stall.String(), func(t *testing.T) {
			f := startFleet(t, 2)
			for item := range 40 {
				f.backend.commit(makeKey(item), makeIncompressibleValue(item, 2000))
			}
			f.run(time.Second)
			donor := f.nodes["r1-0"]
			donor.setTransferRate(config.MinTransferRate)
			node := f.startNode("r0-0", vfs.NewMem())
			for step := 0; !node.isWarm(); step++ {
				if step == 300 {
					t.Fatalf("the node has %d of 40 entries, and the donor has queued %d requests", node.store.GetStats().EntryCount, donor.donor.CountRequests())
				}
				f.run(700 * time.Millisecond)
				donor.process.Pause()
				f.run(stall)
				donor.process.Resume()
			}
		})
	}
}

func TestLargeFilterArrivesAfterTheFirstChunk(t *testing.T) {
	f := startFleet(t, 2)
	filter, _ := existence.New(500_000).AppendBinary(nil) // never fails
	disk := vfs.NewMem()
	f.saveSnapshot(disk, pricePartition, f.backend.getHead(), filter, nil)
	f.waitUntil(time.Second, "the donor", f.startNode("r1-0", disk).isWarm)
	var chunkCount, chunksBeforeFilter int
	f.world.OnDeliver = func(_, to rpc.Address, _ []byte, message wire.Message) {
		if chunk, isChunk := message.(*wire.TransferChunk); isChunk && to.HostPort == "r0-0" && chunk.FilterBytes > 0 {
			if len(chunk.Filter) > 0 {
				chunksBeforeFilter = chunkCount
			}
			chunkCount++
		}
	}
	node := f.startNode("r0-0", vfs.NewMem())
	f.waitUntil(2*time.Second, "warm", node.isWarm)
	if chunksBeforeFilter == 0 {
		t.Fatalf("the filter was in the first of %d chunks or in none, expected it in a later one", chunkCount)
	}
	f.run(300 * time.Millisecond)
	node.get(priceKey).expectAbsent(0)
	f.expectOriginReads(0)
}

func TestTransferKeepsTheUsageOfEveryReadEntry(t *testing.T) {
	const readCount = catalogSize / 2 // far more than the hot pass takes
	f := startFleetWithCatalog(t, 2)
	for item := range readCount {
		f.nodes["r1-0"].get(makeKey(item))
	}
	node := f.startNode("r0-0", vfs.NewMem())
	f.waitUntil(2*time.Second, "warm", node.isWarm)
	if count := countReadEntries(node.store); count != readCount {
		t.Fatalf("%d entries are marked as read, expected %d", count, readCount)
	}
}

func countReadEntries(entries *store.Store) (count int) {
	var read, unread []byte
	for partition := range keyspace.Partition(testPartitionCount) {
		for cursor, isLast := keyspace.Hash(0), false; !isLast; {
			cursor, isLast = entries.ScanByUsage(partition, cursor, false, transfer.MaxChunkBytes, &read, &unread)
		}
	}
	for ; len(read) > 0; count++ {
		read, _ = wire.ParseEntry(read, new(keyspace.Entry)) // an error shows in the count
	}
	return count
}

func TestChunksAreCompressedOnlyForARecipientThatKnowsHow(t *testing.T) {
	const itemCount, valueBytes = 200, 2000
	for _, isVersion1 := range []bool{false, true} {
		f := startFleet(t, 2)
		for item := range itemCount {
			f.backend.commit(makeKey(item), make([]byte, valueBytes))
		}
		f.run(time.Second)
		f.nodes["r1-0"].process.IsVersion1 = isVersion1
		node := f.startNode("r0-0", vfs.NewMem())
		f.waitUntil(2*time.Second, "warm", node.isWarm)
		liveBytes, receivedBytes := node.store.GetStats().LiveBytes, testutil.ToFloat64(node.metrics.transferReceivedBytes)
		if liveBytes != f.nodes["r1-0"].store.GetStats().LiveBytes || (receivedBytes > itemCount*valueBytes/2) != isVersion1 {
			t.Errorf("isVersion1 = %t: %.0f bytes on the wire gave %d bytes of entries", isVersion1, receivedBytes, liveBytes)
		}
	}
}

// makeIncompressibleValue returns a value that costs a transfer its whole size.
func makeIncompressibleValue(item, size int) []byte {
	value := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(item), byte(item >> 8)}).Read(value) // never fails
	return value
}
