package snapshot

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/keyspace"
)

var testChanges = []string{"change 0", "", "change 2"}

// readChanges returns the valid changes of the test snapshot, and the position after them.
func readChanges(t *testing.T, fs vfs.FS) (changes []string, end ChangeFile) {
	t.Helper()
	reader, err := Open(fs, testDirectory, testHeader.Partition)
	requireNoError(t, err)
	defer reader.Close()
	through := reader.Changes.FindThrough(0)
	for change, isValid := reader.Changes.Read(nil); isValid; change, isValid = reader.Changes.Read(nil) {
		if changes = append(changes, string(change.Entries)); change.Through != keyspace.Index(len(changes)) {
			t.Fatalf("change %d has Through = %d", len(changes), change.Through)
		}
	}
	if through != keyspace.Index(len(changes)) {
		t.Fatalf("FindThrough = %d, expected %d", through, len(changes))
	}
	return changes, reader.Changes
}

// appendTestChanges appends those of testChanges that are missing, and returns the change file's content.
func appendTestChanges(t *testing.T, fs *vfs.MemFS) []byte {
	t.Helper()
	present, end := readChanges(t, fs)
	for index := len(present); index < len(testChanges); index++ {
		requireNoError(t, end.Append(Change{Entries: []byte(testChanges[index]), Through: keyspace.Index(index + 1)}, true))
	}
	data, err := fs.UnsafeGetFileDataBuffer(end.path)
	requireNoError(t, err)
	return bytes.Clone(data)
}

// createSnapshotWithChanges returns a disk with the test snapshot, whose change file holds data.
func createSnapshotWithChanges(t *testing.T, header Header, data []byte) *vfs.MemFS {
	t.Helper()
	fs := vfs.NewCrashableMem()
	requireNoError(t, writeSnapshot(fs, testDirectory, header, testBlocks))
	if data != nil {
		file, err := fs.Create(getChangePath(fs, testDirectory, header.Partition), vfs.WriteCategoryUnspecified)
		requireNoError(t, err)
		_, err = file.Write(bytes.Clone(data))
		requireNoError(t, errors.Join(err, file.Close()))
	}
	return fs
}

func TestDurableChangesSurviveAPowerLoss(t *testing.T) {
	fs := createSnapshotWithChanges(t, testHeader, nil)
	appendTestChanges(t, fs)
	if changes, _ := readChanges(t, fs.CrashClone(vfs.CrashCloneCfg{})); !slices.Equal(changes, testChanges) {
		t.Fatalf("changes = %q, expected %q", changes, testChanges)
	}
}

func TestDamagedChangesEndEarlyAndCanBeContinued(t *testing.T) {
	valid := appendTestChanges(t, createSnapshotWithChanges(t, testHeader, nil))
	for index := range valid {
		flipped := bytes.Clone(valid)
		flipped[index] ^= 1 << (index % 8)
		for _, data := range [][]byte{valid[:index], flipped} {
			fs := createSnapshotWithChanges(t, testHeader, data)
			if changes, _ := readChanges(t, fs); len(changes) == len(testChanges) || !slices.Equal(changes, testChanges[:len(changes)]) {
				t.Fatalf("file %q: changes = %q, expected a proper prefix of %q", data, changes, testChanges)
			}
			appendTestChanges(t, fs)
			if changes, _ := readChanges(t, fs); !slices.Equal(changes, testChanges) {
				t.Fatalf("file %q: continued changes = %q, expected %q", data, changes, testChanges)
			}
		}
	}
}

func TestChangesBelongToOneSnapshot(t *testing.T) {
	fs := createSnapshotWithChanges(t, testHeader, nil)
	data, otherHeader := appendTestChanges(t, fs), testHeader
	otherHeader.Offset.Index++
	if changes, _ := readChanges(t, createSnapshotWithChanges(t, otherHeader, data)); len(changes) > 0 {
		t.Errorf("a snapshot at another offset has changes %q, expected none", changes)
	}
	_, end := readChanges(t, fs)
	requireNoError(t, writeSnapshot(fs, testDirectory, testHeader, nil))
	if changes, _ := readChanges(t, fs); len(changes) > 0 {
		t.Errorf("a rewritten snapshot has changes %q, expected none", changes)
	}
	if err := end.Append(Change{}, true); err == nil {
		t.Error("Append to a removed file succeeded")
	}
	requireNoError(t, Remove(fs, testDirectory, testHeader.Partition))
	if names, _ := fs.List(testDirectory); len(names) > 0 {
		t.Errorf("Remove left %v", names)
	}
}
