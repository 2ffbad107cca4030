package client

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/verify/testsize"
)

// offerPages starts a page each millisecond, and returns the number of keys that were answered.
func offerPages(t *testing.T, client *Client, keys []string, pageCount int) int {
	var readers sync.WaitGroup
	var answeredCount atomic.Int64
	for range pageCount {
		readers.Go(func() {
			results, _ := client.MGet(t.Context(), keys)
			for _, result := range results {
				if result.Err == nil {
					answeredCount.Add(1)
				}
			}
		})
		time.Sleep(time.Millisecond)
	}
	readers.Wait()
	return int(answeredCount.Load())
}

func refuseAll(node *testNode, keys []string, code RefusalCode) {
	node.Evict(keys...)
	node.SetInterceptor(func(*frontend.Request) (frontend.Result, bool) {
		return frontend.Result{Status: frontend.StatusRefused, Code: code, Reason: "any text"}, true
	})
}

func TestSilentRegionFailsOverWithin160Milliseconds(t *testing.T) {
	testsize.SkipIfShort(t)
	synctest.Test(t, func(t *testing.T) {
		const nodesPerRegion = 64
		fleet := startFleet(t, 2, nodesPerRegion)
		keys := fleet.putKeys(120)
		client := fleet.connectClient(Options{})
		defer time.AfterFunc(time.Second, func() {
			for _, node := range fleet.nodes[:nodesPerRegion] {
				node.isPaused.Store(true)
			}
		}).Stop()
		_, slowest := readPages(t, client, keys, time.Millisecond, 1300*time.Millisecond)
		t.Log("slowest page:", slowest)
		if slowest > 160*time.Millisecond || slowest < regionRoundTrip {
			t.Errorf("slowest page took %v, expected %v to 160ms", slowest, regionRoundTrip)
		}
	})
}

func TestOverloadedNodeIsThrottledAndItsLoadStays(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := startFleet(t, 2, 1)
		keys, node := fleet.putKeys(10), fleet.nodes[0]
		client := fleet.connectClient(Options{})
		refuseAll(node, keys, RefusalOverloaded)
		if count := offerPages(t, client, keys, 2000); count != 0 {
			t.Errorf("the other region answered %d reads, expected 0", count)
		}
		if count := fleet.countSubmissions(); count > 2000 {
			t.Errorf("the node received %d of 20,000 reads, expected at most a tenth", count)
		}
		if _, err := client.Get(t.Context(), keys[0]); requireErrorType[*RefusedError](t, err).Code != RefusalOverloaded {
			t.Errorf("Get error = %v, expected RefusalOverloaded", err)
		}
		node.SetInterceptor(nil)
		offerPages(t, client, keys, 2500)
		if count := offerPages(t, client, keys, 100); count != 1000 {
			t.Errorf("%d of 1,000 reads were answered 2.5 s after the overload, expected all", count)
		}
	})
}

func TestRedirectsDrawOnTheLimitAndAreMarked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := startFleet(t, 2, 1)
		keys := fleet.putKeys(50)
		client := fleet.connectClient(Options{})
		refuseAll(fleet.nodes[0], keys, RefusalNoHead)
		fleet.nodes[1].Evict(keys...)
		fleet.nodes[1].SetInterceptor(func(request *frontend.Request) (frontend.Result, bool) {
			return frontend.Result{Status: frontend.StatusInvalid}, !request.IsFailover || request.Deadline <= request.ReceivedAt
		})
		if count := offerPages(t, client, keys, 2000); count < 10_000 || count > 16_000 {
			t.Errorf("the other region answered %d of 100,000 reads, expected a tenth plus the reserve", count)
		}
	})
}

func TestQueueOfReadsRefusesNoWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := startFleet(t, 1, 1)
		keys := fleet.putKeys(1)
		client := fleet.connectClient(Options{})
		client.readLimiter.limit.Store(minKeyLimit)
		client.readLimiter.activeKeyCount.Store(minKeyLimit)
		if _, err := client.Get(t.Context(), keys[0]); requireErrorType[*RefusedError](t, err).Code != RefusalOverloaded {
			t.Errorf("Get error = %v, expected RefusalOverloaded", err)
		}
		if _, err := client.Set(t.Context(), keys[0], []byte("1")); err != nil {
			t.Errorf("Set error = %v, expected nil", err)
		}
	})
}

func TestCallsAreRefusedOnlyWhileTheRunQueueStands(t *testing.T) {
	var limiter callLimiter
	limiter.activeKeyCount.Store(50_000)
	now := time.Now()
	isRefusedAfter := func(queueDelay time.Duration, probeCount int) bool {
		for range probeCount {
			now = now.Add(queueDelay)
			limiter.burstKeyCount.Store(maxBurstKeys + 1)
			limiter.recordDelay(now, queueDelay)
		}
		return errors.As(limiter.startCall(1), new(*RefusedError))
	}
	defer func() {
		limiter.activeKeyCount.Store(maxBurstKeys)
		if isRefusedAfter(0, 1) || !isRefusedAfter(time.Second, 1) {
			t.Error("at maxBurstKeys, expected a refusal only after a late probe")
		}
	}()
	for range 2 {
		if isRefusedAfter(time.Second, minLateProbeCount-1) {
			t.Error("a call was refused in a burst, expected none")
		}
		if !isRefusedAfter(time.Second, 1) {
			t.Error("a call was accepted in an overload, expected a refusal")
		}
		if isRefusedAfter(flow.TargetQueueDelay, 50) {
			t.Error("a call was refused 1 s after the overload, expected none")
		}
	}
}
