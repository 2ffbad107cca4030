package cache

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/status"
)

// burstKeyCount exceeds the keys of a fence.Set.
const burstKeyCount = 4200

// writeBurst writes burstKeyCount keys of pricePartition, from firstIndex on, and lets 50 ms pass.
func (f *testFleet) writeBurst(firstIndex int) {
	for index := range burstKeyCount {
		f.writeUnseen(fmt.Sprint(priceKey, firstIndex+index))
	}
	f.run(50 * time.Millisecond)
}

// runBurstsUntil fails unless isDone holds during the bursts. Their keys are new if areKeysNew.
func (f *testFleet) runBurstsUntil(description string, areKeysNew bool, isDone func() bool) (keyCount int) {
	f.Helper()
	for range 100 {
		if !areKeysNew {
			keyCount = 0
		}
		f.writeBurst(keyCount)
		if keyCount += burstKeyCount; isDone() {
			return keyCount
		}
	}
	f.Fatalf("not during 5 s of bursts: %s", description)
	return 0
}

func TestTransferFinishesDuringWriteBurst(t *testing.T) {
	f := startFleet(t, 2)
	const catalogKeyCount = 100
	for index := range catalogKeyCount {
		f.write(fmt.Sprint(catalogKey, index))
	}
	f.run(time.Second)
	node := f.startNode("r0-0", vfs.NewMem())
	f.runBurstsUntil("the node is warm", false, node.isWarm)
	for index := range catalogKeyCount {
		node.get(fmt.Sprint(catalogKey, index)).expectFresh(1, frontend.SourceLocal)
	}
}

func TestFilterLearnsKeysOfWriteBurst(t *testing.T) {
	f := startFleet(t, 2)
	f.waitUntil(time.Second, "the restored donor", f.startNode("r1-0", f.exportEmptyOrigin()).isWarm)
	node := f.startNode("r0-0", vfs.NewMem())
	node.waitForChunkRequest(true)
	f.stopRecords("r1-0")
	f.writeBurst(-burstKeyCount)
	f.run(50 * time.Millisecond)
	f.stopRecords()
	keyCount := f.runBurstsUntil("the node has a filter", true, func() bool { return node.partitions.filters.GetFilter(pricePartition) != nil })
	for index := -burstKeyCount; index < keyCount; index++ {
		if key := fmt.Append(nil, priceKey, index); !node.partitions.filters.GetFilter(pricePartition).MayContain(keyspace.HashKey(key)) {
			t.Fatalf("the filter excludes %s, which was written", key)
		}
	}
}

func TestScanFinishesDuringWriteBurst(t *testing.T) {
	f, node := startFleetWithUncachedPrice(t, 1)
	// The request is slow, and the origin's rows are current when it answers.
	f.backend.onScanRequest = func(conn rpc.Conn, request *wire.ScanRequest) {
		delayed := *request
		delayed.Partitions = slices.Clone(request.Partitions)
		f.backend.env.After(110*time.Millisecond, func() { conn.Send(f.backend.buildScanChunk(&delayed)) })
	}
	f.runBurstsUntil("the scan is complete", false, func() bool { return node.renewScan().State == status.NodeScanComplete })
	node.get(priceKey).expectFresh(1, frontend.SourceLocal)
}
