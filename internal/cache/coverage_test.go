package cache

import (
	"slices"
	"testing"
	"time"

	"example.com/lodestar/internal/cache/fill"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/placement"
)

func TestFormerOwnerForgetsEntriesAndFilter(t *testing.T) {
	f, node := startFleetWithFilters(t)
	f.write(catalogKey)
	f.run(time.Second)
	f.assign(1, placement.NoNode)
	f.run(time.Second)
	f.write(catalogKey)
	f.write(priceKey)
	f.run(time.Second)
	f.assign(0, placement.NoNode)
	f.run(2 * time.Second)
	node.get(catalogKey).expectValue(2, false)
	node.get(priceKey).expectValue(1, false)
}

func TestFillFromBeforeOwnershipIsNotCovered(t *testing.T) {
	f := startFleet(t, 1)
	node := f.nodes["r0-1"]
	f.stopRecords("r0-0")
	f.write(priceKey)
	f.backend.originLatency = 500 * time.Millisecond
	early := node.get(priceKey)
	f.run(10 * time.Millisecond)
	f.write(priceKey)
	f.run(200 * time.Millisecond)
	f.assign(1, placement.NoNode)
	early.expectValue(1, false)
	f.run(2 * time.Second)
	node.get(priceKey).expectValue(2, false)
}

func TestNewLogEndsCoverage(t *testing.T) {
	f := startFleetWithProduct(t, 1)
	f.write(priceKey)
	f.backend.replaceLog()
	f.run(2 * time.Second)
	f.nodes["r0-0"].get(priceKey).expectValue(2, false)
}

func TestNewLogEndsCopiesAndFills(t *testing.T) {
	f := startFleetWithProduct(t, 1)
	node := f.nodes["r0-1"]
	readUntilCopied(node, 1)
	f.backend.originLatency = 500 * time.Millisecond
	miss := node.get("stock:{1}")
	f.run(time.Millisecond)
	f.write(priceKey)
	f.backend.replaceLog()
	if miss.expectStatus(frontend.StatusRefused); miss.Reason != fill.ReasonLogReplaced {
		t.Fatalf("reason = %q, expected %q", miss.Reason, fill.ReasonLogReplaced)
	}
	node.getPriceStrictly().expectValue(2, false)
}

func TestDelayedHeadOfReplacedLogIsIgnored(t *testing.T) {
	f := startFleetWithProduct(t, 1)
	f.backend.headDelay = 500 * time.Millisecond
	f.run(200 * time.Millisecond)
	f.backend.headDelay = 0
	f.backend.replaceLog()
	f.run(time.Second)
	f.expectCounter(f.nodes["r0-0"].metrics.logGaps, 1)
}

func TestSnapshotOfAnotherLogIsIgnored(t *testing.T) {
	f := startFleetWithProduct(t, 1)
	disk := f.exportPrice(keyspace.Offset{LogID: 2, Index: 3})
	f.write(priceKey)
	node := f.startNode("r0-0", disk)
	f.run(time.Second)
	node.get(priceKey).expectValue(2, false)
}

func TestSnapshotOfLaggingNodeIsReplayedFromItsOwnOffset(t *testing.T) {
	f := startFleetWithProduct(t, 1)
	f.stopRecords("r0-0")
	f.write(priceKey)
	f.run(time.Second)
	f.waitForSnapshot(f.nodes["r0-0"])
	node := f.startNode("r0-0", f.nodes["r0-0"].disk)
	f.stopRecords()
	f.run(time.Second)
	node.get(priceKey).expectFresh(2, frontend.SourceLocal)
}

// The other partitions have no snapshot, so they start at the head.
func TestReplayStartsAtOldestSnapshot(t *testing.T) {
	f := startFleetWithProduct(t, 1)
	disk := f.exportPrice(f.backend.getHead())
	f.write(priceKey)
	node := f.startNode("r0-0", disk)
	f.run(time.Second)
	node.get(priceKey).expectFresh(2, frontend.SourceLocal)
}

func TestPartitionGainedDuringRestoreDoesNotAdvanceOthers(t *testing.T) {
	f := startFleetWithProduct(t, 1)
	disk := f.exportPrice(f.backend.getHead())
	f.write(priceKey)
	gained := (pricePartition + 1) % keyspace.Partition(testPartitionCount)
	f.assignToFirstNode(gained)
	node := f.restartOnSlowDisk(disk)
	f.waitUntil(time.Second, "the files are listed", func() bool { return !node.snapshots.MayHaveUnusedFiles(gained) })
	f.assignToFirstNode()
	f.waitUntil(2*time.Second, "warm", node.isWarm)
	node.get(priceKey).expectFresh(2, frontend.SourceLocal)
}

func TestRecordsOfEarlierSubscriptionProveNothing(t *testing.T) {
	f := startFleetWithProduct(t, 1)
	disk := f.exportPrice(f.backend.getHead())
	f.write(priceKey)
	f.stopRecords("r0-0")
	node := f.startNode("r0-0", disk)
	node.waitUntilLoaded()
	f.run(time.Millisecond)
	c := f.backend.consumers[slices.IndexFunc(f.backend.consumers, func(c *mockConsumer) bool { return c.name == "r0-0" })]
	c.conn.Send(&wire.Records{SubscriptionID: c.subscription.ID - 1, Through: f.backend.getHead().Index})
	f.run(200 * time.Millisecond)
	node.get(priceKey).expectNotReplaced()
}
