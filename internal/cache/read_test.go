package cache

import (
	"fmt"
	"testing"
	"time"

	"example.com/lodestar/internal/cache/fill"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/routing"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/placement"
)

func TestMissGoesToOriginOnceThenToPeers(t *testing.T) {
	f := startFleet(t, 3)
	f.writeUnseen(priceKey)
	var calls []*call
	for range 500 {
		calls = append(calls, f.nodes["r0-0"].get(priceKey), f.nodes["r0-1"].get(priceKey))
	}
	for _, c := range calls {
		c.expectFresh(1, frontend.SourceOrigin)
	}
	f.nodes["r0-0"].get(priceKey).expectFresh(1, frontend.SourceLocal)
	f.nodes["r1-1"].get(priceKey).expectFresh(1, frontend.SourcePeer)
	f.nodes["r1-0"].get(priceKey).expectFresh(1, frontend.SourceLocal)
	f.expectOriginReads(1)
}

func TestRecordsInstallValuesAndTombstones(t *testing.T) {
	f := startFleet(t, 1)
	owner := f.nodes["r0-0"]
	owner.get(priceKey).expectAbsent(0)
	owner.get(priceKey).expectAbsent(0)
	f.write(priceKey)
	f.run(10 * time.Millisecond)
	owner.get(priceKey).expectFresh(1, frontend.SourceLocal)
	f.backend.commit(priceKey, nil)
	f.run(10 * time.Millisecond)
	owner.get(priceKey).expectAbsent(2)
	f.expectOriginReads(1)
}

func TestHitPathDoesNotAllocate(t *testing.T) {
	for _, size := range []int{32, keyspace.MaxValueBytes} {
		f := startFleet(t, 1)
		f.backend.commit(priceKey, make([]byte, size))
		f.run(time.Second)
		owner := f.nodes["r0-0"]
		reader, keys, results := owner.NewLocalReader(), [][]byte{[]byte(priceKey)}, make([]frontend.Result, 1)
		allocationCount := testing.AllocsPerRun(100, func() { reader.ReadLocal(owner.process.Now(), keys, results) })
		if allocationCount != 0 || len(results[0].Value) != size {
			t.Fatalf("allocationCount = %v with %d value bytes, expected 0 with %d", allocationCount, len(results[0].Value), size)
		}
	}
}

func TestStrictAndMinVersionSeeWritesThatTheLogHasNotDelivered(t *testing.T) {
	for _, name := range []string{"r0-0", "r0-1"} {
		f := startFleet(t, 1)
		f.write(priceKey)
		f.run(time.Second)
		f.backend.withoutRecords = []string{"r0-0"}
		f.write(priceKey)
		node := f.nodes[name]
		node.get(priceKey).expectValue(1, false)
		strict := node.start(frontend.Request{Key: []byte(priceKey), IsStrict: true})
		bounded := node.start(frontend.Request{Key: []byte(priceKey), MinVersion: 2})
		f.run(200 * time.Millisecond)
		f.backend.withoutRecords = nil
		strict.expectValue(2, false)
		bounded.expectValue(2, false)
		node.start(frontend.Request{Key: []byte(priceKey), MinVersion: 3}).expectStatus(frontend.StatusInvalid)
		f.expectOriginReads(0)
	}
}

func TestStrictIgnoresHeadQueriedBeforeIt(t *testing.T) {
	f := startFleet(t, 1)
	f.write(priceKey)
	f.backend.headDelay = 300 * time.Millisecond
	f.run(time.Second)
	f.backend.withoutRecords = []string{"r0-0"}
	f.write(priceKey)
	f.nodes["r0-0"].start(frontend.Request{Key: []byte(priceKey), IsStrict: true}).expectNotReplaced()
}

func TestStalledOwnerIsBypassedWithinFreshLatency(t *testing.T) {
	f := startFleet(t, 2)
	f.write(priceKey)
	f.run(time.Second)
	f.nodes["r0-0"].process.Pause()
	if c := f.nodes["r0-1"].get(priceKey).expectFresh(1, frontend.SourcePeer); c.latency > 150*time.Millisecond {
		t.Fatalf("latency = %v, expected at most 150ms", c.latency)
	}
	f.expectOriginReads(0)
}

