package cache

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"example.com/lodestar/internal/format/snapshot"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/placement"
)

// startOnMemory starts a node with a shared store, which is inherited unless that is nil.
func (f *testFleet) startOnMemory(name string, disk vfs.FS, inherited *os.File) *testNode {
	f.editOptions = func(o *Options) { o.SharesMemory, o.InheritedMemory = true, inherited }
	defer func() { f.editOptions = nil }()
	return f.startNode(name, disk)
}

// startSharingOwner returns the only owner, which has version 1 of priceKey in shared memory and in no snapshot.
func startSharingOwner(t *testing.T) (*testFleet, *testNode) {
	f := startFleet(t, 1)
	node := f.startOnMemory("r0-0", vfs.NewMem(), nil)
	f.waitUntil(time.Second, "warm", node.isWarm)
	f.write(priceKey)
	f.run(100 * time.Millisecond)
	return f, node
}

func (n *testNode) stopAndDetach() *os.File {
	n.process.Kill()
	file, err := n.DetachMemory()
	n.fleet.requireNoError(err)
	return file
}

func (n *testNode) restartOnMemory() *testNode {
	return n.fleet.startOnMemory(n.options.Member.Name, n.disk, n.stopAndDetach())
}

func (n *testNode) expectAdoptedCount(expected keyspace.PartitionCount) {
	n.fleet.Helper()
	n.fleet.waitUntil(5*time.Second, "ready", n.IsReady)
	n.fleet.expectCounter(n.metrics.adoptedPartitions, float64(expected))
}

func TestAdoptedEntriesAreHiddenUntilReplayReachesANewHead(t *testing.T) {
	f, node := startSharingOwner(t)
	f.write(catalogKey)
	f.run(100 * time.Millisecond)
	memory := node.stopAndDetach()
	f.write(priceKey)
	f.write(catalogKey)
	f.stopRecords("r0-0")
	node = f.startOnMemory("r0-0", node.disk, memory)
	for range 20 {
		node.get(priceKey).expectNotReplaced()
		node.get(catalogKey).expectNotReplaced()
		f.run(10 * time.Millisecond)
	}
	if node.IsReady() {
		t.Fatal("the node is ready before its replay")
	}
	f.stopRecords()
	node.expectAdoptedCount(testPartitionCount)
	node.get(priceKey).expectFresh(2, frontend.SourceLocal)
}

func TestMemorySurvivesSeveralRestarts(t *testing.T) {
	f, node := startSharingOwner(t)
	for range 3 {
		node = node.restartOnMemory().restartOnMemory() // The first process stops before it has a head.
		node.expectAdoptedCount(testPartitionCount)
		node.get(priceKey).expectFresh(1, frontend.SourceLocal)
		if p, expected := &node.partitions.byID[pricePartition], f.backend.rows[priceKey].Index; p.WrittenAt.Load() < uint64(expected) || !p.IsWarm {
			t.Fatalf("WrittenAt = %d and IsWarm = %v, expected at least %d and true", p.WrittenAt.Load(), p.IsWarm, expected)
		}
	}
	f.expectOriginReads(0)
}

func TestAdoptionKeepsFilters(t *testing.T) {
	f := startFleet(t, 1)
	node := f.startOnMemory("r0-0", f.exportEmptyOrigin(), nil)
	f.waitUntil(time.Second, "warm", node.isWarm)
	memory := node.stopAndDetach()
	f.writeUnseen(priceKey)
	node = f.startOnMemory("r0-0", node.disk, memory)
	node.expectAdoptedCount(testPartitionCount)
	node.get(catalogKey).expectAbsent(0)
	f.expectOriginReads(0)
	node.get(priceKey).expectFresh(1, frontend.SourceOrigin)
}

func TestAdoptionContinuesTheChangeFiles(t *testing.T) {
	f, node := startSharingOwner(t)
	node.saveNow()
	snapshotIndex := node.getSnapshotIndex()
	f.write(priceKey) // This change is still in the buffer at the stop.
	f.run(100 * time.Millisecond)
	node = node.restartOnMemory()
	node.expectAdoptedCount(testPartitionCount)
	f.write(catalogKey)
	f.run(100 * time.Millisecond)
	node.saveNow()
	node = node.restartWithoutLog()
	node.get(priceKey).expectFresh(2, frontend.SourceLocal)
	node.get(catalogKey).expectFresh(1, frontend.SourceLocal)
	if index := node.getSnapshotIndex(); index != snapshotIndex {
		t.Fatalf("the snapshot was rewritten at index %d, expected it to stay at %d", index, snapshotIndex)
	}
}

func TestAdoptionKeepsDiscardedEntriesHidden(t *testing.T) {
	f, node := startSharingOwner(t)
	f.truncateFamily("price")
	f.waitUntil(time.Second, "the discard", func() bool { return node.log.GetThrough() == f.backend.getHead().Index })
	if node = node.restartOnMemory(); node.partitions.store.GetStats().EntryCount != 1 {
		t.Fatal("the sweep has removed the entry before the stop")
	}
	node.expectAdoptedCount(testPartitionCount)
	node.get(priceKey).expectAbsent(discardVersion)
}

