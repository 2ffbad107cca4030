package cache

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/cache/store"
	"example.com/lodestar/internal/cache/transfer"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/placement"
	"example.com/lodestar/internal/verify/testsize"
)

var (
	wideEntryCount   = flag.Int("wide-entries", 400_000, "entry count of the recipient in TestRecipientOfManyDonors")
	wideReceiveBytes = flag.Int("wide-rate", 16<<20, "bytes per second that this recipient's machine can receive")
)

const (
	widePartitionCount = 32
	wideRecipient      = "r1-0"
)

// startWideFleet returns a fleet in which wideRecipient has two other owners for each of its
// partitions, 30 and 60 ms away, as a node of the reference fleet has.
func startWideFleet(t *testing.T) *testFleet {
	t.Helper()
	layout := &placement.Map{Epoch: 1, PartitionCount: widePartitionCount}
	for regionIndex, nodeCount := range []int{widePartitionCount, 1, widePartitionCount} {
		region := placement.Region{Name: fmt.Sprintf("r%d", regionIndex), Successors: slices.Repeat([]placement.NodeIndex{placement.NoNode}, widePartitionCount)}
		for partition := range widePartitionCount {
			region.Owners = append(region.Owners, placement.NodeIndex(len(layout.Nodes)+partition%nodeCount))
		}
		for index := range nodeCount {
			name := fmt.Sprintf("%s-%d", region.Name, index)
			layout.Nodes = append(layout.Nodes, placement.Node{Member: wire.Member{Name: name, Region: region.Name, RPCAddr: name}, IsAlive: true})
		}
		layout.Regions = append(layout.Regions, region)
	}
	f := startFleetWithLayout(t, layout, 1, 256<<20)
	f.waitUntil(10*time.Second, "warm nodes", func() bool {
		return !slices.ContainsFunc(layout.Nodes, func(node placement.Node) bool {
			return !f.nodes[node.Name].IsReady() || f.nodes[node.Name].warmer.recipient.CountTransfers() > 0
		})
	})
	f.world.GetDelay = func(from, to rpc.Address) time.Duration {
		switch {
		case from.Region == to.Region:
			return time.Millisecond
		case from.Region == "r2" || to.Region == "r2":
			return 30 * time.Millisecond
		default:
			return 15 * time.Millisecond
		}
	}
	return f
}

// fillWideDonors gives the donors entryCount entries of about 120 bytes, a third of which have been read.
func (f *testFleet) fillWideDonors(entryCount int) {
	random := rand.NewChaCha8([32]byte{})
	entry := keyspace.Entry{Value: make([]byte, 100), Version: 1, Kind: keyspace.KindValue}
	for item := range entryCount {
		entry.Key = fmt.Appendf(entry.Key[:0], "catalog:{%d}", item)
		_, _ = random.Read(entry.Value)
		partition, frequency := keyspace.PartitionCount(widePartitionCount).LocateKey(entry.Key), wire.Frequency(0)
		if item%3 == 0 {
			frequency = wire.Frequency(1 + item/3%8)
		}
		for _, region := range []string{"r0", "r2"} {
			donor := f.nodes[fmt.Sprintf("%s-%d", region, partition)]
			donor.partitions.store.Put(partition, keyspace.HashKey(entry.Key), &entry, store.GetCopyMode(frequency))
		}
	}
}

// With -v it prints the recipient's counts of messages.
func TestRecipientOfManyDonors(t *testing.T) {
	testsize.SkipIfShort(t)
	const startDuration = 500 * time.Millisecond
	f := startWideFleet(t)
	f.fillWideDonors(*wideEntryCount)
	f.nodes[wideRecipient].process.Kill()
	f.run(5 * time.Second)

	var idleAt, firstRequestAt time.Duration
	getDelay := f.world.GetDelay
	// All messages of the recipient's machine wait in one queue with its chunks.
	f.world.GetDelay = func(from, to rpc.Address) time.Duration {
		if from.HostPort == wideRecipient || to.HostPort == wideRecipient {
			return getDelay(from, to) + max(idleAt-f.world.GetElapsed(), 0)
		}
		return getDelay(from, to)
	}
	f.world.GetSendDelay = func(from rpc.Address, byteCount int) time.Duration {
		if from.Region == "r1" || byteCount < 1<<10 {
			return 0
		}
		duration := time.Duration(byteCount) * time.Second / time.Duration(*wideReceiveBytes)
		idleAt = max(idleAt, f.world.GetElapsed()) + duration
		return duration
	}
	var chunkCount, pingCount, receivedBytes, earlyRequestCount, largestChunkBytes int
	earlyDonors := map[rpc.Address]bool{}
	f.world.OnDeliver = func(from, to rpc.Address, _ []byte, message wire.Message) {
		switch message := message.(type) {
		case *wire.TransferRequest:
			if firstRequestAt == 0 {
				firstRequestAt = f.world.GetElapsed()
			}
			if f.world.GetElapsed()-firstRequestAt < startDuration {
				earlyDonors[to] = true
				earlyRequestCount++
			}
		case *wire.TransferChunk:
			chunkCount, receivedBytes = chunkCount+1, receivedBytes+len(message.Entries)
			largestChunkBytes = max(largestChunkBytes, len(message.Entries))
		case *wire.Ping:
			if from.HostPort == wideRecipient {
				pingCount++
			}
		}
	}
	f.memoryLimit = 4 << 30
	node, startedAt := f.startNode(wideRecipient, vfs.NewMem()), f.world.GetElapsed()
	// The reads keep the receive rate in force, as the resident reads of routers do.
	rpc.Repeat(node.process, 100*time.Millisecond, node.metrics.readsBySource[frontend.SourceLocal].Inc)
	f.waitUntil(time.Second, "ready", node.IsReady)
	readyLinkCount := 0
	for link := range node.membership.listPeerLinks {
		if link.IsConnected() {
			readyLinkCount++
		}
	}
	f.waitUntil(10*time.Minute, "warm", node.isWarm)
	t.Logf("warm after %v: %d bytes, %d chunks, %d pings; %d links when ready; %d requests to %d donors in the first %v",
		f.world.GetElapsed()-startedAt, receivedBytes, chunkCount, pingCount, readyLinkCount, earlyRequestCount, len(earlyDonors), startDuration)

	if entryCount := node.partitions.store.GetStats().EntryCount; int(entryCount) != *wideEntryCount {
		t.Errorf("the recipient has %d entries, expected %d", entryCount, *wideEntryCount)
	}
	if minBytes := transfer.MaxChunkBytes * 3 / 4; largestChunkBytes < minBytes {
		t.Errorf("the largest chunk has %d bytes, expected at least %d", largestChunkBytes, minBytes)
	}
	if maxCount := widePartitionCount / 2; len(earlyDonors) > maxCount {
		t.Errorf("%d donors got a request in the first %v, expected at most %d", len(earlyDonors), startDuration, maxCount)
	}
	if maxCount := widePartitionCount * 3 / 2; readyLinkCount > maxCount {
		t.Errorf("the recipient had %d links when it was ready, expected at most %d", readyLinkCount, maxCount)
	}
}
