package cache

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"example.com/lodestar/internal/frontend"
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