func TestMemoryOutsideTheLogIsDropped(t *testing.T) {
	for name, loseRecord := range map[string]func(*mockBackend){
		"trimmed": func(b *mockBackend) { b.trimPoint = b.getHead().Index },
		"replaced": func(b *mockBackend) {
			b.replaceLog()
			b.commit(catalogKey, []byte("v1"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			f, node := startSharingOwner(t)
			memory := node.stopAndDetach()
			f.write(priceKey)
			loseRecord(f.backend)
			node = f.startOnMemory("r0-0", node.disk, memory)
			node.expectAdoptedCount(0)
			node.get(priceKey).expectValue(2, false)
		})
	}
}

func TestMemoryOfLostPartitionsIsDropped(t *testing.T) {
	f, node := startSharingOwner(t)
	memory := node.stopAndDetach()
	f.assign(1, placement.NoNode)
	node = f.startOnMemory("r0-0", node.disk, memory)
	node.expectAdoptedCount(0)
	f.expectCounter(node.metrics.logGaps, 0)
	f.write(priceKey)
	f.run(time.Second)
	f.assign(0, placement.NoNode)
	f.run(2 * time.Second)
	node.get(priceKey).expectValue(2, false)
}

func TestMemoryOfAnUnfinishedRestoreIsDropped(t *testing.T) {
	f, node := startSharingOwner(t)
	memory := node.stopAndDetach()
	f.write(priceKey)
	f.stopRecords("r0-0")
	node = f.startOnMemory("r0-0", node.disk, memory)
	f.run(200 * time.Millisecond)
	f.stopRecords()
	node = node.restartOnMemory()
	node.expectAdoptedCount(0)
	node.get(priceKey).expectValue(2, false)
}

func TestMemoryThatCannotBeAdoptedFallsBackToSnapshots(t *testing.T) {
	for name, restart := range map[string]func(*testFleet, *testNode) *testNode{
		"crash": func(f *testFleet, node *testNode) *testNode {
			memory := node.stopAndDetach()
			descriptor, err := unix.Dup(int(memory.Fd()))
			f.requireNoError(err)
			f.startOnMemory("r0-0", node.disk, memory).expectAdoptedCount(testPartitionCount)
			return f.startOnMemory("r0-0", node.disk, os.NewFile(uintptr(descriptor), "duplicate"))
		},
		"another worker count": func(f *testFleet, node *testNode) *testNode {
			f.workerCount = 3 - f.workerCount
			return node.restartOnMemory()
		},
		"another run's directory": func(f *testFleet, node *testNode) *testNode {
			memory := node.stopAndDetach()
			f.requireNoError(f.startOnMemory("r0-0", node.disk, nil).stopAndDetach().Close())
			return f.startOnMemory("r0-0", node.disk, memory)
		},
		"another name": func(f *testFleet, node *testNode) *testNode {
			f.assign(1, placement.NoNode)
			return f.startOnMemory("r0-1", node.disk, node.stopAndDetach())
		},
	} {
		t.Run(name, func(t *testing.T) {
			f, node := startSharingOwner(t)
			node.saveNow()
			node = restart(f, node)
			node.expectAdoptedCount(0)
			node.get(priceKey).expectFresh(1, frontend.SourceLocal)
		})
	}
}

func TestEmptiedDirectoryStartsEmptyInSpiteOfItsMemory(t *testing.T) {
	f, node := startSharingOwner(t)
	disk := vfs.NewMem()
	f.requireNoError(disk.MkdirAll(snapshot.GetDirectory(disk, testDataDirectory), 0o700))
	node = f.startOnMemory("r0-0", disk, node.stopAndDetach())
	node.expectAdoptedCount(0)
	node.get(priceKey).expectFresh(1, frontend.SourceOrigin)
}

func TestInstalledExportReplacesTheMemory(t *testing.T) {
	const exportDirectory = "export"
	f, node := startSharingOwner(t)
	memory := node.stopAndDetach()
	entry := keyspace.Entry{Key: []byte(catalogKey), Kind: keyspace.KindValue, Version: 1, Value: []byte("v1")}
	f.writeUnseen(catalogKey)
	partition := testPartitionCount.LocateKey(entry.Key)
	header := snapshot.Header{Offset: f.backend.getHead(), Partition: partition, PartitionCount: testPartitionCount, IsComplete: true}
	writer, err := snapshot.Create(node.disk, exportDirectory, header, nil)
	f.requireNoError(err)
	f.requireNoError(errors.Join(writer.WriteBlock(wire.AppendEntry(nil, &entry)), writer.Commit()))
	f.requireNoError(snapshot.Link(node.disk, exportDirectory, testDataDirectory))
	node = f.startOnMemory("r0-0", node.disk, memory)
	node.expectAdoptedCount(0)
	node.get(catalogKey).expectFresh(1, frontend.SourceLocal)
}
