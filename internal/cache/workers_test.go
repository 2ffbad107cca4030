package cache

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/nearcache"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/verify/testsize"
)

// restartWithWorkers restarts a node on disk with workerCount workers, and waits until it is warm.
func (f *testFleet) restartWithWorkers(name string, workerCount int, disk vfs.FS) *testNode {
	f.Helper()
	f.workerCount, f.memoryLimit = workerCount, max(f.memoryLimit, 128<<20)
	node := f.startNode(name, disk)
	node.process.BatchDelay = time.Millisecond
	f.waitUntil(5*time.Second, "warm", node.isWarm)
	return node
}

func (f *testFleet) writeCatalog() {
	for item := range catalogSize {
		f.write(makeKey(item))
	}
}

func TestPartitionsAreSpreadOverTheWorkers(t *testing.T) {
	f := startFleet(t, 1)
	f.assignToFirstNode(1, 3)
	f.workerCount = 2
	node := f.startNode("r0-0", vfs.NewMem())
	f.waitUntil(time.Second, "ready", node.IsReady)
	if first, second := node.partitions.pool.GetWorkerIndex(0), node.partitions.pool.GetWorkerIndex(2); first == second {
		t.Fatalf("partitions 0 and 2 both have worker %d, expected one each", first)
	}
}

func TestSnapshotsLoadWithAnyWorkerCount(t *testing.T) {
	testsize.SkipIfShort(t)
	f := startFleetWithCatalog(t, 1)
	node := f.nodes["r0-0"]
	for _, workerCount := range []int{4, 1, 3, 8} {
		node.saveNow()
		f.write(makeKey(workerCount))
		f.run(100 * time.Millisecond)
		node.saveNow()
		f.backend.trimPoint = f.backend.getHead().Index
		node.process.Kill()
		f.writeCatalog()
		node = f.restartWithWorkers("r0-0", workerCount, node.disk)
		f.expectCatalogIsLocal(node)
	}
	f.expectOriginReads(0)
}

func TestWorkersLoadAndWriteTheirFilesConcurrently(t *testing.T) {
	f := startFleetWithCatalog(t, 1)
	f.nodes["r0-0"].saveNow()
	var loadTimes, writeTimes [2]time.Duration
	for index, workerCount := range []int{1, 4} {
		f.workerCount, f.memoryLimit = workerCount, 128<<20
		node := f.restartOnSlowDisk(f.nodes["r0-0"].disk)
		startedAt := node.process.Now()
		f.waitUntil(5*time.Second, "warm", node.isWarm)
		loadTimes[index], startedAt = node.process.Now().Sub(startedAt), node.process.Now()
		for partition := range keyspace.Partition(testPartitionCount) {
			node.snapshots.EndCoverage(partition)
		}
		node.saveNow()
		writeTimes[index] = node.process.Now().Sub(startedAt)
	}
	if loadTimes[1] > loadTimes[0]/2 || writeTimes[1] > writeTimes[0]/2 {
		t.Fatalf("1 and 4 workers loaded in %v and wrote in %v of virtual time, expected 4 to need at most half", loadTimes, writeTimes)
	}
}

func TestRecordOfAParallelSectionAnswersItsFill(t *testing.T) {
	f := startFleet(t, 1)
	node := f.restartWithWorkers("r0-0", 4, vfs.NewMem())
	f.backend.originLatency = 900 * time.Millisecond
	read := node.get(priceKey)
	f.run(10 * time.Millisecond)
	f.write(priceKey)
	f.writeCatalog()
	f.write(priceKey)
	if read.expectStatus(frontend.StatusOK); read.Version == 0 || read.latency > 300*time.Millisecond {
		t.Fatalf("the read has version %d after %v, expected a record's before the origin's reply", read.Version, read.latency)
	}
	node.get(priceKey).expectFresh(2, frontend.SourceLocal)
	f.expectCatalogIsLocal(node)
}

func TestInvalidationOfAParallelSectionIsHeldAfterItsKeysEarlierRecord(t *testing.T) {
	f := startFleet(t, 1)
	node := f.restartWithWorkers("r0-0", 4, vfs.NewMem())
	f.backend.originLatency = 900 * time.Millisecond
	node.get(priceKey)
	f.run(10 * time.Millisecond)
	f.write(priceKey)
	f.writeCatalog()
	f.writeUnseen(priceKey)
	f.run(20 * time.Millisecond)
	if heldFrom := node.partitions.byID[pricePartition].HeldFrom; heldFrom != 0 {
		t.Fatalf("the invalidation at index %d is held, expected it to replace the entry of the earlier record", heldFrom)
	}
	f.backend.originLatency = 0
	node.getPriceStrictly().expectValue(2, false)
}

func TestRecordOfAParallelSectionReplacesAHotCopyAndCreatesItsEntry(t *testing.T) {
	f := startFleet(t, 1)
	node := f.restartWithWorkers("r0-0", 4, vfs.NewMem())
	key := []byte(priceKey)
	node.partitions.hotCopies.Put(node.process.Now(), keyspace.HashKey(key), &nearcache.Copy{Entry: keyspace.Entry{Key: key, Kind: keyspace.KindAbsent}, ValidAt: node.process.Now()})
	f.write(priceKey)
	f.writeCatalog()
	f.run(20 * time.Millisecond)
	if held := node.partitions.hotCopies.Get(keyspace.HashKey(key), key); held != nil {
		t.Fatalf("the copy is %+v, expected none", held)
	}
	node.get(priceKey).expectFresh(1, frontend.SourceLocal)
}

