package gateway

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/native"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/nearcache"
	"example.com/lodestar/internal/verify/testsize"
)

func TestNothingIsServedBeforeAHead(t *testing.T) {
	f := newFixture(t)
	f.expectStatus(f.read(), frontend.StatusRefused)
	f.expectStatus(f.write(testKey), frontend.StatusRefused)
}

func TestBurstCostsOneOperation(t *testing.T) {
	f := startFixture(t)
	var results []*frontend.Result
	for index := range 50000 {
		if index == 1000 {
			f.answerOperation(makeAnswer(startHead, 0))
		}
		results = append(results, f.read())
	}
	for _, result := range results {
		f.expectStatus(result, frontend.StatusOK)
	}
	if len(f.operations) != 0 {
		t.Fatalf("%d further operations were submitted, expected 0", len(f.operations))
	}
}

func TestAnswerOfALaggingNodeIsRefused(t *testing.T) {
	for name, raiseFloor := range map[string]func(*fixture) keyspace.Index{
		"the head at the start": func(*fixture) keyspace.Index { return startHead },
		"an earlier read": func(f *fixture) keyspace.Index {
			f.read()
			f.answerOperation(makeAnswer(200, 0))
			return 200
		},
		"a write": func(f *fixture) keyspace.Index { return f.write(testKey).Evidence.WrittenAt },
		"a write that others have displaced": func(f *fixture) keyspace.Index {
			writtenAt := f.write(testKey).Evidence.WrittenAt
			for index := range writesPerSlot {
				f.write(fmt.Sprint(testKey, index))
			}
			return writtenAt
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			floor := raiseFloor(f)
			f.world.Run(nearcache.Lifetime)
			lagging := f.read()
			f.answerOperation(makeAnswer(floor-1, 0))
			f.expectStatus(lagging, frontend.StatusRefused)
			current := f.read()
			f.answerOperation(makeAnswer(floor, 0))
			f.expectStatus(current, frontend.StatusOK)
		})
	}
}

func TestResultsOfAnotherLogAreNotReturned(t *testing.T) {
	f := startFixture(t)
	result, answer := f.read(), makeAnswer(200, 0)
	answer.Evidence.LogID++
	f.answerOperation(answer)
	f.expectStatus(result, frontend.StatusRefused)
	f.editWriteReply = func(reply *wire.WriteReply) { reply.WrittenAt.LogID++ }
	f.expectStatus(f.write(testKey), frontend.StatusUnknown)
}

func TestFillThatPrecedesAWriteAnswersNoLaterRead(t *testing.T) {
	f := startFixture(t)
	f.editWriteReply = func(reply *wire.WriteReply) { reply.IsRewritten = true }
	f.startHotFill()
	f.expectStatus(f.write(testKey), frontend.StatusOK)
	during := f.read()
	f.answerOperation(makeAnswer(startHead, 0))
	f.expectStatus(during, frontend.StatusPending)
	f.expectStatus(f.read(), frontend.StatusPending)
}

func TestWriteReplacesOrRemovesTheCopy(t *testing.T) {
	for isRewritten, expectedValue := range map[bool]string{false: "written", true: ""} {
		f := startFixture(t)
		f.editWriteReply = func(reply *wire.WriteReply) { reply.IsRewritten = isRewritten }
		f.startHotFill()
		f.answerOperation(makeAnswer(startHead, 0))
		f.write(testKey)
		if result := f.read(); string(result.Value) != expectedValue || (result.Status == frontend.StatusPending) != isRewritten {
			t.Errorf("isRewritten = %t: result = %+v", isRewritten, *result)
		}
	}
}

func TestAgeIsJudgedByEachReadsOwnStart(t *testing.T) {
	const delay = 200 * time.Millisecond
	f := startFixture(t)
	early := f.read()
	f.startHotFill()
	f.world.Run(delay)
	late := f.read()
	f.answerOperation(makeAnswer(startHead, clock.FreshnessBound-delay/2))
	f.expectStatus(early, frontend.StatusOK)
	f.expectStatus(late, frontend.StatusPending)
	f.expectStatus(f.read(), frontend.StatusPending)
}

func TestReadOptionsUseNoCopyAndNoOtherFill(t *testing.T) {
	for _, request := range []frontend.Request{{IsStrict: true}, {MinVersion: 200}} {
		f := startFixture(t)
		f.startHotFill()
		during := f.submit(request)
		f.answerOperation(makeAnswer(startHead, 0))
		f.expectStatus(during, frontend.StatusPending)
		f.expectStatus(f.submit(request), frontend.StatusPending)
	}
}

func TestMarkedStaleAnswerGoesOnlyToReadsThatAllowIt(t *testing.T) {
	f := startFixture(t)
	tolerant, plain := f.submit(frontend.Request{AllowsStale: true}), f.read()
	f.startHotFill()
	answer := makeAnswer(startHead, 0)
	answer.IsStale = true
	f.answerOperation(answer)
	f.expectStatus(tolerant, frontend.StatusOK)
	f.expectStatus(plain, frontend.StatusPending)
}

