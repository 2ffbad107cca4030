package cache

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/status"
	"example.com/lodestar/internal/verify/testsize"
)

// restartIntoSlowRestore restarts a node that has a snapshot, and keeps it restoring.
func (f *testFleet) restartIntoSlowRestore(name string) {
	node := f.nodes[name]
	node.process.Do(node.snapshots.RequestRound)
	f.run(time.Second)
	node.process.Kill()
	node = f.startNode(name, node.disk)
	node.process.GetWorkDuration = func() time.Duration { return time.Minute }
	f.waitUntil(2*time.Second, "the start", func() bool { return node.isStarted })
	f.run(500 * time.Millisecond)
}

func TestRestoringOwnerDelaysOnlyKeysThatItMayHold(t *testing.T) {
	f := startFleet(t, 2)
	f.run(3 * time.Second)
	f.restartIntoSlowRestore("r0-0")
	for index, name := range []string{"r0-0", "r0-1", "r1-0", "r1-1"} {
		key := "price:{" + name + "}"
		f.writeUnseen(key)
		f.nodes[name].get(key).expectFresh(1, frontend.SourceOrigin)
		f.expectOriginReads(index + 1)
	}

	// With no warm owner left, the restoring one may hold the only copy.
	f.nodes["r1-0"].process.Kill()
	f.writeUnseen(priceKey)
	for _, name := range []string{"r0-0", "r1-1"} {
		f.nodes[name].get(priceKey).expectStatus(frontend.StatusRefused)
	}
	f.expectOriginReads(4)
}

func TestOnlyRegionAnswersFromTheOriginDuringASlowRestore(t *testing.T) {
	f := startFleetWithProduct(t, 1)
	f.run(3 * time.Second)
	f.restartIntoSlowRestore("r0-0")
	for name, key := range map[string]string{"r0-0": priceKey, "r0-1": catalogKey} {
		if c := f.nodes[name].get(key).expectFresh(1, frontend.SourceOrigin); c.latency < 250*time.Millisecond {
			t.Errorf("latency at %s = %v, expected a wait of 250ms for the restore", name, c.latency)
		}
	}
	f.expectOriginReads(2)
}

func TestDrainSavesFilledKeysAndNeverRemovesASnapshot(t *testing.T) {
	f := startFleet(t, 1)
	f.writeUnseen(priceKey)
	node := f.nodes["r0-0"]
	node.get(priceKey).expectFresh(1, frontend.SourceOrigin)
	// The second drain begins before the node has a map.
	for range 2 {
		node.process.Do(node.BeginDrain)
		if f.waitUntil(5*time.Second, "the drain", node.IsDrained); node.IsReady() {
			t.Fatal("a drained node is ready")
		}
		node.process.Kill()
		node = f.startNode("r0-0", node.disk)
	}
	f.waitUntil(2*time.Second, "the restore", node.isWarm)
	node.get(priceKey).expectFresh(1, frontend.SourceLocal)
}

func TestStatusPredictsTheEndOfWarmUp(t *testing.T) {
	testsize.SkipIfShort(t)
	f := startFleet(t, 2)
	f.transferRate = 256 << 10
	for item := range 8000 {
		f.backend.commit(fmt.Sprintf("price:{%d}", item), makeIncompressibleValue(item, 512))
	}
	f.run(time.Second)
	donor := f.nodes["r0-0"]
	donor.setTransferRate(f.transferRate)
	f.nodes["r1-0"].process.Kill()
	node := f.startNode("r1-0", vfs.NewMem())
	f.waitUntil(time.Minute, "half of the transfer", func() bool { return node.isStarted && node.GetStatus(false).Cache.WarmFraction >= 0.5 })
	process, startedAt := node.GetStatus(false), f.world.GetElapsed()
	f.waitUntil(time.Minute, "the transfer", node.isWarm)
	actual, predicted := (f.world.GetElapsed() - startedAt).Seconds(), process.Cache.WarmRemainingSeconds
	if process.State != status.StateWarming || predicted == nil || math.Abs(*predicted-actual) > 0.3*actual {
		t.Fatalf("state = %s and status = %+v, expected warming with about %v s left", process.State, process.Cache, actual)
	}
	if process = node.GetStatus(false); process.State != status.StateReady || process.Cache.WarmRemainingSeconds != nil || process.Cache.EntryCount != 8000 {
		t.Fatalf("state = %s and status = %+v, expected ready with 8000 entries", process.State, process.Cache)
	}
}
