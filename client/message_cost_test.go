package client

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/router"
	"example.com/lodestar/internal/verify/testsize"
)

func (c *Client) getStatistics() (statistics router.Statistics) {
	c.driver.Do(func(clock.Instant) { statistics = c.driver.Router.GetStatistics() })
	return statistics
}

func TestBriefStallsOfAGatewayCauseNoDial(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := startGatewayFleet(t)
		client := fleet.connectClient(Options{})
		time.Sleep(settleTime)
		stalled := fleet.listConnected()[0]
		for range 5 {
			stalled.isPaused.Store(true)
			readPages(t, client, fleet.keys, 10*time.Millisecond, 300*time.Millisecond)
			if count := len(fleet.listConnected()); count != 2 {
				t.Fatalf("connection count = %d, expected 2", count)
			}
			stalled.isPaused.Store(false)
			time.Sleep(time.Second)
		}
	})
}

func TestSlowRepliesOfAGatewayCauseNoPing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := startGatewayFleet(t)
		client := fleet.connectClient(Options{})
		time.Sleep(time.Second)
		delayReplies := func(delay time.Duration) {
			for _, gateway := range fleet.gateways {
				gateway.isPaused.Store(true)
				time.AfterFunc(delay, func() { gateway.isPaused.Store(false) })
			}
		}
		before := client.getStatistics().MessageCount
		delayReplies(60 * time.Millisecond)
		_, readErr := client.MGet(t.Context(), fleet.keys)
		delayReplies(200 * time.Millisecond)
		_, writeErr := client.Set(t.Context(), fleet.keys[0], nil)
		if count := client.getStatistics().MessageCount - before; readErr != nil || writeErr != nil || count != 2 {
			t.Errorf("a page (%v) and a write (%v) took %d messages, expected 2", readErr, writeErr, count)
		}
	})
}

func TestGrowingQueueDoesNotEndTheRounds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := startFleet(t, 1, 64)
		keys := fleet.putKeys(200)
		client := fleet.connectClient(Options{})
		slow := fleet.nodes[0]
		slow.Evict(keys...)
		slow.SetHolding(true)
		slowKey := fleet.putKey("slow", slow, "1")
		slow.Evict(slowKey)
		var before uint64
		for index := range 3000 {
			if index == 1000 {
				before = client.getStatistics().MessageCount
			}
			go client.MGet(t.Context(), append([]string{slowKey}, keys[index%25*8:][:8]...)) //nolint:errcheck // Close ends the call.
			time.Sleep(100 * time.Microsecond)
		}
		if count := client.getStatistics().MessageCount - before; count > 2200 {
			t.Errorf("message count = %d in 200 ms, expected about 2,000", count)
		}
	})
}

func TestIndependentCallsStayInRoundsAtFullWidth(t *testing.T) {
	testsize.SkipIfShort(t)
	for _, spacing := range []time.Duration{50 * time.Microsecond, 200 * time.Microsecond} {
		synctest.Test(t, func(t *testing.T) {
			fleet := startFleet(t, 1, 133)
			keys := fleet.putKeys(12)
			client := fleet.connectClient(Options{})
			readPages(t, client, keys, spacing, 100*time.Millisecond)
			before := client.getStatistics().MessageCount
			readPages(t, client, keys, spacing, 400*time.Millisecond)
			if count := client.getStatistics().MessageCount - before; count > 600 {
				t.Errorf("message count = %d with a call per %v, expected about 360 for 30 rounds", count, spacing)
			}
		})
	}
}

func TestRoundsFollowANodesNumberOfSenders(t *testing.T) {
	testsize.SkipIfShort(t)
	synctest.Test(t, func(t *testing.T) {
		fleet := startFleet(t, 1, 1)
		keys, node := fleet.putKeys(1), fleet.nodes[0]
		fleet.enablePacing()
		var senders sync.WaitGroup
		for range 12 {
			client := fleet.connectClient(Options{})
			senders.Go(func() { readPages(t, client, keys, 700*time.Microsecond, 2*time.Second) })
		}
		time.Sleep(time.Second)
		before := node.segmentCount.Load()
		senders.Wait()
		if count := node.segmentCount.Load() - before; count > 1200 {
			t.Errorf("the node received %d batches in a second, expected about 800", count)
		}
	})
}

// enablePacing makes each node pace its senders as one with a single core does.
func (f *virtualFleet) enablePacing() {
	startedAt := time.Now()
	for _, node := range f.nodes {
		node.server.CoreCount = 1
		node.server.ReadClock = func() clock.Instant { return clock.Instant(time.Since(startedAt)) }
	}
}

// countBatches has each client read keys about every 3 ms, and returns each node's batches in the last second.
func (f *virtualFleet) countBatches(clients []*Client, keys []string) (counts []int64) {
	var senders sync.WaitGroup
	for index, client := range clients {
		random, endAt := rand.New(rand.NewPCG(uint64(index), 0)), time.Now().Add(2500*time.Millisecond)
		senders.Go(func() {
			for time.Now().Before(endAt) {
				client.StartMGet(f.t.Context(), keys, func([]KeyResult) {})
				time.Sleep(time.Duration(random.ExpFloat64() * float64(3*time.Millisecond)))
			}
		})
	}
	time.Sleep(1500 * time.Millisecond)
	for _, node := range f.nodes {
		node.segmentCount.Store(0)
	}
	senders.Wait()
	for _, node := range f.nodes {
		counts = append(counts, node.segmentCount.Load())
	}
	return counts
}

func TestSendersBelowTheirOwnLimitFollowTheNodesSpacing(t *testing.T) {
	testsize.SkipIfShort(t)
	synctest.Test(t, func(t *testing.T) {
		fleet := startFleet(t, 1, 4)
		fleet.enablePacing()
		var clients [28]*Client
		for index := range clients {
			clients[index] = fleet.connectClient(Options{})
		}
		if count := slices.Max(fleet.countBatches(clients[:], fleet.putKeys(8))); count < 400 || count > 1400 {
			t.Errorf("a node received %d batches in a second, expected about 800", count)
		}
	})
}

func TestHedgesOfASlowRegionAddFewMessages(t *testing.T) {
	testsize.SkipIfShort(t)
	synctest.Test(t, func(t *testing.T) {
		fleet := startFleet(t, 2, 64)
		keys := fleet.putKeys(2000)
		for _, node := range fleet.nodes[:64] {
			node.SetHolding(true)
			node.Evict(keys[:1000]...)
		}
		client := fleet.connectClient(Options{})
		client.driver.Do(func(clock.Instant) { client.driver.Router.SetBatchingMode(router.BatchingQueueing) })
		for index := range 20_000 {
			if index == 10_000 {
				for _, node := range fleet.nodes {
					node.segmentCount.Store(0)
				}
			}
			client.StartMGet(t.Context(), append([]string{keys[index%1000]}, keys[1000:1019]...), func([]KeyResult) {})
			time.Sleep(100 * time.Microsecond)
		}
		var count int64
		for _, node := range fleet.nodes[64:] {
			count += node.segmentCount.Load()
		}
		if t.Log("messages per second:", count); count < 2000 || count > 3900 {
			t.Errorf("the other region received %d messages in a second, expected those of 44 rounds and at most 1,000 more", count)
		}
	})
}
