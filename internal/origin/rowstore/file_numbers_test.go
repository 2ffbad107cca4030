package rowstore

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"path"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/lodestar/internal/verify/testsize"
)

func findLaterFile(t *testing.T, fs vfs.FS) (name string) {
	t.Helper()
	requireNoError(t, ReadStore(fs, testDirectory, 0, func(store *Store) (err error) {
		name, err = store.FindLaterFile()
		return err
	}))
	return name
}

func TestTableFileOfALaterRunIsFound(t *testing.T) {
	earlier := createKilledStore(t)
	later := copyDisk(earlier)
	requireRowCount(t, later, 4)
	earlierFiles, copiedCount := readFiles(t, earlier), 0
	for name, content := range readFiles(t, later) {
		if _, exists := earlierFiles[name]; !exists && path.Ext(name) == ".sst" {
			mixed := copyDisk(earlier)
			replaceFile(t, mixed, "/origin/database/"+name, content)
			if copiedCount++; findLaterFile(t, mixed) != name {
				t.Errorf("FindLaterFile returned %q, expected %q", findLaterFile(t, mixed), name)
			}
		}
	}
	if copiedCount == 0 {
		t.Fatal("the later run has created no table file, expected a flush")
	}
	// After a run of an earlier release, the record is that of an earlier manifest, or absent.
	replaceFile(t, later, testDirectory+"/"+fileNumberFileName, "1")
	outdatedResult := findLaterFile(t, later)
	requireNoError(t, later.Remove(testDirectory+"/"+fileNumberFileName))
	if name := outdatedResult + findLaterFile(t, later); name != "" {
		t.Errorf("FindLaterFile returned %q for an earlier release's store, expected no file", name)
	}
}

// The creation is repeated after a power loss or kill at each of its writes, and no flush leaves a file that counts as later.
func TestCrashAtAnyWriteLeavesADirectoryForANewLog(t *testing.T) {
	testsize.SkipIfShort(t)
	t.Parallel()
	disk, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
	var mutex sync.Mutex // guards crashedDisks and random
	var crashedDisks []*vfs.MemFS
	fs := errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			mutex.Lock()
			defer mutex.Unlock()
			for _, percent := range []int{0, 100} {
				crashedDisks = append(crashedDisks, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}))
			}
		}
		return nil
	}))
	createTestStore(t, fs)
	store, err := openStore(fs, Options{Logger: slog.Default()})
	requireNoError(t, err)
	commitRow(t, store, 0)
	requireNoError(t, errors.Join(store.pebble.Flush(), store.Close()))
	for _, crashed := range crashedDisks {
		if err := ReadStore(crashed, testDirectory, 0, func(*Store) error { return nil }); errors.Is(err, ErrNoDatabase) {
			requireNoError(t, Create(crashed, testDirectory, Description{Kind: testKind}, 0))
		}
		if name := findLaterFile(t, crashed); name != "" {
			t.Fatalf("FindLaterFile returned %q after a crash, expected no file", name)
		}
		_, err := BindLog(crashed, testDirectory, 8)
		requireNoError(t, err)
	}
}
