package cache

import (
	"testing"
	"time"

	"example.com/lodestar/internal/cache/fill"
	"example.com/lodestar/internal/cache/persist"
	"example.com/lodestar/internal/cache/store"
	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/snapshot"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
)

// saveNow runs one snapshot round.
func (n *testNode) saveNow() {
	n.fleet.Helper()
	n.process.Do(n.snapshots.RequestRound)
	n.fleet.waitUntil(time.Second, "the end of the round", func() bool { return !n.snapshots.IsWriting() })
}

// getSnapshotIndex returns the offset at which the snapshot of pricePartition was last rewritten.
func (n *testNode) getSnapshotIndex() keyspace.Index {
	reader, err := snapshot.Open(n.disk, snapshot.GetDirectory(n.disk, testDataDirectory), pricePartition)
	n.fleet.requireNoError(err)
	defer reader.Close()
	return reader.Header.Offset.Index
}

// restartWithoutLog restarts the node after the log was trimmed to its head.
func (n *testNode) restartWithoutLog() *testNode {
	n.fleet.Helper()
	n.fleet.backend.trimPoint = n.fleet.backend.getHead().Index
	restarted := n.fleet.startNode(n.options.Member.Name, n.disk)
	n.fleet.waitUntil(time.Second, "warm", restarted.isWarm)
	return restarted
}

// startFleetWithSnapshot returns an owner whose snapshot holds version 1 of priceKey.
func startFleetWithSnapshot(t *testing.T) (*testFleet, *testNode) {
	f := startFleetWithProduct(t, 1)
	f.nodes["r0-0"].saveNow()
	return f, f.nodes["r0-0"]
}

func TestChangesKeepASnapshotCurrentAcrossRestarts(t *testing.T) {
	f := startFleetWithCatalog(t, 1)
	node := f.nodes["r0-0"]
	node.saveNow()
	snapshotIndex := node.getSnapshotIndex()
	for round := range 3 {
		for item := range 50 {
			f.write(makeKey(item * (round + 1)))
		}
		f.writeUnseen(priceKey)
		f.run(100 * time.Millisecond)
		node.get(priceKey).expectFresh(keyspace.Version(round+1), frontend.SourceOrigin)
		node.saveNow()
		node = node.restartWithoutLog()
		f.expectCatalogIsLocal(node)
		node.get(priceKey).expectFresh(keyspace.Version(round+1), frontend.SourceLocal)
		f.expectCounter(node.metrics.logGaps, 0)
	}
	if index := node.getSnapshotIndex(); index != snapshotIndex {
		t.Fatalf("the snapshot was rewritten at index %d, expected it to stay at %d", index, snapshotIndex)
	}
}

func TestSnapshotIsRewrittenWhenItsChangesAreTooLarge(t *testing.T) {
	for name, valueBytes := range map[string]int{"for the file": 2 * persist.MinChangeBytes, "for the buffer": keyspace.MaxValueBytes} {
		t.Run(name, func(t *testing.T) {
			f, node := startFleetWithSnapshot(t)
			f.backend.commit(catalogKey, make([]byte, valueBytes))
			f.run(100 * time.Millisecond)
			node.saveNow()
			node.saveNow()
			if index, expected := node.getSnapshotIndex(), f.backend.getHead().Index; index != expected {
				t.Fatalf("the snapshot is at index %d, expected %d", index, expected)
			}
		})
	}
}

func TestHalfFullChangeBufferIsWrittenBetweenRounds(t *testing.T) {
	f, node := startFleetWithSnapshot(t)
	f.backend.commit(catalogKey, make([]byte, node.options.Memory.PeerBytes/int(testPartitionCount)*3/4))
	f.write(priceKey)
	f.run(2 * persist.ChangeFlushInterval)
	node = node.restartWithoutLog()
	f.run(300 * time.Millisecond)
	node.get(priceKey).expectFresh(2, frontend.SourceLocal)
}

func TestChangesInvalidateAnEvictedEntryOfTheSnapshot(t *testing.T) {
	f, node := startFleetWithSnapshot(t)
	node.partitions.store.Drop(pricePartition)
	f.writeUnseen(priceKey)
	f.run(100 * time.Millisecond)
	node.saveNow()
	node = node.restartWithoutLog()
	f.run(300 * time.Millisecond)
	node.get(priceKey).expectValue(2, false)
}

func TestChangesCreateNoEntryThatTheFenceRejected(t *testing.T) {
	f := startFleet(t, 1)
	node := f.nodes["r0-0"]
	node.saveNow()
	f.writeUnseen(priceKey)
	late := f.backend.rows[priceKey]
	f.writeUnseen(priceKey)
	f.run(100 * time.Millisecond)
	node.process.Do(func() {
		p := &node.partitions.byID[pricePartition]
		o := fill.Observation{Entry: late.Entry, Hash: keyspace.HashKey(late.Key), WrittenAt: late.Index, AsOf: late.Index, ValidAt: clock.Never}
		o.Kind, o.Value = keyspace.KindValue, []byte("v1")
		node.partitions.Install(p, &o, p.RegisterFence(), store.PutSpeculative)
	})
	node.saveNow()
	node = node.restartWithoutLog()
	f.run(300 * time.Millisecond)
	node.get(priceKey).expectValue(2, false)
}

func TestChangesEndBeforeAHeldInvalidation(t *testing.T) {
	f := startFleet(t, 1)
	node := f.nodes["r0-0"]
	f.write(priceKey)
	f.run(time.Second)
	node.saveNow()
	node.partitions.store.Drop(pricePartition)
	f.backend.originLatency = 500 * time.Millisecond
	node.get(priceKey)
	f.run(time.Millisecond)
	f.writeUnseen(priceKey)
	node.waitForHold()
	f.run(20 * time.Millisecond)
	node.saveNow()
	f.backend.originLatency = 0
	node = f.startNode("r0-0", node.disk)
	f.run(time.Second)
	node.get(priceKey).expectValue(2, false)
}

func TestChangesDoNotSpanAGap(t *testing.T) {
	f, node := startFleetWithSnapshot(t)
	f.stopRecords("r0-0")
	f.write(priceKey)
	f.backend.trimPoint = f.backend.getHead().Index
	f.stopRecords()
	f.run(2 * time.Second)
	f.expectCounter(node.metrics.logGaps, 1)
	node.saveNow()
	node = node.restartWithoutLog()
	f.run(300 * time.Millisecond)
	node.get(priceKey).expectValue(2, false)
}