func TestNodesThatNameEachOtherAsOwnerBothReply(t *testing.T) {
	f := startFleet(t, 1)
	f.writeUnseen(priceKey)
	f.assign(1, placement.NoNode)
	f.backend.placement.Epoch = 1 // only r0-0 gets this map
	first, second := f.nodes["r0-0"], f.nodes["r0-1"]
	swapped := *f.backend.placement
	swapped.Epoch = 2
	first.process.Do(func() { first.handlePlacement(&wire.Placement{LogID: 1, Map: wire.Append(nil, &swapped)}) })
	firstCall, secondCall := first.get(priceKey), second.get(priceKey)
	firstCall.expectValue(1, false)
	secondCall.expectValue(1, false)
	f.backend.placement = &swapped // the maps agree
	f.run(time.Second)
	first.get(priceKey).expectValue(1, false)
	second.get(priceKey).expectFresh(1, frontend.SourceLocal)
}

func TestBusyPeerDoesNotCauseOriginRead(t *testing.T) {
	f := startFleet(t, 2)
	f.writeUnseen(priceKey)
	f.nodes["r0-0"].get(priceKey).expectFresh(1, frontend.SourceOrigin)
	f.backend.withoutRecords = []string{"r0-0"}
	f.write("price:{2}")
	f.run(3 * time.Second)
	f.nodes["r1-0"].get(priceKey).expectStatus(frontend.StatusRefused)
	f.expectOriginReads(1)
}

func TestWarmRegionDoesNotWaitForAnOwnerThatIsBehindTheLog(t *testing.T) {
	f := startFleetWithProduct(t, 3)
	f.stopRecords("r1-0")
	f.writeUnseen(priceKey)
	f.run(3 * time.Second)
	if !f.nodes["r1-0"].log.HasRecentHead() {
		t.Fatal("r1-0 has no recent head, expected it to lack only records")
	}
	f.nodes["r0-0"].get(priceKey).expectFresh(2, frontend.SourceOrigin)
	f.expectOriginReads(1)
}

func TestOnlyLastingStallOfPeerCausesOriginRead(t *testing.T) {
	f := startFleet(t, 2)
	f.writeUnseen(priceKey)
	f.nodes["r0-0"].get(priceKey).expectFresh(1, frontend.SourceOrigin)
	f.nodes["r0-0"].process.Pause()
	c := f.nodes["r1-0"].get(priceKey)
	f.run(300 * time.Millisecond)
	f.nodes["r0-0"].process.Resume()
	c.expectFresh(1, frontend.SourcePeer)
	f.expectOriginReads(1)

	f.nodes["r0-0"].process.Pause()
	f.nodes["r1-0"].get(catalogKey).expectAbsent(0)
}

func TestOriginFetchOutlivesWaiterThatIsNearItsDeadline(t *testing.T) {
	f := startFleet(t, 1)
	f.writeUnseen(priceKey)
	f.backend.headDelay, f.backend.originLatency = 900*time.Millisecond, 200*time.Millisecond
	owner := f.nodes["r0-0"]
	owner.start(frontend.Request{Key: []byte(priceKey), IsStrict: true}).expectStatus(frontend.StatusRefused)
	if timeout := f.backend.lastFetch.Timeout; timeout < f.backend.originLatency {
		t.Fatalf("fetch timeout = %v, expected at least the origin latency", timeout)
	}
	f.run(200 * time.Millisecond)
	owner.get(priceKey).expectFresh(1, frontend.SourceLocal)
}

func TestAdmissionRefusalReachesEveryWaiter(t *testing.T) {
	f := startFleet(t, 1)
	f.backend.refusesFetches = true
	for _, c := range []*call{f.nodes["r0-0"].get(priceKey), f.nodes["r0-1"].get(priceKey)} {
		if c.expectStatus(frontend.StatusRefused); c.RetryAfter != time.Second || c.Reason != frontend.ReasonOverBudget {
			t.Fatalf("result = %+v, expected admission's retry-after and reason", c.Result)
		}
	}
}

func TestFillsPastTheLimitAreRefusedAtOnce(t *testing.T) {
	f := startFleet(t, 1)
	f.backend.originLatency = 500 * time.Millisecond
	owner := f.nodes["r0-0"]
	for index := range owner.options.Memory.MaxFillCount {
		owner.Submit(&frontend.Request{Key: fmt.Appendf(nil, "k%d", index), ReceivedAt: owner.process.Now(), Done: func(frontend.Result) {}})
	}
	if c := owner.get(priceKey); c.Status != frontend.StatusRefused {
		t.Fatalf("result = %+v, expected an immediate refusal", c.Result)
	}
	f.run(time.Second)
	owner.get(priceKey).expectAbsent(0)
	if owner.fills.GetCount() != 0 || owner.fills.GetFetchCount() != 0 || owner.fills.GetWaiterCount() != 0 {
		t.Fatalf("%d fills, %d fetches and %d waiters remain, expected none", owner.fills.GetCount(), owner.fills.GetFetchCount(), owner.fills.GetWaiterCount())
	}
}

