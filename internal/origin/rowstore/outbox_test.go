package rowstore

import (
	"bytes"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/verify/testsize"
)

const (
	largeCommitSize = 2 * maxPartCount * minPartRows
	testInlineLimit = 1000
	testDirectory   = "/origin"
	testKind        = "test"
)

// drawLargeCommit returns sets and deletes that repeat their keys.
func drawLargeCommit(random *rand.Rand) []origin.Write {
	writes := make([]origin.Write, largeCommitSize)
	for index := range writes {
		write := &writes[index]
		write.Key = fmt.Appendf(nil, "key:%d", random.IntN(1+random.IntN(largeCommitSize)))
		if write.IsDelete = random.IntN(4) == 0; !write.IsDelete {
			write.Value = fmt.Appendf(nil, "%0*d", 100+testInlineLimit*(index%100/99), random.Uint64())
		}
	}
	return writes
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func createTestStore(t *testing.T, fs vfs.FS) {
	t.Helper()
	requireNoError(t, Create(fs, testDirectory, Description{Kind: testKind}, 0))
	_, err := BindLog(fs, testDirectory, 1)
	requireNoError(t, err)
}

func openTestStore(t *testing.T, fs vfs.FS) *Store {
	t.Helper()
	store, err := openStore(fs, Options{InlineLimit: testInlineLimit, Logger: slog.New(slog.DiscardHandler)})
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, store.Close()) })
	return store
}

// requireRows checks that store holds exactly the first store.committed of writes, in its rows and its outbox.
func requireRows(t *testing.T, store *Store, writes []origin.Write) {
	t.Helper()
	expected := map[string]origin.Row{}
	for _, write := range writes {
		row := expected[string(write.Key)]
		if write.Index <= store.committed {
			if write.IsDelete && write.Existed != (row.Kind == keyspace.KindValue) {
				t.Fatalf("delete %d has Existed = %v after %+v", write.Index, write.Existed, row)
			}
			if row = (origin.Row{Kind: keyspace.KindValue, Index: write.Index, Value: write.Value}); write.IsDelete {
				row.Kind = keyspace.KindAbsent
			}
		}
		expected[string(write.Key)] = row
	}
	for key, expectedRow := range expected {
		row, err := store.ReadRow([]byte(key))
		if err != nil || row.Kind != expectedRow.Kind || row.Index != expectedRow.Index || !bytes.Equal(row.Value, expectedRow.Value) {
			t.Fatalf("after index %d, key %q has row %+v and error %v, expected %+v", store.committed, key, row, err, expectedRow)
		}
	}
	_, err := store.LoadOutbox()
	requireNoError(t, err)
}

func TestCommitAndItsParallelTrimAreAtomic(t *testing.T) {
	testsize.SkipIfShort(t)
	disk, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
	createTestStore(t, disk)
	var mutex sync.Mutex // guards crashes
	var crashes []*vfs.MemFS
	store := openTestStore(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWrite {
			mutex.Lock()
			defer mutex.Unlock()
			crashes = append(crashes, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))}))
		}
		return nil
	})))
	var history []origin.Write
	for range 2 {
		writes := drawLargeCommit(random)
		_, err := store.Commit(writes, CommitOptions{HasValue: func(key []byte) (bool, error) {
			row, err := store.ReadRow(key)
			return row.Kind == keyspace.KindValue, err
		}})
		requireNoError(t, err)
		history = append(history, writes...)
		requireRows(t, store, history)
		requireNoError(t, store.TrimOutbox(store.committed))
	}
	requireRows(t, store, history)
	mutex.Lock()
	defer mutex.Unlock()
	for index := len(crashes) - 1; index >= 0; index -= 5 {
		restarted := openTestStore(t, crashes[index])
		if restarted.committed%largeCommitSize != 0 {
			t.Fatalf("index %d survived a crash, expected the end of a commit", restarted.committed)
		}
		requireRows(t, restarted, history)
	}
}

// The first commits fill small memtables, whose rotation syncs the disk anyway.
func TestCommitIsDurable(t *testing.T) {
	t.Parallel()
	disk, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
	createTestStore(t, disk)
	store := openTestStore(t, disk)
	for range 8 {
		_, err := store.Commit(drawLargeCommit(random), CommitOptions{})
		requireNoError(t, err)
		if restarted := openTestStore(t, disk.CrashClone(vfs.CrashCloneCfg{})); restarted.committed != store.committed {
			t.Fatalf("index %d survived a power loss, expected %d", restarted.committed, store.committed)
		}
	}
}

// An earlier release stored the records of a large commit before its rows.
func TestRestartCompletesRowsFromTheOutbox(t *testing.T) {
	disk := vfs.NewCrashableMem()
	createTestStore(t, disk)
	store, writes := openTestStore(t, disk), drawLargeCommit(rand.New(rand.NewPCG(1, 2)))
	for index := range writes {
		writes[index].Index, writes[index].IsDelete = keyspace.Index(index+1), false
	}
	batch := store.newBatch()
	for _, records := range origin.BuildBatches(writes, keyspace.MaxValueBytes) {
		requireNoError(t, addToOutbox(batch, records))
	}
	requireNoError(t, store.commitBatch(batch, pebble.Sync, nil))
	restarted := openTestStore(t, disk.CrashClone(vfs.CrashCloneCfg{}))
	if restarted.committed != largeCommitSize {
		t.Fatalf("the last commit is index %d, expected %d", restarted.committed, largeCommitSize)
	}
	requireRows(t, restarted, writes)
}
