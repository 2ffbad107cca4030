package rowstore

import (
	"fmt"
	"log/slog"
	"path"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/origin"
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
	if tableBytes < writeCount*valueBytes {
		t.Fatalf("the tables have %d bytes after Close, expected at least the %d of the values", tableBytes, writeCount*valueBytes)
	}
}

func commitValue(t *testing.T, store *Store, value []byte) {
	_, err := store.Commit([]origin.Write{{Key: []byte("price:1"), Value: value}}, CommitOptions{})
	requireNoError(t, err)
}

// closeAndExpectValue closes store, and opens its disk again.
func closeAndExpectValue(t *testing.T, store *Store, disk vfs.FS, expected []byte) {
	requireNoError(t, store.Close())
	store, err := openStore(disk, Options{Logger: slog.New(slog.DiscardHandler)})
	requireNoError(t, err)
	if row, err := store.ReadRow([]byte("price:1")); err != nil || string(row.Value) != string(expected) {
		t.Errorf("the row is %.20q (%v), expected %.20q", row.Value, err, expected)
	}
	requireNoError(t, store.Close())
}

func TestCloseOutlastsAFailingFlush(t *testing.T) {
	disk := &fullTableFS{FS: vfs.NewMem()}
	createTestStore(t, disk)
	store, err := openStore(disk, Options{Logger: slog.New(slog.DiscardHandler)})
	requireNoError(t, err)
	commitValue(t, store, []byte("kept"))
	disk.isFull.Store(true)
	closeAndExpectValue(t, store, disk.FS, []byte("kept"))
}

// pausedCompactionFS holds each compaction at the creation of its file, until database starts to close.
type pausedCompactionFS struct {
	vfs.FS
	database     atomic.Pointer[database]
	onPause      func()
	writtenCount atomic.Int32
}

func (fs *pausedCompactionFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	d := fs.database.Load()
	if d == nil || err != nil || category != compactionCategory {
		return file, err
	}
	for fs.onPause(); !d.isClosing.Load(); {
		time.Sleep(time.Millisecond)
	}
	return countingFile{file, &fs.writtenCount}, nil
}

type countingFile struct {
	vfs.File
	writtenCount *atomic.Int32
}

func (f countingFile) Write(data []byte) (int, error) {
	f.writtenCount.Add(1)
	return f.File.Write(data)
}

func TestCloseInterruptsACompaction(t *testing.T) {
	var isPaused atomic.Bool
	disk := &pausedCompactionFS{FS: vfs.NewMem(), onPause: func() { isPaused.Store(true) }}
	createTestStore(t, disk)
	store, err := openStore(disk, Options{Logger: slog.New(slog.DiscardHandler)})
	requireNoError(t, err)
	disk.database.Store(store.pebble)
	var value []byte
	for flushCount := 0; !isPaused.Load(); flushCount++ {
		// Pebble starts a compaction in the background, some time after enough flushes.
		if time.Sleep(time.Millisecond); flushCount < 2*newPebbleOptions(nil).L0CompactionThreshold {
			value = fmt.Append(nil, flushCount)
			commitValue(t, store, value)
			store.FlushMemTables()
		}
	}
	closeAndExpectValue(t, store, disk.FS, value)
	if count := disk.writtenCount.Load(); count != 0 {
		t.Errorf("compactions wrote %d times during Close, expected 0", count)
	}
}
