package client

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/flow"
)

// A region of full size has long rounds, and nearly always has some node with a queue.
func TestLargeSilentRegionWithABusyNodeFailsOverWithin130Milliseconds(t *testing.T) {
	for _, faultAt := range []time.Duration{300 * time.Millisecond, 309 * time.Millisecond, 318 * time.Millisecond} {
		t.Run(fmt.Sprint(faultAt), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const nodesPerRegion = 133
				fleet := startFleet(t, 2, nodesPerRegion)
				keys := fleet.putKeys(120)
				for index := range 10 {
					fleet.nodes[0].server.Shedder.ShouldShed(clock.Now().Add(time.Hour+time.Duration(index)*flow.TargetQueueDelay), flow.MaxQueueDelay, false)
				}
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
