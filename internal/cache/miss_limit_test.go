package cache

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/lodestar/internal/cache/fill"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/verify/testsize"
)

// floodRate is the reads per second of floodMisses.
const floodRate = 5000

// floodResult counts the outcomes of a flood, and the fetches that the fleet sent meanwhile.
type floodResult struct {
	answeredCount, immediateRefusalCount int
	lookupCount, originFetchCount        int
}

// floodMisses reads keys that were never read before. It calls onStep, if any, every 10 ms.
func (n *testNode) floodMisses(duration time.Duration, session *frontend.Session, onStep func()) (result floodResult) {
	const stepsPerSecond = 100
	f := n.fleet
	f.world.OnDeliver = func(_, _ rpc.Address, _ []byte, message wire.Message) {
		if fetch, isFetch := message.(*wire.Fetch); isFetch && fetch.Mode == wire.FetchLookup {
			result.lookupCount++
		} else if isFetch && fetch.Mode == wire.FetchOrigin {
			result.originFetchCount++
		}
	}
	var calls []*call
	for range duration * stepsPerSecond / time.Second {
		for range floodRate / stepsPerSecond {
			key := fmt.Appendf(nil, "price:{%v-%d}", f.world.GetElapsed(), len(calls))
			calls = append(calls, n.start(frontend.Request{Key: key, Session: session}))
		}
		if onStep != nil {
			onStep()
		}
		f.run(time.Second / stepsPerSecond)
	}
	f.world.OnDeliver = nil
	for _, c := range calls {
		switch {
		case c.wait().Status == frontend.StatusOK:
			result.answeredCount++
		case c.Reason != frontend.ReasonOverBudget || c.RetryAfter <= 0:
			f.Fatalf("result = %+v, expected a refusal for the budget with a retry-after", c.Result)
		case c.latency == 0:
			result.immediateRefusalCount++
		}
	}
	return result
}

// startOverloadedFleet returns the owner in r0 of an empty fleet, after 3 s of overload.
func startOverloadedFleet(t *testing.T, budget int) (*testFleet, *testNode) {
	f := startFleet(t, 3)
	f.backend.budget = budget
	f.nodes["r0-0"].floodMisses(3*time.Second, nil, nil)
	return f, f.nodes["r0-0"]
}

// cacheElsewhere makes count keys of floodMisses's family resident on r1-0 only.
func (f *testFleet) cacheElsewhere(count int) (keys []string) {
	var calls []*call
	for item := range count {
		keys = append(keys, fmt.Sprintf("price:{cached-%d}", item))
		f.writeUnseen(keys[item])
		calls = append(calls, f.nodes["r1-0"].get(keys[item]))
	}
	for _, c := range calls {
		c.expectFresh(1, frontend.SourceOrigin)
	}
	return keys
}

func TestEmptyFleetRefusesExcessMissesWithoutMessages(t *testing.T) {
	testsize.SkipIfShort(t)
	t.Parallel()
	const budget, seconds = 200, 5
	f, node := startOverloadedFleet(t, budget)
	readCount := f.backend.originReadCount
	result := node.floodMisses(seconds*time.Second, nil, nil)
	if used := f.backend.originReadCount - readCount; used < budget*seconds*95/100 {
		t.Errorf("origin reads = %d, expected at least 95%% of %d", used, budget*seconds)
	}
	pursuedLimit := (fill.MissTokenRate+fill.TokensPerOriginHit*budget)*seconds + fill.MaxMissTokens
	if result.originFetchCount > pursuedLimit || result.lookupCount > 2*pursuedLimit || result.immediateRefusalCount < floodRate*seconds-pursuedLimit {
		t.Errorf("result = %+v, expected at most %d misses to leave the node", result, pursuedLimit)
	}
}

func TestBrokenFamilyLimitsOnlyItsOwnMisses(t *testing.T) {
	f := startFleet(t, 3)
	node := f.nodes["r0-0"]
	f.backend.brokenFamily = "price"
	limitedCount := 0
	for round := range 10 {
		var calls []*call
		for item := range 200 {
			calls = append(calls, node.get(fmt.Sprintf("price:{%d-%d}", round, item)))
		}
		if result := node.get(fmt.Sprintf("stock:{%d}", round)).wait(); result.Status != frontend.StatusOK {
			t.Fatalf("a miss of another family was refused with %q, expected an answer", result.Reason)
		}
		for _, c := range calls {
			if c.wait().Status == frontend.StatusRefused && c.latency == 0 {
				limitedCount++
			}
		}
	}
	if limitedCount < 1000 {
		t.Errorf("%d of 2000 misses of the broken family were refused at once, expected at least 1000", limitedCount)
	}
}

