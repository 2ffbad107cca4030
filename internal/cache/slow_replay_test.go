package cache

import (
	"testing"
	"time"

	"example.com/lodestar/internal/cache/coverage"
	"example.com/lodestar/internal/frontend"
)

func TestOnlyRegionAnswersFromTheOriginDuringASlowReplay(t *testing.T) {
	f := startFleetWithProduct(t, 1)
	f.run(3 * time.Second)
	node := f.nodes["r0-0"]
	node.process.Do(node.snapshots.RequestRound)
	f.run(time.Second)
	node.process.Kill()
	f.writeUnseen(catalogKey)
	f.stopRecords("r0-0")
	node = f.startNode("r0-0", node.disk)
	f.waitUntil(5*time.Second, "the replay", func() bool {
		return node.isStarted && node.partitions.countPartitions(coverage.StateReplaying) == int(testPartitionCount)
	})
	f.run(500 * time.Millisecond)
	if c := f.nodes["r0-1"].get(priceKey).expectFresh(1, frontend.SourceOrigin); c.latency < 250*time.Millisecond {
		t.Errorf("latency = %v, expected a wait of 250ms for the replay", c.latency)
	}
}

func TestRegionWithoutTheKeyDoesNotWaitForAnOwnerThatIsBehindTheLog(t *testing.T) {
	f := startFleet(t, 2)
	f.writeUnseen(priceKey)
	f.nodes["r1-0"].get(priceKey).expectFresh(1, frontend.SourceOrigin)
	f.stopRecords("r1-0")
	f.writeUnseen(priceKey)
	f.run(3 * time.Second)
	f.nodes["r0-0"].get(priceKey).expectFresh(2, frontend.SourceOrigin)
}

// The peer's handshake ends when the owner resumes, before the owner has a proof.
func TestResumedOwnerFailsNoReadOfOtherNodes(t *testing.T) {
	for _, requestTimeout := range []time.Duration{400 * time.Millisecond, time.Second} {
		f := startFleetWithProduct(t, 2)
		f.editOptions = func(options *Options) { options.RequestTimeout = requestTimeout }
		owner, other := f.nodes["r0-0"], f.startNode("r0-1", f.nodes["r0-1"].disk)
		f.run(time.Second)
		f.backend.headDelay = 60 * time.Millisecond
		owner.process.Pause()
		var calls []*call
		for step := range 1200 {
			if step == 1060 {
				owner.process.Resume()
			}
			if step == 0 || step >= 1050 {
				calls = append(calls, other.get(priceKey))
			}
			f.run(5 * time.Millisecond)
		}
		for _, c := range calls {
			c.expectValue(1, false)
		}
	}
}
