package cache

import (
	"fmt"
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/nearcache"
)

// runInEachDecayPhase varies the phase of the counts of hot keys.
func runInEachDecayPhase(t *testing.T, test func(*testFleet)) {
	for phase := time.Duration(0); phase < nearcache.RefreshAge; phase += nearcache.RefreshAge / 2 {
		t.Run(fmt.Sprint("phase=", phase), func(t *testing.T) {
			f := startFleet(t, 1)
			f.run(phase)
			test(f)
		})
	}
}

// expectCopyExpires checks a copy of version 1, whose request was sent 1 ms ago and takes 900 ms.
func (f *testFleet) expectCopyExpires(node *testNode) {
	f.Helper()
	f.write(priceKey)
	f.run(890 * time.Millisecond)
	node.startHotReads().expectValue(1, false)
	node.get(priceKey).expectFresh(1, frontend.SourceLocal)
	var results [1]frontend.Result
	node.NewLocalReader().(frontend.EvidenceReader).ReadLocalWithEvidence(node.process.Now(), [][]byte{[]byte(priceKey)}, results[:])
	// After so short a request, nearcache.Lifetime ends the copy first. After a longer one, only its age does.
	if age := results[0].Evidence.Age; age < 900*time.Millisecond {
		f.Fatalf("the copy's age is %v, expected at least the request's 900ms", age)
	}
	f.blockInput(node.options.Member.Name)
	f.run(1110 * time.Millisecond)
	node.get(priceKey).expectNotReplaced()
}

func TestCopyOfSlowReplyExpiresFromItsRequest(t *testing.T) {
	runInEachDecayPhase(t, func(f *testFleet) {
		f.stopRecords("r0-0")
		f.write(priceKey)
		f.backend.originLatency = 900 * time.Millisecond
		f.nodes["r0-1"].get(priceKey)
		f.run(time.Millisecond)
		f.expectCopyExpires(f.nodes["r0-1"])
	})
}

func TestCopyOfSlowAcknowledgementExpiresFromItsWrite(t *testing.T) {
	runInEachDecayPhase(t, func(f *testFleet) {
		f.stopRecords("r0-0")
		f.backend.writeDelay, f.backend.originLatency = 900*time.Millisecond, time.Minute
		f.nodes["r0-1"].setPrice()
		f.run(time.Millisecond)
		f.expectCopyExpires(f.nodes["r0-1"])
	})
}

func TestCopyOfOldReplyExpiresAtTheBound(t *testing.T) {
	runInEachDecayPhase(t, func(f *testFleet) {
		f.write(priceKey)
		f.run(time.Second)
		node := f.nodes["r0-1"]
		editMessages(f, func(reply *wire.FetchReply) { reply.Evidence.Age = 1890 * time.Millisecond })
		node.startHotReads().expectValue(1, false)
		node.get(priceKey).expectFresh(1, frontend.SourceLocal)
		f.blockInput("r0-1")
		f.run(20 * time.Millisecond)
		node.get(priceKey).expectStatus(frontend.StatusRefused)
	})
}

func TestOldRecordDoesNotAnswerWaiter(t *testing.T) {
	f := startFleet(t, 1)
	f.stopRecords("r0-0")
	f.write(priceKey)
	f.write(priceKey)
	f.run(2 * time.Second)
	f.backend.originLatency = 500 * time.Millisecond
	read := f.nodes["r0-0"].get(priceKey)
	f.deliverThrough(1)
	read.expectValue(2, false)
}

func TestStrictAndMinVersionAreNeverMarkedStale(t *testing.T) {
	f := startFleetWithProduct(t, 1)
	owner := f.nodes["r0-0"]
	f.stopRecords("r0-0")
	f.write(catalogKey)
	f.run(2 * time.Second)
	owner.get(catalogKey).expectValue(1, true)
	owner.start(frontend.Request{Key: []byte(catalogKey), AllowsStale: true, IsStrict: true}).expectStatus(frontend.StatusRefused)
	owner.start(frontend.Request{Key: []byte(catalogKey), AllowsStale: true, MinVersion: 2}).expectStatus(frontend.StatusRefused)
}

func TestFilterAnswersNothingWithoutProof(t *testing.T) {
	f, owner := startFleetWithFilters(t)
	f.stopRecords("r0-0")
	f.write(priceKey)
	f.run(2 * time.Second)
	owner.get(priceKey).expectNotReplaced()
}

func (n *testNode) readPriceLocally(receivedAt clock.Instant) frontend.Result {
	var results [1]frontend.Result
	n.NewLocalReader().ReadLocal(receivedAt, [][]byte{[]byte(priceKey)}, results[:])
	return results[0]
}

// The hit path may run between two records of one message, as a waiter's callback does here.
func TestProofIsPublishedAfterItsRecords(t *testing.T) {
	f := startFleetWithProduct(t, 1)
	owner := f.nodes["r0-0"]
	f.stopRecords("r0-0")
	f.write(catalogKey)
	f.write(priceKey)
	f.run(2 * time.Second)
	var price frontend.Result
	owner.Submit(&frontend.Request{Key: []byte(catalogKey), ReceivedAt: owner.process.Now(), Done: func(frontend.Result) {
		price = owner.readPriceLocally(owner.process.Now())
	}})
	f.stopRecords()
	f.run(100 * time.Millisecond)
	if price.Version != 2 {
		t.Fatalf("result = %+v, expected version 2", price)
	}
}

// Version v is written and then proved at v steps after the start. Each read is one
// step past the proof that precedes it, so only a later version may answer it.
func TestProofIsLoadedBeforeEntry(t *testing.T) {
	const step = clock.Instant(2 * time.Second)
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	for _, threadCount := range []int{1, 2} {
		runtime.GOMAXPROCS(threadCount)
		owner := startFleet(t, 1).nodes["r0-0"]
		p, key := &owner.partitions.byID[pricePartition], []byte(priceKey)
		start := p.GetProof()
		// The reads' instants outrun the node's clock, and an expired lease would withdraw every hit.
		owner.lease.Renew(owner.fleet.backend.logID, math.MaxInt64/2)
		var isFinished atomic.Bool
		var writer sync.WaitGroup
		writer.Go(func() {
			for version := keyspace.Version(1); version == 1 || !isFinished.Load(); version++ {
				owner.partitions.InstallRecord(p, keyspace.HashKey(key), &keyspace.Entry{Key: key, Version: version, Kind: keyspace.KindValue}, keyspace.Index(version))
				p.RaiseProof(start + clock.Instant(version)*step)
				runtime.Gosched()
			}
		})
		for readCount := 0; readCount < 2000 && !t.Failed(); readCount++ {
			receivedAt := p.GetProof() + step
			minVersion := keyspace.Version((receivedAt - start) / step)
			if result := owner.readPriceLocally(receivedAt); result.Status == frontend.StatusOK && result.Version < minVersion {
				t.Errorf("version = %d, expected at least %d or a miss", result.Version, minVersion)
			}
			runtime.Gosched()
		}
		isFinished.Store(true)
		writer.Wait()
		if result := owner.readPriceLocally(p.GetProof()); result.Status != frontend.StatusOK {
			t.Fatalf("result = %+v at the last proof, expected a hit", result)
		}
	}
}
