package cache

import (
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/prometheus/client_golang/prometheus/testutil"

	"example.com/lodestar/internal/format/snapshot"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/placement"
)

const catalogSize = 2000

func makeKey(item int) string { return fmt.Sprintf("catalog:{%d}", item%catalogSize) }

func startFleetWithCatalog(t *testing.T, regionCount int) *testFleet {
	t.Helper()
	f := startFleet(t, regionCount)
	for item := range catalogSize {
		f.write(makeKey(item))
	}
	f.run(time.Second)
	return f
}

// expectCatalogIsLocal checks that node holds the latest version of every key.
func (f *testFleet) expectCatalogIsLocal(node *testNode) {
	f.Helper()
	f.run(300 * time.Millisecond)
	for item := range catalogSize {
		node.get(makeKey(item)).expectFresh(f.backend.rows[makeKey(item)].Version, frontend.SourceLocal)
	}
}

func (f *testFleet) waitForSnapshot(node *testNode) {
	f.Helper()
	f.waitUntil(time.Minute, "no snapshot in progress", func() bool { return !node.snapshots.IsWriting() })
	count := testutil.ToFloat64(node.metrics.snapshotRounds)
	f.waitUntil(time.Minute, "a snapshot", func() bool { return testutil.ToFloat64(node.metrics.snapshotRounds) > count })
}

func TestColdNodeServesAtOnceAndWarmsFromDonors(t *testing.T) {
	f := startFleetWithCatalog(t, 3)
	node := f.startNode("r1-0", vfs.NewMem())
	node.get(makeKey(0)).expectFresh(1, frontend.SourcePeer)
	f.waitUntil(2*time.Second, "warm", node.isWarm)
	f.nodes["r0-0"].process.Pause()
	f.nodes["r2-0"].process.Pause()
	f.expectCatalogIsLocal(node)
	f.expectOriginReads(0)
}

func TestSlowTransferSurvivesWritesTrimsAndDeadDonor(t *testing.T) {
	f := startFleetWithCatalog(t, 3)
	for _, donor := range []string{"r0-0", "r2-0"} {
		f.nodes[donor].setTransferRate(4 << 10)
	}
	node := f.startNode("r1-0", vfs.NewMem())
	for step := 0; !node.isWarm(); step++ {
		if step == 100 {
			f.nodes["r2-0"].process.Kill()
		}
		if step == 5000 {
			t.Fatal("the node is not warm after 100 s")
		}
		f.write(makeKey(step * 7))
		f.backend.trimPoint = f.backend.getHead().Index - 50
		f.run(20 * time.Millisecond)
	}
	if !f.nodes["r2-0"].process.IsKilled() {
		t.Fatal("the transfer ended before the donor died")
	}
	f.expectCatalogIsLocal(node)
	f.expectCounter(node.metrics.logGaps, 0)
	f.expectOriginReads(0)
}

func TestChunkCannotReviveInvalidatedEntry(t *testing.T) {
	f := startFleetWithCatalog(t, 2)
	node := f.startNode("r0-0", vfs.NewMem())
	node.waitForChunkRequest(false)
	f.backend.withoutRecords = []string{"r1-0"}
	for item := range catalogSize {
		f.writeUnseen(makeKey(item))
	}
	f.run(100 * time.Millisecond)
	f.backend.withoutRecords = nil
	for item := range catalogSize {
		node.get(makeKey(item)).expectNotReplaced()
	}
}

func TestGapIsCountedAndRepairedFromDonors(t *testing.T) {
	for name, makeGap := range map[string]func(*mockBackend){
		"trim":    func(b *mockBackend) { b.trimPoint = b.getHead().Index },
		"new log": func(b *mockBackend) { b.logID, b.trimPoint = 2, b.getHead().Index },
	} {
		t.Run(name, func(t *testing.T) {
			f := startFleetWithCatalog(t, 2)
			node := f.nodes["r0-0"]
			f.backend.withoutRecords = []string{"r0-0"}
			f.write(makeKey(0))
			f.run(100 * time.Millisecond)
			makeGap(f.backend)
			f.backend.withoutRecords = nil
			f.run(2 * time.Second)
			node.get(makeKey(0)).expectValue(2, false)
			f.expectCounter(node.metrics.logGaps, 1)
			if name == "trim" {
				f.expectCatalogIsLocal(node)
				f.expectOriginReads(0)
			}
		})
	}
}

func TestRestartReplaysLogOverSnapshot(t *testing.T) {
	for _, regionCount := range []int{1, 2} {
		f := startFleetWithCatalog(t, regionCount)
		node := f.nodes["r0-0"]
		f.waitForSnapshot(node)
		f.write(makeKey(0))
		f.write(priceKey) // created after the snapshot
		f.run(10 * time.Millisecond)
		node.get(makeKey(0)).expectFresh(2, frontend.SourceLocal)

		// The read has no other source. The only region would ask the origin after a quarter of the timeout.
		if f.backend.refusesFetches = regionCount == 1; regionCount == 2 {
			f.nodes["r1-0"].process.Kill()
		}
		f.backend.withoutRecords = []string{"r0-0"}
		node = f.startNode("r0-0", node.disk)
		node.get(makeKey(0)).expectStatus(frontend.StatusRefused) // hidden, even as marked-stale
		f.backend.withoutRecords, f.backend.refusesFetches = nil, false
		f.expectCatalogIsLocal(node)
		node.get(priceKey).expectFresh(1, frontend.SourceLocal)
		f.expectOriginReads(0)
	}
}

