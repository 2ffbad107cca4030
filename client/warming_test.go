package client

import (
	"testing"
	"testing/synctest"
	"time"

	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/verify/testsize"
)

func TestWarmingNodeIsNoSubstitute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := startFleet(t, 2, 2)
		key := fleet.putKey("price", fleet.nodes[0], "1")
		client := fleet.connectClient(Options{})
		fleet.nodes[0].crash()
		time.Sleep(settleTime)
		requireAnswerFrom(t, client, key, "r0-1")
		fleet.nodes[1].SetWarmingPartitions(frontend.NewPartitionSet(0))
		time.Sleep(settleTime)
		requireAnswerFrom(t, client, key, fleet.getOwnerName("r1", key))
	})
}

// startWarmingFleet returns a fleet whose only local node is warming every partition.
func startWarmingFleet(t *testing.T) *virtualFleet {
	fleet := startFleet(t, 2, 1)
	fleet.nodes[0].SetWarmingPartitions(frontend.NewPartitionSet(keyspace.Shard(0).GetPartitions(testPartitionCount).List()...))
	return fleet
}

func TestWarmingOwnerAnswersOnlyWhatItHolds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := startWarmingFleet(t)
		keys := fleet.putKeys(100)
		fleet.nodes[0].Evict(keys[50:]...)
		client := fleet.connectClient(Options{})
		requireAnswerFrom(t, client, keys[0], "r1-0")
		time.Sleep(2 * settleTime)
		// The misses exceed the limit on resends, which they do not use.
		for range 200 {
			startedAt := time.Now()
			results, err := client.MGet(t.Context(), keys)
			if elapsed := time.Since(startedAt); err != nil || results[0].Node != "r0-0" || results[99].Node != "r1-0" || elapsed > regionRoundTrip+localRoundTrip {
				t.Fatalf("%s and %s answered after %v (%v), expected r0-0 and r1-0 after one round trip to each", results[0].Node, results[99].Node, elapsed, err)
			}
		}
		if result, err := client.Get(t.Context(), keys[0], Strict()); err != nil || result.Node != "r1-0" {
			t.Errorf("strict Get = %+v, %v, expected an answer from r1-0", result, err)
		}
		if count := fleet.nodes[0].GetCounts().SubmittedRequests; count != 0 {
			t.Errorf("the warming node started %d fills, expected 0", count)
		}
		requireNothingPending(t, client)
	})
}

func TestSlowWarmingOwnerIsSkipped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := startWarmingFleet(t)
		key := fleet.putKeys(1)[0]
		client := fleet.connectClient(Options{})
		time.Sleep(2 * settleTime)
		fleet.nodes[0].isPaused.Store(true)
		if counts, slowest := readPages(t, client, []string{key}, time.Millisecond, 100*time.Millisecond); counts["r1-0"] != 100 || slowest > regionRoundTrip+50*time.Millisecond {
			t.Errorf("page counts = %v and the slowest took %v, expected r1-0 to answer all after at most 50 ms more than its round trip", counts, slowest)
		}
		fleet.nodes[0].isPaused.Store(false)
		time.Sleep(20 * time.Millisecond)
		requireAnswerFrom(t, client, key, "r0-0")
	})
}

func TestWarmingOwnerWithManySendersIsAvoidedUntilItIsWarm(t *testing.T) {
	testsize.SkipIfShort(t)
	synctest.Test(t, func(t *testing.T) {
		fleet := startWarmingFleet(t)
		keys := fleet.putKeys(1)
		fleet.enablePacing()
		var clients [60]*Client
		for index := range clients {
			clients[index] = fleet.connectClient(Options{})
		}
		time.Sleep(2 * settleTime)
		counts := fleet.countBatches(clients[:], keys)
		if counts[0] > 5*int64(len(clients)) || counts[1] > 1200 {
			t.Errorf("the nodes received %v batches in a second, expected only pings and about 800", counts)
		}
		fleet.nodes[0].SetWarmingPartitions("")
		time.Sleep(settleTime)
		requireAnswerFrom(t, clients[0], keys[0], "r0-0")

		fleet.nodes[0].SetWarmingPartitions(frontend.NewPartitionSet(testPartitionCount.LocateKey([]byte(keys[0])) ^ 1))
		fleet.countBatches(clients[:12], keys)
		requireAnswerFrom(t, clients[0], keys[0], "r0-0")
	})
}
