package client

import (
	"testing"
	"testing/synctest"
	"time"

	"example.com/lodestar/internal/network/routing"
)

// stallRepeatedly pauses nodes together for stallTime in each half second of duration, and returns after that.
func stallRepeatedly(duration, stallTime time.Duration, nodes ...*testNode) {
	const period = 500 * time.Millisecond
	for range duration / period {
		for _, isPaused := range []bool{true, false} {
			for _, node := range nodes {
				node.isPaused.Store(isPaused)
			}
			if isPaused {
				time.Sleep(stallTime)
			} else {
				time.Sleep(period - stallTime)
			}
		}
	}
}

// readDuringStalls returns the pages that each server answered in the third second of the stalls of nodes.
func readDuringStalls(t *testing.T, client *Client, keys []string, nodes ...*testNode) map[string]int {
	waitForStalls := startAsync(func() (any, error) {
		stallRepeatedly(3*time.Second, 150*time.Millisecond, nodes...)
		return nil, nil
	})
	readPages(t, client, keys, 10*time.Millisecond, 2*time.Second)
	counts, _ := readPages(t, client, keys, 10*time.Millisecond, 900*time.Millisecond)
	_, _ = waitForStalls()
	return counts
}

func TestOnePageIsHedgedBeforeItsGatewayCountsAsStalled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := startGatewayFleet(t)
		client := fleet.connectClient(Options{})
		time.Sleep(settleTime)
		fleet.listConnected()[0].isPaused.Store(true)
		_, slowest := readPages(t, client, fleet.keys, 200*time.Millisecond, time.Second)
		if statistics := client.getStatistics(); slowest > 120*time.Millisecond || statistics.HedgeCount != uint64(len(fleet.keys)) || statistics.ResendCount > 0 {
			t.Errorf("slowest page = %v with %+v, expected one hedged page within 120 ms, and no resend", slowest, statistics)
		}
	})
}

func TestNodeThatKeepsStallingLosesAndRegainsItsReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := startFleet(t, 2, 3)
		key := fleet.putKey("price", fleet.nodes[0], "1")
		client := fleet.connectClient(Options{})
		remoteOwner := fleet.getOwnerName("r1", key)
		if counts := readDuringStalls(t, client, []string{key}, fleet.nodes[0]); len(counts) != 1 || counts[remoteOwner] == 0 {
			t.Errorf("page counts = %v, expected only %s", counts, remoteOwner)
		}
		time.Sleep(2 * routing.StallMemory)
		requireAnswerFrom(t, client, key, fleet.nodes[0].name)
	})
}

func TestRegionWhoseNodesAllKeepStallingKeepsItsReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := startFleet(t, 3, 2)
		keys := []string{fleet.putKey("price", fleet.nodes[0], "1"), fleet.putKey("stock", fleet.nodes[1], "1")}
		client := fleet.connectClient(Options{})
		readDuringStalls(t, client, keys, fleet.nodes[:2]...)
		if count := client.getStatistics().StallingLinkCount; count != 0 {
			t.Errorf("StallingLinkCount = %d, expected 0", count)
		}
		if result, err := client.Get(t.Context(), keys[0]); err != nil || result.Node[:2] != "r0" {
			t.Errorf("Get = %+v, %v, expected an answer from r0", result, err)
		}
	})
}
