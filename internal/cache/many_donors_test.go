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
	wideEntryCount   = flag.Int("wide-entries", 400_000, "entry count of the recipient of many donors; each takes about 1 kB of the test's memory")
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

// restartWideRecipient restarts it empty, on a machine that receives bytesPerSecond.
func (f *testFleet) restartWideRecipient(bytesPerSecond int) *testNode {
	f.fillWideDonors(*wideEntryCount)
	f.nodes[wideRecipient].process.Kill()
	f.run(5 * time.Second)
	var idleAt time.Duration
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
		duration := time.Duration(byteCount) * time.Second / time.Duration(bytesPerSecond)
		idleAt = max(idleAt, f.world.GetElapsed()) + duration
		return duration
	}
	f.memoryLimit = 4 << 30
	node := f.startNode(wideRecipient, vfs.NewMem())
	// The reads keep the receive rate in force, as the resident reads of routers do.
	rpc.Repeat(node.process, 100*time.Millisecond, node.metrics.readsBySource[frontend.SourceLocal].Inc)
	return node
}

// With -v it prints the recipient's counts of messages.
func TestRecipientOfManyDonors(t *testing.T) {
	testsize.SkipIfShort(t)
	const startDuration = 500 * time.Millisecond
	f := startWideFleet(t)
	var firstRequestAt time.Duration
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
	node := f.restartWideRecipient(*wideReceiveBytes)
	startedAt := f.world.GetElapsed()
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
	// A miss that had to dial an owner could reach the origin first.
	if ownerCount := 2 * widePartitionCount; readyLinkCount != ownerCount {
		t.Errorf("the recipient had %d links when it was ready, expected one to each of the %d other owners", readyLinkCount, ownerCount)
	}
}

// A donor at a low rate sends small chunks, so its partition needs more turns than the others.
func TestPartitionWithSlowDonorsIsNotLeftOver(t *testing.T) {
	testsize.SkipIfShort(t)
	const maxTail = 1500 * time.Millisecond
	f := startWideFleet(t)
	f.nodes["r0-0"].setTransferRate(1 << 20)
	f.nodes["r2-0"].setTransferRate(1 << 20)
	node := f.restartWideRecipient(8 << 20)
	startedAt := f.world.GetElapsed()
	f.waitUntil(time.Second, "ready", node.IsReady)
	f.waitUntil(10*time.Minute, "one transfer", func() bool { return node.warmer.recipient.CountTransfers() <= 1 })
	tailStartedAt := f.world.GetElapsed()
	f.waitUntil(10*time.Minute, "warm", node.isWarm)
	t.Logf("warm after %v", f.world.GetElapsed()-startedAt)
	if tail := f.world.GetElapsed() - tailStartedAt; tail > maxTail {
		t.Errorf("the last partition took %v longer than the others, expected at most %v", tail, maxTail)
	}
}

func TestRecipientLeavesFirstDonorsThatOnlyRefuse(t *testing.T) {
	testsize.SkipIfShort(t)
	f := startWideFleet(t)
	for partition := range widePartitionCount {
		f.nodes[fmt.Sprintf("r2-%d", partition)].warmer.donor.CanSendChunk = func(rpc.Conn) bool { return false }
	}
	f.waitUntil(10*time.Second, "warm", f.startNode(wideRecipient, vfs.NewMem()).isWarm)
}

func TestWarmNodeDoesNotDialReturningOwnersAtOnce(t *testing.T) {
	testsize.SkipIfShort(t)
	const duration, maxDialCount = 200 * time.Millisecond, 8
	f := startWideFleet(t)
	publishMap := func(isAlive bool) {
		next := *f.backend.placement
		next.Epoch, next.Nodes = next.Epoch+1, slices.Clone(next.Nodes)
		for index := range next.Nodes {
			next.Nodes[index].IsAlive = isAlive || next.Nodes[index].Name == wideRecipient
		}
		f.backend.placement = &next
	}
	for _, node := range f.backend.placement.Nodes {
		if node.Name != wideRecipient {
			f.nodes[node.Name].process.Kill()
		}
	}
	publishMap(false)
	f.run(5 * time.Second)
	f.world.DialCount = 0
	publishMap(true)
	f.run(duration)
	if epoch := f.nodes[wideRecipient].GetPlacement().Epoch; epoch != f.backend.placement.Epoch || f.world.DialCount > maxDialCount {
		t.Errorf("%d dials in %v and map epoch %d, expected at most %d and epoch %d", f.world.DialCount, duration, epoch, maxDialCount, f.backend.placement.Epoch)
	}
}

// The scan of a hot tier returns few bytes for its work, so bytes alone would not limit it.
func TestDonorRateLimitsHotScans(t *testing.T) {
	testsize.SkipIfShort(t)
	const rate, entryCount = 256 << 10, 600_000
	f := startFleet(t, 2)
	f.memoryLimit = 256 << 20
	donor := f.startNode("r1-0", vfs.NewMem())
	f.waitUntil(2*time.Second, "the donor", donor.isWarm)
	entry := keyspace.Entry{Version: 1, Kind: keyspace.KindValue}
	for item := range entryCount {
		entry.Key = fmt.Appendf(entry.Key[:0], "price:{%d}", item)
		donor.partitions.store.Put(testPartitionCount.LocateKey(entry.Key), keyspace.HashKey(entry.Key), &entry, store.PutSpeculative)
	}
	donor.setTransferRate(rate)
	f.world.GetDelay = func(_, _ rpc.Address) time.Duration { return time.Millisecond }
	var arrivals []time.Duration
	f.world.OnDeliver = func(_, _ rpc.Address, _ []byte, message wire.Message) {
		if chunk, isChunk := message.(*wire.TransferChunk); isChunk && chunk.Status == wire.TransferOK && len(chunk.Entries) == 0 && !chunk.IsLast {
			arrivals = append(arrivals, f.world.GetElapsed())
		}
	}
	f.startNode("r0-0", vfs.NewMem())
	const chunkCount, minInterval = 16, 15 * time.Millisecond
	f.waitUntil(time.Minute, "empty chunks of hot tiers", func() bool { return len(arrivals) > chunkCount })
	if interval := (arrivals[chunkCount] - arrivals[0]) / chunkCount; interval < minInterval {
		t.Errorf("hot scans are %v apart, expected at least %v", interval, minInterval)
	}
}