func TestConnectionThatMissesOnAbsentKeysBecomesLowPriority(t *testing.T) {
	f := startFleet(t, 1)
	crawler := new(frontend.Session)
	for index := range frontend.MaxAbsentMissScore {
		f.nodes["r0-1"].start(frontend.Request{Key: fmt.Appendf(nil, "k%d", index), Session: crawler}).expectAbsent(0)
	}
	wasLowPriority := f.backend.lastFetch.IsLowPriority
	f.nodes["r0-1"].start(frontend.Request{Key: []byte(priceKey), Session: new(frontend.Session)}).expectAbsent(0)
	if !wasLowPriority || f.backend.lastFetch.IsLowPriority {
		t.Fatalf("IsLowPriority = %v for the crawler and %v for another session, expected true and false", wasLowPriority, f.backend.lastFetch.IsLowPriority)
	}
}

// readUntilCopied reads priceKey through node until the node holds a hot copy.
func readUntilCopied(node *testNode, version keyspace.Version) {
	node.fleet.Helper()
	for range 100 {
		node.get(priceKey).expectValue(version, false)
	}
	node.get(priceKey).expectFresh(version, frontend.SourceLocal)
}

func TestHotCopyIsRefreshedAheadOfExpiry(t *testing.T) {
	f := startFleet(t, 1)
	f.write(priceKey)
	f.run(time.Second)
	node := f.nodes["r0-1"]
	readUntilCopied(node, 1)
	f.write(priceKey)
	for range 300 {
		f.run(10 * time.Millisecond)
		if c := node.get(priceKey); c.Status != frontend.StatusOK || c.Source != frontend.SourceLocal {
			t.Fatalf("result = %+v, expected a local answer without waiting", c.Result)
		}
	}
	node.get(priceKey).expectFresh(2, frontend.SourceLocal)
}

func TestHotCopyYieldsToOwnWriteAndExpires(t *testing.T) {
	f := startFleet(t, 1)
	f.write(priceKey)
	f.run(time.Second)
	node := f.nodes["r0-1"]
	readUntilCopied(node, 1)
	node.setPrice().expectStatus(frontend.StatusOK)
	node.get(priceKey).expectValue(2, false)
	readUntilCopied(node, 2)
	f.world.IsBlocked = func(_, to rpc.Address) bool { return to.HostPort == "r0-1" }
	f.write(priceKey)
	f.run(2 * time.Second)
	node.get(priceKey).expectStatus(frontend.StatusRefused)
}

func TestUrgentFillOfNewKeyDoesNotWaitForStalledOwner(t *testing.T) {
	for _, readCount := range []int{fill.UrgentReadCount - 1, fill.UrgentReadCount} {
		f := startFleet(t, 3)
		f.writeUnseen(priceKey)
		f.run(time.Second)
		f.nodes["r1-0"].process.Pause()
		var last *call
		for range readCount {
			last = f.nodes["r0-0"].get(priceKey)
		}
		latency := last.expectFresh(1, frontend.SourceOrigin).latency
		if hasWaited := latency >= routing.BriefStallDuration; hasWaited != (readCount < fill.UrgentReadCount) {
			t.Errorf("latency of %d reads = %v, expected at least %v only below %d reads", readCount, latency, routing.BriefStallDuration, fill.UrgentReadCount)
		}
		f.expectOriginReads(1)
	}
}

func TestKeyThatTwoCompleteCopiesLackDoesNotWaitForASlowOwner(t *testing.T) {
	f := startFleet(t, 3)
	f.writeUnseen(priceKey)
	f.run(fill.MaxRefillPause + time.Second)
	f.nodes["r1-0"].process.Pause()
	if c := f.nodes["r0-0"].get(priceKey).expectFresh(1, frontend.SourceOrigin); c.latency > 105*time.Millisecond {
		t.Errorf("latency = %v, expected at most 105ms: one round trip, a margin and a tick", c.latency)
	}
	f.expectOriginReads(1)
}