func TestRetryAfterCoversLocalRefusals(t *testing.T) {
	testsize.SkipIfShort(t)
	_, node := startOverloadedFleet(t, 1)
	var retryAfters []time.Duration
	for item := range 1000 {
		if c := node.get(fmt.Sprint(priceKey, item)); c.Status == frontend.StatusRefused {
			retryAfters = append(retryAfters, c.RetryAfter)
		}
	}
	if mean := frontend.MaxMeanRetryAfter; slices.Min(retryAfters) < mean/2 || slices.Max(retryAfters) > mean*3/2 {
		t.Errorf("retry-afters range from %v to %v, expected within half of %v", slices.Min(retryAfters), slices.Max(retryAfters), mean)
	}
}

func TestRepeatedMissPassesTheLimit(t *testing.T) {
	testsize.SkipIfShort(t)
	f, node := startOverloadedFleet(t, 1)
	f.writeUnseen(priceKey)
	var calls []*call
	isFetched := false
	node.floodMisses(time.Second, nil, func() {
		if len(calls) < 2 {
			calls = append(calls, node.get(priceKey))
			isFetched = node.fills.Find(pricePartition, []byte(priceKey)) != nil
		}
	})
	if calls[0].latency != 0 || !isFetched {
		t.Errorf("first read took %v and isFetched = %v, expected an immediate refusal and then a fill", calls[0].latency, isFetched)
	}
}

func TestMissLimitEndsWithTheOverload(t *testing.T) {
	testsize.SkipIfShort(t)
	t.Parallel()
	f, node := startOverloadedFleet(t, 200)
	f.backend.budget = 0
	node.floodMisses(fill.MissLimitDuration, nil, nil)
	if result := node.floodMisses(time.Second, nil, nil); result.answeredCount != floodRate {
		t.Errorf("result = %+v, expected %d answers", result, floodRate)
	}
}

func TestLowPriorityMissesAreLimited(t *testing.T) {
	testsize.SkipIfShort(t)
	f := startFleet(t, 3)
	f.backend.refusesFetches = true
	node, crawler := f.nodes["r0-0"], &frontend.Session{AbsentMissScore: frontend.MaxAbsentMissScore}
	node.floodMisses(2*time.Second, crawler, nil)
	if result, limit := node.floodMisses(time.Second, crawler, nil), 2*fill.MissTokenRate; result.originFetchCount == 0 || result.originFetchCount > limit {
		t.Errorf("fetches from admission = %d, expected 1 to %d", result.originFetchCount, limit)
	}
}

func TestLowPriorityRefusalsLimitNoOtherMiss(t *testing.T) {
	testsize.SkipIfShort(t)
	f := startFleet(t, 3)
	f.backend.refusesFetches = true
	node := f.nodes["r0-0"]
	node.floodMisses(time.Second, &frontend.Session{AbsentMissScore: frontend.MaxAbsentMissScore}, nil)
	f.backend.refusesFetches = false
	if result := node.floodMisses(time.Second/2, nil, nil); result.answeredCount != floodRate/2 {
		t.Errorf("result = %+v, expected %d answers", result, floodRate/2)
	}
}

func TestOverloadRefusesNoKeyOfAWarmPeer(t *testing.T) {
	testsize.SkipIfShort(t)
	t.Parallel()
	for name, prepare := range map[string]func(*testFleet){
		"the origin has caught up": func(f *testFleet) { f.run(fill.MaxRefillPause) },
		"the peer returns with a snapshot": func(f *testFleet) {
			f.nodes["r1-0"].saveNow()
			f.backend.refusesFetches = true
			f.nodes["r0-0"].floodMisses(time.Second, nil, nil)
			f.waitUntil(time.Second, "the restored node", f.startNode("r1-0", f.nodes["r1-0"].disk).isWarm)
			// The other owners tell it that they are refilling, which it must not adopt.
			f.nodes["r1-0"].floodMisses(time.Second, nil, nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFleet(t, 3)
			keys, node := f.cacheElsewhere(100), f.nodes["r0-0"]
			prepare(f)
			f.backend.refusesFetches = true
			node.floodMisses(time.Second, nil, nil)
			var calls []*call
			result := node.floodMisses(time.Second, nil, func() { calls = append(calls, node.get(keys[len(calls)])) })
			for _, c := range calls {
				c.expectFresh(1, frontend.SourcePeer)
			}
			if limit := 2 * fill.MissTokenRate; result.originFetchCount > limit {
				t.Errorf("fetches from admission = %d, expected at most %d", result.originFetchCount, limit)
			}
		})
	}
}

