package cache

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/cache/coverage"
	"example.com/lodestar/internal/format/existence"
	"example.com/lodestar/internal/format/snapshot"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/placement"
)

// pricePartition also holds catalogKey.
var pricePartition = testPartitionCount.LocateKey([]byte(priceKey))

// stopRecords stops the subscriptions of these nodes, and resumes all others.
func (f *testFleet) stopRecords(names ...string) { f.backend.withoutRecords = names }

// deliverThrough gives every node the records through index and no later one.
func (f *testFleet) deliverThrough(index keyspace.Index) {
	f.backend.recordLimit, f.backend.withoutRecords = index, nil
	f.run(10 * time.Millisecond)
}

func (f *testFleet) blockInput(name string) {
	f.world.IsBlocked = func(_, to rpc.Address) bool { return to.HostPort == name }
}

// editMessages applies edit to every message of its type before its delivery.
func editMessages[T wire.Message](f *testFleet, edit func(T)) {
	f.world.OnDeliver = func(_, _ rpc.Address, _ []byte, message wire.Message) {
		if typed, isMatch := message.(T); isMatch {
			edit(typed)
		}
	}
}

func (f *testFleet) requireNoError(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

// saveSnapshot writes a complete snapshot of one partition.
func (f *testFleet) saveSnapshot(disk vfs.FS, partition keyspace.Partition, offset keyspace.Offset, filter, entries []byte) {
	header := snapshot.Header{Offset: offset, Partition: partition, PartitionCount: testPartitionCount, IsComplete: true}
	writer, err := snapshot.Create(disk, snapshot.GetDirectory(disk, testDataDirectory), header, filter)
	f.requireNoError(err)
	f.requireNoError(writer.WriteBlock(entries))
	f.requireNoError(writer.Commit())
}

// exportPrice returns a disk whose only snapshot holds the current version of priceKey.
func (f *testFleet) exportPrice(offset keyspace.Offset) vfs.FS {
	disk, row := vfs.NewMem(), f.backend.rows[priceKey]
	f.saveSnapshot(disk, pricePartition, offset, nil, wire.AppendEntry(nil, &row.Entry))
	return disk
}

func encodeEmptyFilter() []byte {
	filter, _ := existence.New(1000).AppendBinary(nil) // never fails
	return filter
}

// exportEmptyOrigin returns a disk whose snapshots have filters and no keys.
func (f *testFleet) exportEmptyOrigin() vfs.FS {
	disk := vfs.NewMem()
	for partition := range keyspace.Partition(testPartitionCount) {
		f.saveSnapshot(disk, partition, f.backend.getHead(), encodeEmptyFilter(), nil)
	}
	return disk
}

// startFleetWithFilters returns a fleet of one region and its owner, which has existence filters.
func startFleetWithFilters(t *testing.T) (*testFleet, *testNode) {
	f := startFleet(t, 1)
	owner := f.startNode("r0-0", f.exportEmptyOrigin())
	f.waitUntil(time.Second, "the restored node", owner.isWarm)
	owner.get(priceKey).expectAbsent(0)
	f.expectOriginReads(0)
	return f, owner
}

// restartOnSlowDisk returns r0-0 while it serves and has loaded no snapshot yet.
func (f *testFleet) restartOnSlowDisk(disk vfs.FS) *testNode {
	node := f.startNode("r0-0", disk)
	node.process.GetWorkDuration = func() time.Duration { return 50 * time.Millisecond }
	f.waitUntil(time.Second, "the node has started", func() bool { return node.isStarted })
	return node
}

func (n *testNode) waitUntilLoaded() {
	n.fleet.Helper()
	n.fleet.waitUntil(time.Second, "the snapshots are loaded", func() bool { return n.isStarted && n.partitions.countPartitions(coverage.StateLoading) == 0 })
}

// waitForChunkRequest returns as soon as the node has requested a chunk of pricePartition in this pass.
func (n *testNode) waitForChunkRequest(isHotPass bool) {
	n.fleet.Helper()
	n.fleet.waitUntil(time.Second, "a chunk request", func() bool {
		return n.warmer.recipient.GetFences(pricePartition) != nil && n.warmer.recipient.GetTransfer(pricePartition).IsHotPass() == isHotPass
	})
}

// assignToFirstNode gives r0-0 every partition of its region, except these.
func (f *testFleet) assignToFirstNode(exceptions ...keyspace.Partition) {
	f.assign(0, placement.NoNode)
	for _, partition := range exceptions {
		f.backend.placement.Regions[0].Owners[partition] = 1
	}
}

func (n *testNode) getPriceStrictly() *call {
	return n.start(frontend.Request{Key: []byte(priceKey), IsStrict: true})
}

// startHotReads starts enough reads of priceKey to make the node copy it, and returns the last.
func (n *testNode) startHotReads() (last *call) {
	for range 100 {
		last = n.get(priceKey)
	}
	return last
}