func TestQueueingGatewayShedsOnlyToAPeerOfItsRegion(t *testing.T) {
	for region, isExpectedToShed := range map[string]bool{"r0": true, "r1": false} {
		f := startFixture(t)
		f.peers = []native.Gateway{{Member: wire.Member{Name: "peer", Region: region, RESPAddr: "peer"}, Weight: fullWeight}}
		for range 300 {
			f.shedder.ShouldShed(f.GetNow(), 300*time.Millisecond)
			f.world.Run(10 * time.Millisecond)
		}
		hasExpectedWeight := f.announced.Weight == fullWeight
		if isExpectedToShed {
			hasExpectedWeight = f.announced.Weight <= fullWeight/4
		}
		if !hasExpectedWeight || (f.shedCount > 0) != isExpectedToShed || f.gateway.IsReady() == isExpectedToShed || len(f.gateway.GetGateways()) != 2 {
			t.Errorf("with a peer in %s: weight %d, %d sheddings, readiness %v, directory %v", region, f.announced.Weight, f.shedCount, f.gateway.CheckReady(), f.gateway.GetGateways())
		}
	}
}

func TestQueueingGatewayFallsToTheWeightOfMostPeers(t *testing.T) {
	const commonWeight = fullWeight / 5
	for _, highestWeight := range []uint16{commonWeight, fullWeight} {
		f := startFixture(t)
		for _, weight := range []uint16{0, 0, 0, commonWeight, commonWeight, highestWeight} {
			f.peers = append(f.peers, native.Gateway{Member: wire.Member{Name: "peer", Region: "r0", RESPAddr: "peer"}, Weight: weight})
		}
		for range 300 {
			f.shedder.ShouldShed(f.GetNow(), 300*time.Millisecond)
			f.world.Run(10 * time.Millisecond)
		}
		if f.announced.Weight != commonWeight || f.shedCount > 0 {
			t.Errorf("highestWeight %d: weight %d and %d sheddings, expected %d and 0", highestWeight, f.announced.Weight, f.shedCount, commonWeight)
		}
	}
}

func TestReadOutlastsTheEarlierDeadlineOfItsFill(t *testing.T) {
	f := startFixture(t)
	timeout := frontend.Result{Status: frontend.StatusRefused, Code: frontend.RefusalTimeout}
	first, second, third := f.submit(frontend.Request{Deadline: f.GetNow().Add(5 * time.Millisecond)}), f.read(), f.read()
	f.answerOperation(timeout)
	f.expectStatus(first, frontend.StatusRefused)
	f.expectStatus(second, frontend.StatusPending)
	f.answerOperation(timeout)
	f.expectStatus(second, frontend.StatusRefused)
	f.expectStatus(third, frontend.StatusRefused)
}

func TestDispatchersShareFloorsAndCopies(t *testing.T) {
	f := startFixture(t)
	f.dispatcherIndex = 1
	f.read()
	f.answerOperation(makeAnswer(200, 0))
	f.dispatcherIndex = 2
	lagging := f.read()
	f.answerOperation(makeAnswer(199, 0))
	f.expectStatus(lagging, frontend.StatusRefused)

	f.startHotFill()
	f.answerOperation(makeAnswer(200, 0))
	f.dispatcherIndex = 1
	f.submit(frontend.Request{IsStrict: true})
	f.answerOperation(makeAnswer(300, 0))
	f.dispatcherIndex = 2
	if result := f.read(); result.Version != 300 {
		t.Errorf("result = %+v, expected the version that the other dispatcher has returned", *result)
	}
	if reads := f.gateway.outcomes.sumReads(); reads.Local != 3+nearcache.ProxyHotReadCount || reads.Refused != 1 {
		t.Errorf("reads = %+v, expected those of both dispatchers", reads)
	}
}

func TestFreeFillsOfAllDispatchersShareOneLimit(t *testing.T) {
	testsize.SkipIfShort(t)
	f := startFixture(t)
	limit, freeCount := f.gateway.options.Memory.MaxPendingCount, 0
	for index, r := range f.gateway.readers {
		f.dispatcherIndex = index
		for range limit / 2 {
			f.submit(frontend.Request{IsStrict: true})
		}
		for len(f.operations) > 0 {
			f.answerOperation(makeAnswer(startHead, 0))
		}
		freeCount += len(r.free)
	}
	if freeCount > limit {
		t.Errorf("freeCount = %d, expected at most %d", freeCount, limit)
	}
}

func TestWaitersOfAllDispatchersCountTowardsAShardsReserve(t *testing.T) {
	const limit, counterCount = 4000, 4
	shared := &waiterCounts{limit: limit, shardCount: 2}
	counters := slices.Repeat([]waiterCounter{{shared: shared}}, counterCount)
	count := 0
	for ; count < limit && !counters[count%counterCount].exceedsReserve(0); count++ {
		counters[count%counterCount].add(0, 1)
	}
	if count <= limit/2 || count > limit/2+counterCount*maxUnsharedWaiterCount || counters[0].exceedsReserve(1) {
		t.Errorf("count = %d at the first refusal, expected about %d, and none for the other shard", count, limit/2)
	}
}
