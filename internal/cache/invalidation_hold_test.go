package cache

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/network/rpc"
)

// startHold returns a read of key, whose fill of version 1 holds the invalidation of version 2.
func startHold(f *testFleet, key string, originLatency time.Duration) *call {
	f.backend.isPlain, f.backend.originLatency = true, originLatency
	f.write(key)
	f.run(time.Second)
	read := f.nodes["r0-0"].get(key)
	f.run(time.Millisecond)
	f.write(key)
	f.nodes["r0-0"].waitForHold()
	return read
}

func (n *testNode) waitForHold() {
	n.fleet.Helper()
	n.fleet.waitUntil(10*time.Millisecond, "an invalidation is held", func() bool { return n.partitions.byID[pricePartition].HeldFrom > 0 })
}

func TestInvalidationOfResidentEntryIsNotHeld(t *testing.T) {
	f := startFleetWithProduct(t, 2)
	owner := f.nodes["r0-0"]
	f.stopRecords("r0-0")
	f.writeUnseen(priceKey)
	owner.getPriceStrictly()
	f.waitUntil(time.Second, "a lookup of the resident key", func() bool { return owner.fills.GetFetchCount() > 0 })
	f.deliverThrough(3)
	owner.getPriceStrictly().expectValue(2, false)
}

func TestHeldInvalidationIsAppliedWhenItsFillIsRefused(t *testing.T) {
	f := startFleet(t, 1)
	f.write(catalogKey)
	f.backend.refusesFetches = true
	startHold(f, priceKey, 100*time.Millisecond).expectStatus(frontend.StatusRefused)
	f.run(2 * time.Second)
	f.nodes["r0-0"].get(catalogKey).expectFresh(1, frontend.SourceLocal)
}

func TestHeldInvalidationHoldsBackProofBriefly(t *testing.T) {
	f := startFleet(t, 1)
	startHold(f, priceKey, 800*time.Millisecond)
	heldAt, p := f.nodes["r0-0"].process.Now(), &f.nodes["r0-0"].partitions.byID[pricePartition]
	f.run(200 * time.Millisecond)
	duringHold := p.GetProof().Sub(heldAt)
	f.run(200 * time.Millisecond)
	if afterHold := p.GetProof().Sub(heldAt); duringHold > 0 || afterHold <= 0 {
		t.Fatalf("the proof is %v past the record during the hold and %v after it, expected at most 0 and above 0", duringHold, afterHold)
	}
}

func TestHoldAppliesItsLatestInvalidation(t *testing.T) {
	f := startFleet(t, 1)
	owner := f.nodes["r0-0"]
	f.backend.isPlain, f.backend.originLatency = true, 100*time.Millisecond
	f.write(priceKey)
	read := owner.get(priceKey) // it overtakes the first invalidation
	owner.waitForHold()
	f.write(priceKey)
	read.expectValue(1, false)
	owner.get(priceKey).expectValue(2, false)
}

func TestChunkEntryReleasesHeldInvalidation(t *testing.T) {
	f := startFleetWithProduct(t, 2)
	node := f.startNode("r0-0", vfs.NewMem())
	node.waitForChunkRequest(false)
	fences := node.warmer.recipient.GetFences(pricePartition)
	f.stopRecords("r1-0")
	f.write(catalogKey) // the fill's floor passes the chunk's
	f.run(10 * time.Millisecond)
	node.get(priceKey)
	f.writeUnseen(priceKey)
	node.waitForHold()
	f.waitUntil(time.Second, "the chunk", func() bool { return node.warmer.recipient.GetFences(pricePartition) != fences })
	node.getPriceStrictly().expectNotReplaced()
}

func TestEntryInRefusalIsNotMarkedStaleAfterItsInvalidation(t *testing.T) {
	f := startFleet(t, 1)
	editMessages(f, func(reply *wire.FetchReply) { reply.Status, reply.Evidence.Age = wire.FetchRefused, 5*time.Second })
	startHold(f, catalogKey, 100*time.Millisecond).expectStatus(frontend.StatusRefused)
}

func TestConstantlyWrittenKeyIsReadableWithSlowOrigin(t *testing.T) {
	for _, test := range []struct{ latency, writeInterval time.Duration }{
		{300 * time.Millisecond, 20 * time.Millisecond}, {900 * time.Millisecond, 20 * time.Millisecond}, {480 * time.Millisecond, 260 * time.Millisecond},
	} {
		f := startFleet(t, 1)
		f.backend.originLatency = test.latency
		rpc.Repeat(f.backend.env, test.writeInterval, func() { f.writeUnseen(priceKey) })
		for range 10 {
			f.nodes["r0-0"].get(priceKey).expectStatus(frontend.StatusOK)
			f.run(300 * time.Millisecond)
		}
	}
}

func TestExtendedHoldKeepsOtherKeysFresh(t *testing.T) {
	f := startFleetWithProduct(t, 1)
	f.writeUnseen(priceKey)
	f.backend.originLatency = 5 * time.Second
	rpc.Repeat(f.backend.env, 20*time.Millisecond, func() { f.writeUnseen(priceKey) })
	for range 100 {
		f.run(50 * time.Millisecond)
		f.nodes["r0-0"].get(priceKey)
		if age := f.nodes["r0-0"].process.Now().Sub(f.nodes["r0-0"].partitions.byID[pricePartition].GetProof()); age > 1350*time.Millisecond {
			t.Fatalf("the proof is %v old, expected at most 1.35s", age)
		}
		f.nodes["r0-0"].get(catalogKey).expectFresh(1, frontend.SourceLocal)
	}
}

func TestCopyOfAnEarlierInvalidationDoesNotExtendAHold(t *testing.T) {
	f := startFleet(t, 1)
	read := startHold(f, priceKey, 400*time.Millisecond)
	node := f.nodes["r0-0"]
	// A transfer's chunk does this if its donor has the key as invalidated.
	node.fills.Find(pricePartition, []byte(priceKey)).Fence.Raise(1, 1)
	f.run(270 * time.Millisecond)
	if heldFrom := node.partitions.byID[pricePartition].HeldFrom; heldFrom != 0 {
		t.Fatalf("record %d is held after 270 ms, expected none", heldFrom)
	}
	read.expectFresh(2, frontend.SourceOrigin)
}
