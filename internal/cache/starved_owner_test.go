package cache

import (
	"fmt"
	"testing"
	"time"

	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/verify/testsize"
)

// The restarted owner runs for 1 ms per stall. It thus answers pings, but needs several stalls for a miss.
func TestStarvedOwnerFailsNoReadOfOtherNodes(t *testing.T) {
	testsize.SkipIfShort(t)
	t.Parallel()
	for _, regionCount := range []int{1, 2} {
		for _, startupDuration := range []time.Duration{0, time.Second} {
			for stall := 100 * time.Millisecond; stall <= 800*time.Millisecond; stall += 50 * time.Millisecond {
				t.Run(fmt.Sprintf("regions=%d/startup=%v/stall=%v", regionCount, startupDuration, stall), func(t *testing.T) {
					checkReadsBesideStarvedOwner(startFleet(t, regionCount), startupDuration, stall)
				})
			}
		}
	}
}

// checkReadsBesideStarvedOwner restarts the owner, and starves it after startupDuration.
func checkReadsBesideStarvedOwner(f *testFleet, startupDuration, stall time.Duration) {
	const readInterval = 50 * time.Millisecond
	f.backend.originLatency = 5 * time.Millisecond
	f.run(3 * time.Second)
	f.nodes["r0-0"].process.Kill()
	owner := f.startNode("r0-0", f.nodes["r0-0"].disk)
	f.run(startupDuration)
	// A node that has started and is then overloaded may shed reads, which go nowhere else (I9).
	mayShed := owner.IsReady()
	var calls []*call
	for range 12 * time.Second / stall {
		owner.process.Pause()
		for range stall / readInterval {
			key := fmt.Sprintf("price:{%d}", len(calls))
			f.writeUnseen(key)
			calls = append(calls, f.nodes["r0-1"].get(key))
			f.run(readInterval)
		}
		owner.process.Resume()
		f.run(time.Millisecond)
	}
	f.run(time.Second)
	failureCounts := map[string]int{}
	for _, c := range calls {
		isShed := mayShed && c.Status == frontend.StatusRefused && c.Code == frontend.RefusalOverloaded
		if !isShed && (c.Status != frontend.StatusOK || c.Version != 1) {
			failureCounts[c.Reason]++
		}
	}
	if len(failureCounts) > 0 {
		f.Errorf("of %d reads, these failed: %v; expected none", len(calls), failureCounts)
	}
}

func TestSlowOriginReadDoesNotHideAnOwnerThatHasReturned(t *testing.T) {
	f := startFleet(t, 1)
	owner, other := f.nodes["r0-0"], f.nodes["r0-1"]
	f.write(priceKey)
	f.run(time.Second)
	owner.get(priceKey).expectValue(1, false)
	f.backend.originLatency = 4 * time.Second
	owner.process.Pause()
	other.get(catalogKey)
	f.run(time.Second)
	other.get(priceKey).expectStatus(frontend.StatusRefused)
	owner.process.Resume()
	f.run(100 * time.Millisecond)
	other.get(priceKey).expectFresh(1, frontend.SourcePeer)
}
