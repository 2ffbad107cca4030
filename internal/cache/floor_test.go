package cache

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
)

func TestNonOwnerDoesNotGoBackwards(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		t.Run(fmt.Sprint("restarts=", restarts), func(t *testing.T) {
			f := startFleetWithProduct(t, 1)
			f.stopRecords("r0-0")
			f.nodes["r0-1"].setPrice().expectStatus(frontend.StatusOK)
			if restarts {
				f.startNode("r0-1", vfs.NewMem())
			}
			read := f.nodes["r0-1"].get(priceKey)
			f.run(200 * time.Millisecond)
			f.stopRecords()
			read.expectValue(2, false)
		})
	}
}

func TestRestartedNodeAnswersNothingBeforeItsFirstHead(t *testing.T) {
	f := startFleetWithProduct(t, 1)
	f.backend.withoutHeads = []string{"r0-1"}
	node := f.startNode("r0-1", vfs.NewMem())
	node.get(priceKey).expectStatus(frontend.StatusRefused)
	node.get(catalogKey).expectStatus(frontend.StatusRefused)
}

// A map names the log but not its head, so it gives no floor. The lease of the name
// does not replace the floor: it starts with the head, while the owner still lags.
func TestMapBeforeFirstHeadDoesNotTakeRestartedNodeBackwards(t *testing.T) {
	f := startFleetWithProduct(t, 1)
	f.stopRecords("r0-0")
	f.nodes["r0-1"].setPrice().expectStatus(frontend.StatusOK)
	f.backend.headDelay = 100 * time.Millisecond
	node := f.startNode("r0-1", vfs.NewMem())
	f.waitUntil(f.backend.headDelay, "the map", func() bool { return node.GetPlacement() != nil })
	f.waitUntil(time.Second, "the node is ready", node.IsReady)
	f.nodes["r0-0"].get(priceKey).expectFresh(1, frontend.SourceLocal)
	read := node.get(priceKey)
	f.run(200 * time.Millisecond)
	f.stopRecords()
	read.expectValue(2, false)
}

func TestReplyWithUnusableEvidenceIsRejected(t *testing.T) {
	for name, evidence := range map[string]wire.Evidence{"below the floor": {LogID: 1, AsOf: 1}, "another log": {LogID: 2, AsOf: 100}} {
		t.Run(name, func(t *testing.T) {
			f := startFleet(t, 1)
			f.writeUnseen(priceKey)
			f.writeUnseen(priceKey)
			f.run(time.Second)
			editMessages(f, func(reply *wire.FetchReply) { reply.Version, reply.Value, reply.Evidence = 1, []byte("v1"), evidence })
			f.nodes["r0-0"].get(priceKey).expectStatus(frontend.StatusRefused)
		})
	}
}

func TestLateRecordDoesNotReplaceNewerEntry(t *testing.T) {
	f := startFleet(t, 1)
	f.stopRecords("r0-0")
	f.write(priceKey)
	f.nodes["r0-0"].setPrice().expectStatus(frontend.StatusOK)
	f.deliverThrough(1)
	f.nodes["r0-0"].get(priceKey).expectFresh(2, frontend.SourceLocal)
}

func TestVersionAheadOfPeersLogRaisesFloor(t *testing.T) {
	runOnBothFetchPaths(t, 2, func(f *testFleet) {
		f.stopRecords("r0-0", "r1-0")
		f.nodes["r0-0"].setPrice().expectStatus(frontend.StatusOK)
		f.nodes["r0-1"].get(priceKey).expectFresh(2, frontend.SourcePeer)
		f.nodes["r0-0"].process.Kill()
		f.nodes["r0-1"].get(priceKey).expectNotReplaced()
	})
}

func TestVersionAheadOfDonorsLogRaisesFloor(t *testing.T) {
	f := startFleetWithProduct(t, 2)
	donor, successor := f.nodes["r0-0"], f.nodes["r0-1"]
	f.stopRecords("r0-0", "r0-1", "r1-0")
	f.assign(0, 1)
	f.waitUntil(time.Second, "the successor follows", func() bool { return successor.warmer.recipient.CountTransfers() > 0 })
	donor.setPrice().expectStatus(frontend.StatusOK)
	f.waitUntil(time.Second, "warm", successor.isWarm)
	successor.get(priceKey).expectFresh(2, frontend.SourceLocal)
	successor.evictAll()
	donor.process.Kill()
	successor.get(priceKey).expectNotReplaced()
}

func TestLateWriteAcknowledgementCreatesNoEntry(t *testing.T) {
	f := startFleet(t, 1)
	owner := f.nodes["r0-0"]
	f.backend.isPlain, f.backend.writeDelay = true, 100*time.Millisecond
	write := owner.setPrice()
	f.run(time.Millisecond)
	f.write(priceKey)
	write.expectStatus(frontend.StatusOK)
	owner.get(priceKey).expectValue(2, false)
}