func TestSnapshotCoversWritesDuringItsScan(t *testing.T) {
	f := startFleetWithCatalog(t, 1)
	node := f.nodes["r0-0"]
	node.process.GetWorkDuration = func() time.Duration { return 50 * time.Millisecond }
	f.waitUntil(time.Minute, "a snapshot", func() bool { return node.snapshots.IsWriting() })
	for step := 0; node.snapshots.IsWriting(); step++ {
		f.write(makeKey(step))
		f.run(time.Millisecond)
	}
	f.expectCatalogIsLocal(f.startNode("r0-0", node.disk))
}

func TestSnapshotBehindTrimPointIsAGap(t *testing.T) {
	f := startFleetWithCatalog(t, 1)
	f.waitForSnapshot(f.nodes["r0-0"])
	f.nodes["r0-0"].process.Kill()
	f.write(makeKey(0))
	f.backend.trimPoint = f.backend.getHead().Index
	node := f.startNode("r0-0", f.nodes["r0-0"].disk)
	f.run(time.Second)
	node.get(makeKey(0)).expectFresh(2, frontend.SourceOrigin)
	f.expectCounter(node.metrics.logGaps, 1)
}

func TestCorruptSnapshotIsReportedAndReplaced(t *testing.T) {
	f := startFleetWithCatalog(t, 2)
	node := f.nodes["r0-0"]
	f.waitForSnapshot(node)
	names, err := node.disk.List(snapshot.GetDirectory(node.disk, testDataDirectory))
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range names {
		file, err := node.disk.OpenReadWrite(node.disk.PathJoin(snapshot.GetDirectory(node.disk, testDataDirectory), name), vfs.WriteCategoryUnspecified)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := file.WriteAt([]byte("garbage"), 1000); err != nil {
			t.Fatal(err)
		}
	}
	node = f.startNode("r0-0", node.disk)
	f.waitUntil(2*time.Second, "warm", node.isWarm)
	f.expectCatalogIsLocal(node)
	f.expectCounter(node.metrics.snapshotLoadErrors, float64(testPartitionCount))
}

func TestFailingDiskDoesNotStopReads(t *testing.T) {
	f := startFleetWithCatalog(t, 2)
	node := f.startNode("r0-0", errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWrite {
			return io.ErrShortWrite
		}
		return nil
	})))
	f.waitUntil(time.Minute, "two failed snapshots", func() bool { return testutil.ToFloat64(node.metrics.snapshotWriteErrors) == 2 })
	f.expectCatalogIsLocal(node)
}

func TestSuccessorWarmsBeforeItOwns(t *testing.T) {
	f := startFleetWithCatalog(t, 1)
	previous, next := f.nodes["r0-0"], f.nodes["r0-1"]
	hasLeft := false
	previous.Leave(func() { hasLeft = true })
	f.assign(0, 1)
	f.waitUntil(2*time.Second, "a heartbeat with every partition warm", func() bool {
		for _, consumer := range f.backend.consumers {
			if len(consumer.heartbeat.WarmPartitions) == int(testPartitionCount) {
				return true
			}
		}
		return false
	})
	if hasLeft {
		t.Fatal("the owner left before the handover")
	}
	f.assign(1, placement.NoNode)
	f.expectCatalogIsLocal(next)
	if entryCount := previous.partitions.store.GetStats().EntryCount; !hasLeft || entryCount != 0 {
		t.Fatalf("hasLeft = %v with %d entries, expected true and 0", hasLeft, entryCount)
	}
	f.write(makeKey(0))
	f.run(10 * time.Millisecond)
	f.assign(0, placement.NoNode)
	f.run(2 * time.Second)
	previous.get(makeKey(0)).expectValue(2, false)
}

func TestColdOwnerHandsOverWhileOtherRegionIsDown(t *testing.T) {
	f := startFleetWithCatalog(t, 2)
	f.nodes["r1-0"].process.Kill()
	f.startNode("r0-0", vfs.NewMem())
	f.assign(0, 1)
	f.waitUntil(5*time.Second, "a heartbeat that offers to take over", func() bool {
		return slices.ContainsFunc(f.backend.consumers, func(c *mockConsumer) bool { return len(c.heartbeat.WarmPartitions) == int(testPartitionCount) })
	})
	if f.nodes["r0-1"].isWarm() {
		t.Fatal("the successor stopped waiting for a donor")
	}
}

func TestExistenceFilterAnswersAbsentKeysAndFollowsLog(t *testing.T) {
	f := startFleet(t, 2)
	disk := f.exportEmptyOrigin()
	f.writeUnseen(priceKey) // between the export and the start
	f.waitUntil(time.Second, "the restored node", f.startNode("r0-0", disk).isWarm)
	cold := f.startNode("r1-0", vfs.NewMem())
	f.waitUntil(time.Second, "a request for the filter", func() bool { return cold.warmer.recipient.CountRequests() > 0 })
	f.backend.withoutRecords = []string{"r0-0"}
	f.run(25 * time.Millisecond)
	f.writeUnseen(catalogKey) // the donor's filter lacks it
	f.run(50 * time.Millisecond)
	f.backend.withoutRecords = nil
	f.waitUntil(2*time.Second, "the cold node", cold.isWarm)
	for _, node := range []*testNode{cold, f.nodes["r0-0"]} {
		for item := range 100 {
			node.get(fmt.Sprintf("absent:%d", item)).expectAbsent(0)
		}
		node.get(priceKey).expectValue(1, false)
		node.get(catalogKey).expectValue(1, false)
	}
	f.expectOriginReads(2)
}
