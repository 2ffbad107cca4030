package client

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/verify/testsize"
)

// reportQueue makes the node report a standing queue for the rest of the test.
func (n *testNode) reportQueue() {
	for index := range 100 {
		n.server.Shedder.ShouldShed(clock.Now().Add(time.Hour+time.Duration(index)*flow.TargetQueueDelay), flow.MaxQueueDelay)
	}
}

func TestOnlyAFewBusyNodesAreAvoided(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := startFleet(t, 2, 12)
		key := fleet.putKey("price", fleet.nodes[0], "1")
		client := fleet.connectClient(Options{})
		for index, expectedNode := range []string{"r1-0", "r1-0", "r0-0"} {
			fleet.nodes[index].reportQueue()
			time.Sleep(settleTime)
			requireAnswerFrom(t, client, key, expectedNode)
		}
	})
}

// A region of full size has long rounds, and nearly always has some node with a queue.
func TestLargeSilentRegionWithABusyNodeFailsOverWithin130Milliseconds(t *testing.T) {
	testsize.SkipIfShort(t)
	for _, faultAt := range []time.Duration{300 * time.Millisecond, 309 * time.Millisecond, 318 * time.Millisecond} {
		t.Run(fmt.Sprint(faultAt), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const nodesPerRegion = 133
				fleet := startFleet(t, 2, nodesPerRegion)
				keys := fleet.putKeys(120)
				fleet.nodes[0].reportQueue()
				client := fleet.connectClient(Options{})
				defer time.AfterFunc(faultAt, func() {
					for _, node := range fleet.nodes[:nodesPerRegion] {
						node.isPaused.Store(true)
					}
				}).Stop()
				_, slowest := readPages(t, client, keys, time.Millisecond, 500*time.Millisecond)
				t.Log("slowest page:", slowest)
				if slowest > 130*time.Millisecond || slowest < regionRoundTrip {
					t.Errorf("slowest page took %v, expected %v to 130ms", slowest, regionRoundTrip)
				}
			})
		})
	}
}

func TestReadThatAvoidsABusyNodeReturnsToItAfterARefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := startFleet(t, 2, 12)
		key := fleet.putKey("price", fleet.nodes[0], "1")
		fleet.nodes[0].reportQueue()
		refuseAll(fleet.nodes[12], []string{key}, RefusalOverloaded)
		requireAnswerFrom(t, fleet.connectClient(Options{}), key, "r0-0")
	})
}

func TestPathDelayIgnoresAMinorityOfSlowNodes(t *testing.T) {
	for pausedCount, expectsDelay := range map[int]bool{3: false, 12: true} {
		synctest.Test(t, func(t *testing.T) {
			fleet := startFleet(t, 1, 12)
			keys := fleet.putKeys(100)
			client := fleet.connectClient(Options{})
			time.Sleep(100 * time.Millisecond)
			for _, node := range fleet.nodes[:pausedCount] {
				node.isPaused.Store(true)
			}
			client.StartMGet(t.Context(), keys, func([]KeyResult) {})
			time.Sleep(100 * time.Millisecond)
			client.driver.Do(func(now clock.Instant) {
				if delay := client.driver.Router.GetPathDelay(now); delay > 40*time.Millisecond != expectsDelay {
					t.Errorf("path delay = %v with %d of 12 links delayed", delay, pausedCount)
				}
			})
		})
	}
}

func TestClientStartsInARegionWithoutNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := startFleet(t, 1, 1)
		fleet.nodes[0].server.Regions = []string{"r0", "r1"}
		requireAnswerFrom(t, fleet.connectClient(Options{Region: "r1"}), fleet.putKeys(1)[0], "r0-0")
		if _, err := New(t.Context(), Options{Addrs: []string{"r0-0:7400"}, Region: "r9", Dial: fleet.dial}); err == nil {
			t.Error("New succeeded in a region that the fleet's file lacks, expected an error")
		}
	})
}
