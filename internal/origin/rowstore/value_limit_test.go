package rowstore

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/verify/testsize"
)

func TestValueLimitBoundsTheDisk(t *testing.T) {
	testsize.SkipIfShort(t)
	const commitCount, rowsPerCommit, valueBytes, maxBytes, maxOverheadBytes = 20, 2500, 2000, 8 << 20, 80
	fs := vfs.NewMem()
	createTestStore(t, fs)
	store := openTestStore(t, fs)
	store.LimitValues(maxBytes)
	value, writes := bytes.Repeat([]byte("v"), valueBytes), make([]origin.Write, rowsPerCommit)
	var totalBytes uint64
	for commitIndex := range commitCount {
		for index := range writes {
			writes[index] = origin.Write{Key: fmt.Appendf(nil, "catalog:{%d}", commitIndex*rowsPerCommit+index), Value: value}
		}
		_, err := store.Commit(writes, CommitOptions{})
		requireNoError(t, err)
		requireNoError(t, store.TrimOutbox(store.GetCommitted()))
		requireNoError(t, store.pebble.Flush())
		totalBytes, err = store.pebble.EstimateDiskUsage(GetRowKeyBounds(0, keyspace.SlotCount-1))
		requireNoError(t, err)
	}
	// The limit is passed by one commit, and by the rows between two measurements.
	if bound := uint64(maxBytes + rowsPerCommit*valueBytes + measurementIntervalBytes + commitCount*rowsPerCommit*maxOverheadBytes); totalBytes > bound {
		t.Errorf("the rows take %d bytes, expected at most %d", totalBytes, bound)
	}
	last := &writes[rowsPerCommit-1]
	row, err := store.ReadRow(last.Key)
	if err != nil || row.Version != last.Version || !HasDigest(&row) || !HasValue(&row, value) || HasValue(&row, value[1:]) {
		t.Errorf("row is %+v with error %v, expected the digest of its value at version %d", row, err, last.Version)
	}
	t.Logf("the rows take %d bytes", totalBytes)
}

// Stores hold this encoding, so it must stay readable.
func TestStoredDigestIsReadable(t *testing.T) {
	encoded, err := hex.DecodeString("03ac02a71bdb64c1cbac8f2e4a8197282afd7f977ff720b330e8d1d8853f2f81ed84b2")
	requireNoError(t, err)
	row, err := parseRow(encoded)
	if value := bytes.Repeat([]byte("v"), 100); err != nil || row.Index != 300 || !HasDigest(&row) || !HasValue(&row, value) {
		t.Fatalf("row is %+v with error %v, expected the digest of %q at index 300", row, err, value)
	}
}
