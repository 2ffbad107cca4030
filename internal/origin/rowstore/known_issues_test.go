package rowstore

import (
	"fmt"
	"log/slog"
	"path"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/verify/knownissue"
)

// The test observes the cause, because the time of the next start's replay depends on the machine.
func TestCleanCloseLeavesNoWritesToReplay(t *testing.T) {
	const writeCount, valueBytes = 1000, 32
	disk := vfs.NewMem()
	createTestStore(t, disk)
	store, err := openStore(disk, Options{InlineLimit: testInlineLimit, Logger: slog.New(slog.DiscardHandler)})
	requireNoError(t, err)
	writes := make([]origin.Write, writeCount)
	for index := range writes {
		writes[index] = origin.Write{Key: fmt.Append(nil, "price:", index), Value: make([]byte, valueBytes)}
	}
	_, err = store.Commit(writes, CommitOptions{})
	requireNoError(t, err)
	requireNoError(t, store.Close())

	names, err := disk.List(path.Join(testDirectory, databaseDirectory))
	requireNoError(t, err)
	var tableBytes int64
	for _, name := range names {
		if path.Ext(name) == ".sst" {
			info, err := disk.Stat(path.Join(testDirectory, databaseDirectory, name))
			requireNoError(t, err)
			tableBytes += info.Size()
		}
	}
	var symptom error
	if tableBytes < writeCount*valueBytes {
		symptom = fmt.Errorf("the tables have %d bytes after Close, expected at least the %d of the values", tableBytes, writeCount*valueBytes)
	}
	knownissue.ExpectFailure(t, symptom)
}
