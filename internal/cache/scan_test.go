package cache

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/status"
)

// buildScanChunk returns the last chunk of a scan, with the present rows of the requested partitions.
func (b *mockBackend) buildScanChunk(request *wire.ScanRequest) *wire.ScanChunk {
	chunk := &wire.ScanChunk{
		ID: request.ID, Entries: make([][]byte, len(request.Partitions)), Position: wire.ScanPosition{PassID: 1}, IsLast: true,
		Evidence: wire.Evidence{LogID: b.logID, WrittenAt: b.getHead().Index, AsOf: b.getHead().Index},
	}
	for _, key := range slices.Sorted(maps.Keys(b.rows)) {
		if index := slices.Index(request.Partitions, testPartitionCount.LocateKey([]byte(key))); index >= 0 {
			chunk.Entries[index] = wire.AppendEntry(chunk.Entries[index], new(b.rows[key].Entry))
		}
	}
	return chunk
}

// serveScan answers each request after delay, with a chunk that edit may change.
func (f *testFleet) serveScan(delay time.Duration, edit func(*wire.ScanRequest, *wire.ScanChunk)) {
	f.backend.onScanRequest = func(conn rpc.Conn, request *wire.ScanRequest) {
		chunk := f.backend.buildScanChunk(request)
		edit(request, chunk)
		f.backend.env.After(delay, func() { conn.Send(chunk) })
	}
}

func keepChunk(*wire.ScanRequest, *wire.ScanChunk) {}

// leaveGap answers as the origin does after the end of a pass.
func leaveGap(request *wire.ScanRequest, chunk *wire.ScanChunk) {
	if !request.NeedsAllRows {
		chunk.Entries, chunk.Position.HasGap = nil, true
	}
}

func (n *testNode) renewScan() (progress status.NodeScan) {
	n.process.Do(func() {
		var err error
		progress, err = n.warmer.scan.RenewScan(status.WarmRequest{ScanID: 1})
		n.fleet.requireNoError(err)
	})
	return progress
}

func (n *testNode) completeScan() status.NodeScan {
	n.fleet.Helper()
	for range 80 {
		if progress := n.renewScan(); progress.State == status.NodeScanComplete {
			return progress
		}
		n.fleet.run(250 * time.Millisecond)
	}
	n.fleet.Fatalf("the scan is at %+v after 20 s, expected it complete", n.renewScan())
	return status.NodeScan{}
}

func startFleetWithUncachedPrice(t *testing.T, regionCount int) (*testFleet, *testNode) {
	f := startFleet(t, regionCount)
	f.writeUnseen(priceKey)
	f.run(time.Second)
	return f, f.nodes["r0-0"]
}

func TestScannedRowIsFencedWhileItsChunkIsInFlight(t *testing.T) {
	f, node := startFleetWithUncachedPrice(t, 1)
	f.serveScan(500*time.Millisecond, keepChunk)
	node.renewScan()
	f.run(300 * time.Millisecond)
	f.writeUnseen(priceKey)
	node.completeScan()
	node.get(priceKey).expectFresh(2, frontend.SourceOrigin)
}

func TestScanRepeatsAChunkWhoseEvidenceIsUnusable(t *testing.T) {
	for name, editEvidence := range map[string]func(*wire.Evidence){
		"below the floor": func(evidence *wire.Evidence) { evidence.AsOf-- },
		"of another log":  func(evidence *wire.Evidence) { evidence.LogID++ },
	} {
		t.Run(name, func(t *testing.T) {
			f, node := startFleetWithUncachedPrice(t, 1)
			f.serveScan(0, func(_ *wire.ScanRequest, chunk *wire.ScanChunk) { editEvidence(&chunk.Evidence) })
			node.renewScan()
			f.run(time.Second)
			if state := node.renewScan().State; state != status.NodeScanReceiving {
				t.Fatalf("state = %q, expected %q", state, status.NodeScanReceiving)
			}
			f.serveScan(0, keepChunk)
			node.completeScan()
			node.get(priceKey).expectFresh(1, frontend.SourceLocal)
		})
	}
}

func TestScanEvictsNoEntryThatWasRead(t *testing.T) {
	f, node := startFleetWithUncachedPrice(t, 1)
	const readKeyCount, valueBytes = 200, 4000
	f.backend.isPlain = true
	for item := range 3 * int(node.options.Memory.StoreBytes) / valueBytes {
		f.backend.commit(fmt.Sprintf("catalog:{%d}", item), bytes.Repeat([]byte{'x'}, valueBytes))
	}
	readKeys := func() {
		for item := range readKeyCount {
			node.get(fmt.Sprintf("catalog:{%d}", item)).expectStatus(frontend.StatusOK)
		}
		f.expectOriginReads(readKeyCount)
	}
	readKeys()
	f.serveScan(0, keepChunk)
	if progress := node.completeScan(); progress.EvictionCount == 0 {
		t.Fatal("the scan reports no eviction, expected it to exceed the store")
	}
	readKeys()
}

func TestNodeThatMissedRowsCopiesThemOnlyFromANodeThatHasAll(t *testing.T) {
	for name, test := range map[string]struct {
		prepareDonor      func(*testNode)
		expectedOtherPass bool
	}{
		"complete donor":   {func(donor *testNode) { donor.completeScan() }, false},
		"donor without it": {func(*testNode) {}, true},
	} {
		t.Run(name, func(t *testing.T) {
			f, _ := startFleetWithUncachedPrice(t, 2)
			f.serveScan(0, keepChunk)
			test.prepareDonor(f.nodes["r1-0"])
			// The node restores its empty snapshot, and takes that for warm.
			f.run(10 * time.Second)
			node := f.startNode("r0-0", f.nodes["r0-0"].disk)
			hasOtherPass := false
			f.serveScan(0, func(request *wire.ScanRequest, chunk *wire.ScanChunk) {
				hasOtherPass = hasOtherPass || request.NeedsAllRows
				leaveGap(request, chunk)
			})
			node.completeScan()
			node.get(priceKey).expectFresh(1, frontend.SourceLocal)
			if hasOtherPass != test.expectedOtherPass {
				t.Errorf("the node asked for another pass = %v, expected %v", hasOtherPass, test.expectedOtherPass)
			}
		})
	}
}

func TestCompleteScanIsInTheSnapshot(t *testing.T) {
	f, node := startFleetWithUncachedPrice(t, 1)
	f.serveScan(0, keepChunk)
	node.completeScan()
	node = f.startNode("r0-0", node.disk)
	f.waitUntil(5*time.Second, "the node is warm", node.isWarm)
	f.run(time.Second)
	node.get(priceKey).expectFresh(1, frontend.SourceLocal)
}

func TestScanOfAllFamiliesContinuesAfterFamilyDiscard(t *testing.T) {
	f, node := startFleetWithUncachedPrice(t, 1)
	restartCount := 0
	f.serveScan(0, func(_ *wire.ScanRequest, chunk *wire.ScanChunk) { chunk.IsLast = false })
	node.renewScan()
	f.run(time.Second)
	f.truncateFamily("banner")
	f.run(100 * time.Millisecond)
	f.serveScan(0, func(request *wire.ScanRequest, _ *wire.ScanChunk) {
		if request.Position.PassID == 0 {
			restartCount++
		}
	})
	if families := node.completeScan().DiscardedFamilies; restartCount > 0 || !slices.Equal(families, []string{"banner"}) {
		t.Fatalf("%d streams restarted and discarded families = %q, expected none and banner", restartCount, families)
	}
}