func TestWriteBelowFloorReplacesResidentEntry(t *testing.T) {
	f := startFleet(t, 1)
	f.write(priceKey)
	f.run(time.Second)
	owner := f.nodes["r0-0"]
	f.stopRecords("r0-0")
	f.backend.writeDelay = 100 * time.Millisecond
	write := owner.setPrice()
	f.run(time.Millisecond)
	f.write(catalogKey)
	owner.get(catalogKey).expectFresh(1, frontend.SourceOrigin) // raises the floor past the write
	write.expectStatus(frontend.StatusOK)
	owner.get(priceKey).expectFresh(2, frontend.SourceLocal)
}

func TestSnapshotIsHiddenUntilReplayReachesFloor(t *testing.T) {
	f := startFleetWithProduct(t, 1)
	f.stopRecords("r0-0")
	node := f.restartOnSlowDisk(f.exportPrice(f.backend.getHead()))
	node.setPrice().expectStatus(frontend.StatusOK)
	node.evictAll()
	node.waitUntilLoaded()
	node.get(priceKey).expectNotReplaced()
	f.deliverThrough(3)
	f.run(200 * time.Millisecond)
	node.get(priceKey).expectFresh(2, frontend.SourceLocal)
}

func TestReplayedRecordIsHiddenUntilReplayReachesFloor(t *testing.T) {
	f := startFleet(t, 1)
	disk := f.exportEmptyOrigin()
	f.write(priceKey)
	f.stopRecords("r0-0")
	node := f.startNode("r0-0", disk)
	node.waitUntilLoaded()
	node.setPrice().expectStatus(frontend.StatusOK)
	node.evictAll()
	f.deliverThrough(1)
	f.run(200 * time.Millisecond)
	node.get(priceKey).expectNotReplaced()
}

func TestChunkOfLaggingDonorDoesNotTakeNodeBackwards(t *testing.T) {
	for name, learnVersion := range map[string]func(*testFleet, *testNode){
		"invalidation": func(f *testFleet, _ *testNode) {
			f.stopRecords("r1-0")
			f.writeUnseen(priceKey)
		},
		"own write": func(f *testFleet, node *testNode) {
			f.stopRecords("r0-0", "r1-0")
			node.setPrice().expectStatus(frontend.StatusOK)
			node.evictAll()
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFleetWithProduct(t, 2)
			node := f.startNode("r0-0", vfs.NewMem())
			node.waitForChunkRequest(true) // priceKey is not hot, so only the next request covers it
			learnVersion(f, node)
			f.run(300 * time.Millisecond)
			node.get(priceKey).expectNotReplaced()
		})
	}
}

func TestChunkWithUnusableEvidenceIsDiscarded(t *testing.T) {
	for name, evidence := range map[string]wire.Evidence{"below the floor": {LogID: 1}, "another log": {LogID: 2, AsOf: 100}} {
		t.Run(name, func(t *testing.T) {
			f := startFleetWithProduct(t, 2)
			editMessages(f, func(chunk *wire.TransferChunk) {
				chunk.Entries, chunk.Filter, chunk.Evidence = nil, encodeEmptyFilter(), evidence
			})
			node := f.startNode("r0-0", vfs.NewMem())
			f.run(time.Second)
			node.get(priceKey).expectFresh(1, frontend.SourcePeer)
		})
	}
	t.Run("more keys than the fence holds", func(t *testing.T) {
		f := startFleetWithProduct(t, 2)
		node := f.startNode("r0-0", vfs.NewMem())
		node.waitForChunkRequest(false)
		f.stopRecords("r1-0")
		for index := range 5000 {
			f.writeUnseen(fmt.Sprint("other:{1}", index))
		}
		f.writeUnseen(priceKey)
		f.run(300 * time.Millisecond)
		node.get(priceKey).expectNotReplaced()
	})
}

func TestFilterLearnsOwnWriteBeforeItsRecord(t *testing.T) {
	f, owner := startFleetWithFilters(t)
	f.stopRecords("r0-0")
	owner.setPrice().expectStatus(frontend.StatusOK)
	owner.evictAll()
	owner.get(priceKey).expectValue(1, false)
}

func TestDonorsFilterLearnsKeysWrittenDuringItsTransfer(t *testing.T) {
	f := startFleet(t, 2)
	f.waitUntil(time.Second, "the restored donor", f.startNode("r1-0", f.exportEmptyOrigin()).isWarm)
	node := f.startNode("r0-0", vfs.NewMem())
	node.waitForChunkRequest(true)
	f.stopRecords("r1-0")
	f.writeUnseen(priceKey)
	f.waitUntil(time.Second, "the filter", func() bool { return node.partitions.filters.GetFilter(pricePartition) != nil })
	f.stopRecords()
	node.get(priceKey).expectValue(1, false)
}

func TestReplyDoesNotFollowLaterAcknowledgement(t *testing.T) {
	f := startFleet(t, 1)
	node := f.nodes["r0-1"]
	f.stopRecords("r0-0")
	f.write(priceKey)
	f.backend.originLatency, f.backend.writeDelay = 300*time.Millisecond, 50*time.Millisecond
	node.get(priceKey)
	f.run(time.Millisecond)
	write := node.setPrice()
	f.run(time.Millisecond)
	// The acknowledgement is below this read's head, so the fill outlives it.
	f.write(catalogKey)
	node.getPriceStrictly()
	write.expectStatus(frontend.StatusOK)
	node.get(priceKey).expectNotReplaced()
}
