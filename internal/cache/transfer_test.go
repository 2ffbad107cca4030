package cache

import (
	"maps"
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
					t.Fatalf("the node has %d of 40 entries, and the donor has queued %d requests", node.partitions.store.GetStats().EntryCount, donor.warmer.donor.CountRequests())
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

// startFleetWithReads returns a fleet whose node r1-0 has served far more keys than the hot passes take, some of them often.
func startFleetWithReads(t *testing.T) *testFleet {
	f := startFleetWithCatalog(t, 2)
	for item := range catalogSize / 2 {
		for range 1 + 1000/(1+item*item) {
			f.nodes["r1-0"].get(makeKey(item))
		}
	}
	return f
}

func TestTransferAndSnapshotKeepEveryFrequency(t *testing.T) {
	f := startFleetWithReads(t)
	expected := listFrequencies(f.nodes["r1-0"].partitions.store)
	if len(expected) != catalogSize/2 || expected[makeKey(0)] < 8 {
		t.Fatalf("the donor has %d read entries and key 0 at frequency %d, expected %d and at least 8", len(expected), expected[makeKey(0)], catalogSize/2)
	}
	disk := vfs.NewMem()
	for _, source := range []string{"transfer", "snapshot"} {
		node := f.startNode("r0-0", disk)
		f.waitUntil(2*time.Second, "warm", node.isWarm)
		if frequencies := listFrequencies(node.partitions.store); !maps.Equal(frequencies, expected) {
			t.Fatalf("after the %s, the frequencies are %v, expected %v", source, frequencies, expected)
		}
		if receivedBytes := testutil.ToFloat64(node.metrics.transferReceivedBytes); (receivedBytes > 0) != (source == "transfer") {
			t.Fatalf("the node has received %.0f bytes, expected it to warm from the %s", receivedBytes, source)
		}
		f.run(5 * time.Second)
	}
}

// listFrequencies returns the frequency of each key that has one.
func listFrequencies(entries *store.Store) map[string]wire.Frequency {
	var data []byte
	for partition := range keyspace.Partition(testPartitionCount) {
		for cursor, isLast := keyspace.Hash(0), false; !isLast; {
			data, cursor, isLast = entries.Scan(partition, cursor, wire.TierAll, transfer.MaxChunkBytes, data)
		}
	}
	frequencies := map[string]wire.Frequency{}
	for len(data) > 0 {
		var entry keyspace.Entry
		var frequency wire.Frequency
		data, frequency, _ = wire.ParseRankedEntry(data, &entry) // an error shows in the result
		if frequency > 0 {
			frequencies[string(entry.Key)] = frequency
		}
	}
	return frequencies
}

func TestChunksAreCompressed(t *testing.T) {
	const itemCount, valueBytes = 200, 2000
	f := startFleet(t, 2)
	for item := range itemCount {
		f.backend.commit(makeKey(item), make([]byte, valueBytes))
	}
	f.run(time.Second)
	node := f.startNode("r0-0", vfs.NewMem())
	f.waitUntil(2*time.Second, "warm", node.isWarm)
	liveBytes, receivedBytes := node.partitions.store.GetStats().LiveBytes, testutil.ToFloat64(node.metrics.transferReceivedBytes)
	if liveBytes != f.nodes["r1-0"].partitions.store.GetStats().LiveBytes || receivedBytes > itemCount*valueBytes/2 {
		t.Errorf("%.0f bytes on the wire gave %d bytes of entries", receivedBytes, liveBytes)
	}
}

// makeIncompressibleValue returns a value that costs a transfer its whole size.
func makeIncompressibleValue(item, size int) []byte {
	value := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(item), byte(item >> 8)}).Read(value) // never fails
	return value
}

// startNodeThatDecodesSlowly returns r0-0 while it decodes the chunk that holds priceKey.
func startNodeThatDecodesSlowly(t *testing.T) (*testFleet, *testNode) {
	f := startFleet(t, 2)
	f.write(priceKey)
	node, hasArrived := f.startNode("r0-0", vfs.NewMem()), false
	editMessages(f, func(chunk *wire.TransferChunk) {
		if len(chunk.Entries) > 0 {
			hasArrived, node.process.GetWorkDuration = true, func() time.Duration { return 500 * time.Millisecond }
		}
	})
	f.waitUntil(time.Second, "the chunk", func() bool { return hasArrived })
	return f, node
}

func TestChunkIsFencedWhileItIsDecoded(t *testing.T) {
	f, node := startNodeThatDecodesSlowly(t)
	f.writeUnseen(priceKey)
	f.waitUntil(2*time.Second, "warm", node.isWarm)
	node.get(priceKey).expectValue(f.backend.rows[priceKey].Version, false)
}

// The fences of an abandoned request no longer see records.
func TestChunkIsDiscardedIfItsRequestEndsWhileItIsDecoded(t *testing.T) {
	f, node := startNodeThatDecodesSlowly(t)
	node.process.Do(func() { node.warmer.recipient.StopTransfer(pricePartition) })
	f.writeUnseen(priceKey)
	f.run(time.Second)
	node.get(priceKey).expectValue(f.backend.rows[priceKey].Version, false)
}

// Dozens of recipients wait at a donor that has no capacity to spare, and its rate does not limit their pings.
func TestRecipientRarelyPingsADonorThatKeepsItWaiting(t *testing.T) {
	const duration, maxPingCount = 4 * time.Second, 25
	f := startFleet(t, 3)
	for item := range 200 {
		f.backend.commit(makeKey(item), makeIncompressibleValue(item, 2000))
	}
	f.run(time.Second)
	for _, donor := range []string{"r1-0", "r2-0"} {
		f.nodes[donor].setTransferRate(config.MinTransferRate)
	}
	node := f.startNode("r0-0", vfs.NewMem())
	f.run(3 * time.Second)
	pingCount := 0
	f.world.OnDeliver = func(from, to rpc.Address, _ []byte, message wire.Message) {
		if _, isPing := message.(*wire.Ping); isPing && from.HostPort == "r0-0" && to.HostPort == "r1-0" {
			pingCount++
		}
	}
	f.run(duration)
	if node.warmer.recipient.CountRequests() == 0 || pingCount == 0 || pingCount > maxPingCount {
		t.Fatalf("%d pings in %v with %d requests waiting, expected 1 to %d", pingCount, duration, node.warmer.recipient.CountRequests(), maxPingCount)
	}
}