func TestDiscardDividesAParallelSection(t *testing.T) {
	f := startFleet(t, 1)
	node := f.restartWithWorkers("r0-0", 4, vfs.NewMem())
	f.writeCatalog()
	f.truncateFamily("catalog")
	for item := range catalogSize / 2 {
		f.write(makeKey(item))
	}
	f.run(time.Second)
	for item := range catalogSize / 2 {
		node.get(makeKey(item)).expectFresh(discardVersion+1, frontend.SourceLocal)
		node.get(makeKey(catalogSize/2 + item)).expectAbsent(discardVersion)
	}
}

func TestFiltersGrowIntoTheStoreDuringParallelSections(t *testing.T) {
	testsize.SkipIfShort(t)
	const keyCount = 200_000
	f := startFleet(t, 1)
	f.editPlan = func(plan *MemoryPlan) { plan.FilterBytes = 0 }
	node := f.restartWithWorkers("r0-0", 4, f.exportEmptyOrigin())
	initialBytes := node.partitions.filters.GetFilter(0).GetBytes()
	for item := range keyCount {
		f.write(fmt.Sprint("new:", item))
	}
	f.run(time.Second)
	for item := range keyCount {
		if key := fmt.Append(nil, "new:", item); !node.partitions.filters.GetFilter(testPartitionCount.LocateKey(key)).MayContain(keyspace.HashKey(key)) {
			t.Fatalf("the filter lacks %q", key)
		}
	}
	if size := node.partitions.filters.GetFilter(0).GetBytes(); size < 10*initialBytes {
		t.Fatalf("the filter has %d bytes, expected at least 10 times the initial %d", size, initialBytes)
	}
}

func TestChunkIsFencedWhileItWaitsForItsWorker(t *testing.T) {
	f := startFleet(t, 2)
	f.write(priceKey)
	f.workerCount = 2
	node, hasArrived := f.startNode("r0-0", vfs.NewMem()), false
	node.process.BatchDelay = 200 * time.Millisecond
	editMessages(f, func(chunk *wire.TransferChunk) { hasArrived = hasArrived || len(chunk.Entries) > 0 })
	f.waitUntil(time.Second, "the chunk", func() bool { return hasArrived })
	f.run(50 * time.Millisecond)
	f.writeUnseen(priceKey)
	f.waitUntil(2*time.Second, "warm", node.isWarm)
	node.get(priceKey).expectValue(2, false)
}

func TestMessageCountsDoNotGrowWithTheWorkerCount(t *testing.T) {
	var counts [2]map[wire.Type]int
	for index, workerCount := range []int{1, 8} {
		f := startFleetWithCatalog(t, 2)
		node := f.restartWithWorkers("r0-0", workerCount, vfs.NewMem())
		f.run(5 * time.Second)
		counts[index] = map[wire.Type]int{}
		f.world.OnDeliver = func(from, _ rpc.Address, _ []byte, message wire.Message) {
			if from.HostPort == "r0-0" {
				counts[index][message.Type()]++
			}
		}
		for item := range 100 {
			node.get(fmt.Sprint("absent:", item))
			node.setPrice()
			f.write(makeKey(item))
			f.run(50 * time.Millisecond)
		}
	}
	for messageType := range counts[1] {
		if one, eight := counts[0][messageType], counts[1][messageType]; eight > one+one/10+2 {
			t.Errorf("1 worker sent %d messages of type %v and 8 sent %d, expected as many", one, messageType, eight)
		}
	}
}

func TestLargeTransferAddsConnectionsAndClosesThem(t *testing.T) {
	testsize.SkipIfShort(t)
	const itemCount, valueBytes = 500, 64 << 10
	f := startFleet(t, 2)
	f.memoryLimit, f.transferRate = 1<<30, 1<<30
	f.world.GetDelay = func(_, _ rpc.Address) time.Duration { return time.Millisecond }
	donor := f.restartWithWorkers("r1-0", 4, vfs.NewMem())
	f.nodes["r0-0"].process.Kill()
	for item := range itemCount {
		f.backend.commit(makeKey(item), makeIncompressibleValue(item, valueBytes))
		f.run(time.Millisecond)
	}
	f.run(time.Second)
	for _, workerCount := range []int{1, 3} {
		conns := &transferConns{Handler: donor.Node, isOpen: map[rpc.Conn]bool{}}
		donor.process.Listen(conns)
		node := f.restartWithWorkers("r0-0", workerCount, vfs.NewMem())
		f.run(100 * time.Millisecond)
		usedCount := len(conns.isOpen)
		maps.DeleteFunc(conns.isOpen, func(_ rpc.Conn, isOpen bool) bool { return !isOpen })
		if entryCount := node.partitions.store.GetStats().EntryCount; entryCount != itemCount || usedCount != workerCount || len(conns.isOpen) != 1 {
			t.Errorf("%d workers got %d entries over %d connections and kept %d, expected %d, %d and 1", workerCount, entryCount, usedCount, len(conns.isOpen), itemCount, workerCount)
		}
	}
}

// transferConns records the connections on which a donor gets requests.
type transferConns struct {
	rpc.Handler
	isOpen map[rpc.Conn]bool
}

func (c *transferConns) HandleMessage(conn rpc.Conn, message wire.Message) {
	if _, isRequest := message.(*wire.TransferRequest); isRequest {
		c.isOpen[conn] = true
	}
	c.Handler.HandleMessage(conn, message)
}

func (c *transferConns) HandleClose(conn rpc.Conn, cause error) {
	if c.isOpen[conn] {
		c.isOpen[conn] = false
	}
	c.Handler.HandleClose(conn, cause)
}
