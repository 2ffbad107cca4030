package cache

import (
	"testing"
	"time"

	"example.com/lodestar/internal/frontend"
)

func startFleetWithProduct(t *testing.T, regionCount int) *testFleet {
	t.Helper()
	f := startFleet(t, regionCount)
	f.write(priceKey)
	f.write(catalogKey)
	f.run(time.Second)
	return f
}

func TestNodeWithoutHeadsRefusesPriceAndMarksCatalog(t *testing.T) {
	f := startFleetWithProduct(t, 1)
	f.backend.withoutHeads = []string{"r0-0", "r0-1"}
	f.run(1950 * time.Millisecond)
	for _, name := range f.backend.withoutHeads {
		node := f.nodes[name]
		node.get(priceKey).expectStatus(frontend.StatusRefused)
		node.get(catalogKey).expectValue(1, true)
		node.start(frontend.Request{Key: []byte(catalogKey)}).expectStatus(frontend.StatusRefused)
		node.start(frontend.Request{Key: []byte(catalogKey), AllowsStale: true, IsStrict: true}).expectStatus(frontend.StatusRefused)
		if node.IsReady() {
			t.Fatalf("%s is ready without a head", name)
		}
	}
	f.run(time.Minute)
	f.nodes["r0-0"].get(catalogKey).expectStatus(frontend.StatusRefused)
	f.backend.withoutHeads = nil
	f.run(200 * time.Millisecond)
	f.nodes["r0-0"].get(priceKey).expectFresh(1, frontend.SourceLocal)
	f.expectOriginReads(0)
}

// Heads renew the lease of each name while the subscription lags, so only the
// entry's age ends the marked-stale replies.
func TestMarkedStaleRepliesEndAtMaxStaleWhileHeadsArrive(t *testing.T) {
	f := startFleetWithProduct(t, 1)
	f.stopRecords("r0-0")
	f.backend.refusesFetches = true
	f.write(catalogKey)
	owner, nonOwner := f.nodes["r0-0"], f.nodes["r0-1"]
	f.run(owner.options.MaxStaleByFamily["catalog"] - 3*time.Second)
	owner.get(catalogKey).expectValue(1, true)
	nonOwner.get(catalogKey).expectValue(1, true)
	f.run(3 * time.Second)
	for _, node := range []*testNode{owner, nonOwner} {
		node.get(catalogKey).expectStatus(frontend.StatusRefused)
		f.requireNoError(node.lease.Check())
	}
}

func TestReplacedVersionIsNeverMarkedStale(t *testing.T) {
	f := startFleetWithProduct(t, 1)
	f.backend.refusesFetches = true
	f.writeUnseen(catalogKey)
	f.run(10 * time.Millisecond)
	f.nodes["r0-0"].get(catalogKey).expectStatus(frontend.StatusRefused)
}

func TestLaggingSubscriptionProvesNothing(t *testing.T) {
	f := startFleetWithProduct(t, 2)
	f.backend.withoutRecords = []string{"r0-0"}
	f.write(priceKey)
	f.run(2 * time.Second)
	f.nodes["r0-0"].get(priceKey).expectFresh(2, frontend.SourcePeer)
	f.expectOriginReads(0)
}

func TestProofCountsFromWhenItsQueryWasSent(t *testing.T) {
	f := startFleetWithProduct(t, 1)
	f.backend.headDelay = 1500 * time.Millisecond
	f.run(200 * time.Millisecond)
	f.backend.withoutRecords = []string{"r0-0"}
	f.write(priceKey)
	f.run(2 * time.Second)
	f.nodes["r0-0"].get(priceKey).expectNotReplaced()
}

func TestLateWaiterIsJudgedByItsOwnStart(t *testing.T) {
	f := startFleet(t, 1)
	f.writeUnseen(priceKey)
	f.run(time.Second)
	f.backend.originLatency, f.backend.withoutRecords = 2500*time.Millisecond, []string{"r0-0"}
	owner := f.nodes["r0-0"]
	// Overlapping reads keep the first fill registered until its reply arrives.
	owner.get(priceKey)
	f.run(10 * time.Millisecond)
	f.write(priceKey)
	for range 4 {
		f.run(500 * time.Millisecond)
		owner.get(priceKey)
	}
	owner.get(priceKey).expectNotReplaced()
}

func TestForwardedValueKeepsItsAge(t *testing.T) {
	runOnBothFetchPaths(t, 1, func(f *testFleet) {
		f.backend.withoutRecords = []string{"r0-0"}
		f.write(priceKey)
		f.run(1500 * time.Millisecond)
		readUntilCopied(f.nodes["r0-1"], 1)
		f.run(500 * time.Millisecond)
		f.nodes["r0-1"].get(priceKey).expectNotReplaced()
	})
}

func TestPausedNodeDoesNotTrustItsOldProof(t *testing.T) {
	f := startFleetWithProduct(t, 2)
	owner := f.nodes["r0-0"]
	owner.process.Pause()
	f.write(priceKey)
	f.run(2 * time.Second)
	c := owner.get(priceKey)
	owner.process.Resume()
	c.expectValue(2, false)
}