func TestRefillingNodeAsksPeersThatHoldItsMisses(t *testing.T) {
	testsize.SkipIfShort(t)
	t.Parallel()
	f := startFleet(t, 3)
	keys, node := f.cacheElsewhere(3000), f.nodes["r0-0"]
	f.backend.refusesFetches = true
	node.floodMisses(time.Second, nil, nil)
	// A quarter of the misses are now on the peer, in random order.
	var calls []*call
	for index, key := range keys {
		for range f.world.Random().IntN(7) {
			node.get(fmt.Sprintf("price:{%d}", f.world.Random().Uint64()))
		}
		calls = append(calls, node.get(key))
		if index%2 == 0 {
			f.run(2 * time.Millisecond)
		}
	}
	for _, c := range calls[len(calls)/2:] {
		c.expectFresh(1, frontend.SourcePeer)
	}
}

func TestUrgentFillAsksAllRegionsAtOnce(t *testing.T) {
	const roundTrip = 60 * time.Millisecond
	for readCount, expected := range map[int]time.Duration{fill.UrgentReadCount - 1: 2 * roundTrip, fill.UrgentReadCount: roundTrip} {
		f := startFleet(t, 3)
		f.writeUnseen(priceKey)
		f.run(time.Second)
		node := f.nodes["r0-0"]
		node.partitions.locateKey([]byte(priceKey)).IsWarm = false
		var last *call
		for range readCount {
			last = node.get(priceKey)
		}
		if latency := last.expectFresh(1, frontend.SourceOrigin).latency; latency.Truncate(10*time.Millisecond) != expected {
			t.Errorf("latency of %d reads = %v, expected %v", readCount, latency, expected)
		}
		f.expectOriginReads(1)
	}
}

// Admission can apply a family's weight only to the misses that it receives.
func TestMissLimitPassesMissesOfSmallFamilyToAdmission(t *testing.T) {
	testsize.SkipIfShort(t)
	f := startFleet(t, 1)
	f.backend.budget = 500
	const priceReadCount = 200
	receivedCount := 0
	editMessages(f, func(fetch *wire.Fetch) {
		if bytes.HasPrefix(fetch.Key, []byte(priceKey)) {
			receivedCount++
		}
	})
	for index := range priceReadCount {
		for offset := range 100 {
			f.nodes["r0-0"].get(fmt.Sprint(catalogKey, 100*index+offset))
		}
		f.nodes["r0-0"].get(fmt.Sprint(priceKey, index))
		f.run(10 * time.Millisecond)
	}
	if receivedCount < priceReadCount*9/10 {
		t.Errorf("admission received %d of %d price misses, expected at least 90%%", receivedCount, priceReadCount)
	}
}

func TestFamiliesShareTheRateOfRefusedMisses(t *testing.T) {
	testsize.SkipIfShort(t)
	f := startFleet(t, 1)
	f.backend.refusesFetches = true
	countFetches := func(duration time.Duration) (fetchCount int) {
		editMessages(f, func(*wire.Fetch) { fetchCount++ })
		for range duration / (10 * time.Millisecond) {
			for family := range 10 {
				for offset := range 5 {
					f.nodes["r0-0"].get(fmt.Sprintf("family%d:{%v-%d}", family, f.world.GetElapsed(), offset))
				}
			}
			f.run(10 * time.Millisecond)
		}
		return fetchCount
	}
	countFetches(2 * time.Second)
	if fetchCount := countFetches(time.Second); fetchCount == 0 || fetchCount > 2*fill.MissTokenRate {
		t.Errorf("fetches from admission = %d, expected 1 to %d", fetchCount, 2*fill.MissTokenRate)
	}
}
