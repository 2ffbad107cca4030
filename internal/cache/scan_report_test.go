package cache

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/status"
	"example.com/lodestar/internal/verify/testsize"
)

func TestScanReportsTheRowsThatAFullNodeDrops(t *testing.T) {
	testsize.SkipIfShort(t)
	f, node := startFleetWithUncachedPrice(t, 1)
	const valueBytes = 4000
	f.backend.isPlain = true
	rowCount := 2 * int(node.options.Memory.StoreBytes) / valueBytes
	for item := range rowCount {
		key := fmt.Sprintf("catalog:{%d}", item)
		f.backend.commit(key, bytes.Repeat([]byte{'x'}, valueBytes))
		for range 3 {
			node.get(key).expectStatus(frontend.StatusOK)
		}
	}
	f.serveScan(0, keepChunk)
	if progress := node.completeScan(); int(progress.EvictionCount) < rowCount/2 {
		t.Fatalf("EvictionCount = %d, expected at least the %d rows that exceed the store", progress.EvictionCount, rowCount/2)
	}
}

func TestOldScanIsNotOfferedForResumption(t *testing.T) {
	f, node := startFleetWithUncachedPrice(t, 1)
	f.serveScan(0, keepChunk)
	node.completeScan()
	f.world.Run(11 * time.Minute)
	node.process.Do(func() {
		if id := node.GetScanClient().GetResumableProgress().ScanID; id != 0 {
			t.Errorf("ScanID = %d after 11 minutes, expected 0", id)
		}
	})
}

func TestNodeIsNotWarmUntilANewLogHasAssignedItsRegion(t *testing.T) {
	f, node := startFleetWithUncachedPrice(t, 1)
	getState := func() (state status.State) {
		node.process.Do(func() { state = node.GetStatus(false).State })
		return state
	}
	f.serveScan(0, keepChunk)
	assigned, unassigned := *f.backend.placement, *f.backend.placement
	unassigned.Regions = nil
	f.backend.placement = &unassigned
	f.backend.replaceLog()
	f.run(3 * time.Second)
	node.get(priceKey).expectValue(1, false)
	for range 20 {
		if scanState, state := node.renewScan().State, getState(); scanState != status.NodeScanWaiting || state != status.StateWarming {
			t.Fatalf("the scan is %s and the node %s under the former log's map, expected waiting and warming", scanState, state)
		}
		f.run(250 * time.Millisecond)
	}
	assigned.Epoch++
	f.backend.placement = &assigned
	node.completeScan()
	if state := getState(); state != status.StateReady {
		t.Fatalf("state = %s after the assignment, expected ready", state)
	}
}
