package rowstore

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin"
)

// An earlier release stored a row together with its record, which omits a large value.
func TestOutboxOfAnEarlierReleaseKeepsItsRows(t *testing.T) {
	disk := vfs.NewCrashableMem()
	createTestStore(t, disk)
	store, writes := openTestStore(t, disk), []origin.Write{{Key: []byte("key"), Value: make([]byte, testInlineLimit+1), Index: 1, Version: 2}}
	batch, row := store.newBatch(), origin.Row{Kind: keyspace.KindValue, Index: 1, Value: writes[0].Value}
	requireNoError(t, store.commitBatch(batch, pebble.Sync, errors.Join(
		addToOutbox(batch, origin.BuildBatches(writes, testInlineLimit)[0]), batch.Set(appliedKey, appendIndex(nil, 1), nil),
		batch.Set(AppendRowKey(nil, keyspace.GetSlot(writes[0].Key), writes[0].Key), appendRow(nil, &row), nil),
	)))
	upgraded := openTestStore(t, disk.CrashClone(vfs.CrashCloneCfg{}))
	outbox, err := upgraded.LoadOutbox()
	if _, pageErr := upgraded.ReadPage(nil); err != nil || len(outbox.Batches) != 1 || upgraded.canDropOutbox() || pageErr == nil {
		t.Fatalf("outbox is %+v with error %v, and ReadPage has error %v, expected one batch that is neither dropped nor copied", outbox, err, pageErr)
	}
	requireRows(t, upgraded, writes)
	requireNoError(t, upgraded.TrimOutbox(1))
	requireRows(t, upgraded, writes)
}

// Outboxes and logs hold this encoding, so it must stay readable.
func TestStoredSupplementIsReadable(t *testing.T) {
	encoded, err := hex.DecodeString("010701017601016b01020174010173016c00")
	requireNoError(t, err)
	var decoded supplement
	requireNoError(t, wire.Decode(encoded, &decoded))
	expected := supplement{
		rows: []origin.Row{{Index: 7, Kind: keyspace.KindValue, Value: []byte("v")}}, removedKeys: [][]byte{[]byte("k")}, removesAllRows: true,
		metadata: []metadataEntry{{stateKey, []byte("s")}, {lineageKey, nil}},
	}
	if fmt.Sprint(decoded) != fmt.Sprint(expected) || !bytes.Equal(expected.encode(), encoded) {
		t.Fatalf("supplement is %v and encodes as %x, expected %v and %x", decoded, expected.encode(), expected, encoded)
	}
}

// BenchmarkApplyCommits measures a standby's disk, with writes to distinct keys. The sizes are
// those of 5 ms at 150,000 writes/s, and of what a standby that has fallen behind applies at once.
func BenchmarkApplyCommits(b *testing.B) {
	for _, commitSize := range []int{750, 30_000} {
		b.Run(fmt.Sprint("records=", commitSize), func(b *testing.B) { benchmarkApplyCommits(b, commitSize) })
	}
}

func benchmarkApplyCommits(b *testing.B, commitSize int) {
	store, err := Open(vfs.Default, b.TempDir(), testKind, Options{ReplicaCount: 2, Logger: slog.New(slog.DiscardHandler)})
	requireNoError(b, err)
	b.Cleanup(func() { requireNoError(b, store.Close()) })
	requireNoError(b, store.EnableWrites())
	writes, value := make([]origin.Write, commitSize), make([]byte, 100)
	for b.Loop() {
		for offset := range writes {
			index := store.trimmed + 1 + keyspace.Index(offset)
			writes[offset] = origin.Write{Key: fmt.Appendf(writes[offset].Key[:0], "price:{%d}", index), Value: value, Index: index, Version: GetVersion(index)}
		}
		batches := origin.BuildBatches(writes, testInlineLimit)
		last := &batches[len(batches)-1]
		last.Commit = wire.CommitRange{First: batches[0].First, Last: last.Last}
		requireNoError(b, store.ApplyCommits(batches, 1))
	}
	b.ReportMetric(float64(store.trimmed)/b.Elapsed().Seconds(), "records/s")
}
