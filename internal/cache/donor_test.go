package cache

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/rpc"
	"example.com/lodestar/internal/wire"
)

func TestChunkEvidenceHoldsForEveryScanStep(t *testing.T) {
	const keyCount, valueBytes = 2000, 1000
	f := startFleet(t, 2)
	indexesByKey := map[string][]keyspace.Index{} // The element at i wrote version i+1.
	writeKey := func(item int) {
		key := fmt.Sprint("large:{1}:", item)
		f.backend.commit(key, make([]byte, valueBytes))
		indexesByKey[key] = append(indexesByKey[key], f.backend.getHead().Index)
	}
	for item := range keyCount {
		writeKey(item)
	}
	f.run(time.Second)
	f.nodes["r1-0"].options.TransferRate = 16 << 20
	multiStepCount := 0
	f.world.OnDeliver = func(_, _ rpc.Address, _ []byte, message wire.Message) {
		chunk, isChunk := message.(*wire.TransferChunk)
		if !isChunk {
			return
		}
		if chunk.Evidence.AsOf < chunk.Evidence.WrittenAt && len(chunk.Entries) > 2*minScanStepBytes {
			multiStepCount++
		}
		var entry keyspace.Entry
		for entries := chunk.Entries; len(entries) > 0; {
			var err error
			entries, err = wire.ParseEntry(entries, &entry)
			f.requireNoError(err)
			indexes := indexesByKey[string(entry.Key)]
			if writtenAt := indexes[entry.Version-1]; writtenAt > chunk.Evidence.WrittenAt {
				t.Fatalf("%s was written at index %d, expected at most WrittenAt %d", entry.Key, writtenAt, chunk.Evidence.WrittenAt)
			}
			if later := indexes[entry.Version:]; len(later) > 0 && later[0] <= chunk.Evidence.AsOf {
				t.Fatalf("%s was replaced at index %d, expected after AsOf %d", entry.Key, later[0], chunk.Evidence.AsOf)
			}
		}
	}
	node := f.startNode("r0-0", vfs.NewMem())
	for step := 0; step < 5000 && !node.isWarm(); step++ {
		for item := range 10 {
			writeKey((10*step + item) % keyCount)
		}
		f.run(time.Millisecond)
	}
	if entryCount := node.store.GetStats().EntryCount; entryCount != keyCount || multiStepCount == 0 {
		t.Fatalf("the node has %d entries, and %d chunks spanned a write; expected %d and at least 1", entryCount, multiStepCount, keyCount)
	}
}
