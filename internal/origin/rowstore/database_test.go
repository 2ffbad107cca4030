package rowstore

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/verify/testsize"
)

const testChecksumPath = testDirectory + "/" + checksumFileName

func openStore(fs vfs.FS, options Options) (*Store, error) {
	store, err := Open(fs, testDirectory, testKind, options)
	if err == nil {
		err = store.EnableWrites()
	}
	return store, err
}

func commitRow(t *testing.T, store *Store, index int) {
	t.Helper()
	_, err := store.Commit([]origin.Write{{Key: fmt.Append(nil, "key", index), Value: []byte("value")}}, CommitOptions{})
	requireNoError(t, err)
}

// requireRowCount opens the store, and checks the first rowCount rows of commitRow.
func requireRowCount(t *testing.T, fs vfs.FS, rowCount int) {
	t.Helper()
	store, err := openStore(fs, Options{Logger: slog.Default()})
	requireNoError(t, err)
	for index := range rowCount {
		if row, err := store.ReadRow(fmt.Append(nil, "key", index)); err != nil || string(row.Value) != "value" {
			t.Fatalf("row %d is %+v with error %v, expected its value", index, row, err)
		}
	}
	requireNoError(t, store.Close())
}

func replaceFile(t *testing.T, fs vfs.FS, name, content string) {
	t.Helper()
	file, err := fs.Create(name, vfs.WriteCategoryUnspecified)
	requireNoError(t, err)
	_, err = file.Write([]byte(content))
	requireNoError(t, errors.Join(err, file.Close()))
}

func copyDisk(disk *vfs.MemFS) *vfs.MemFS {
	return disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
}

func requireRefusedUnchanged(t *testing.T, fs vfs.FS, expectedCause string) {
	t.Helper()
	expectedFiles := readFiles(t, fs)
	if _, err := BindLog(fs, testDirectory, 8); err == nil || !strings.Contains(err.Error(), expectedCause) {
		t.Fatalf("BindLog returned %v, expected a refusal with %q", err, expectedCause)
	}
	if !maps.Equal(readFiles(t, fs), expectedFiles) {
		t.Fatalf("the refusal with %q changed the directory", expectedCause)
	}
}

// createKilledStore returns the disk of a killed origin with 4 rows, of which 2 are only in the WAL.
func createKilledStore(t *testing.T) *vfs.MemFS {
	t.Helper()
	disk := vfs.NewCrashableMem()
	createTestStore(t, disk)
	for run := range 2 {
		store := openTestStore(t, disk)
		commitRow(t, store, 2*run)
		commitRow(t, store, 2*run+1)
		store.pebble.TestOnlyWaitForCleaning()
		requireNoError(t, syncDirectory(disk, "/origin/database")) // A kill undoes no removal.
		disk = copyDisk(disk)
	}
	return disk
}

func TestDamagedWALOrManifestOfAKilledOriginIsRefusedUnchanged(t *testing.T) {
	t.Parallel()
	disk := createKilledStore(t)
	for name, content := range readFiles(t, disk) {
		if !strings.HasSuffix(name, ".log") && !strings.HasPrefix(name, manifestPrefix) {
			continue
		}
		for index := range len(content) {
			for _, damaged := range []string{content[:index], content[:index] + string([]byte{^content[index]}) + content[index+1:]} {
				replaceFile(t, disk, "/origin/database/"+name, damaged)
				requireRefusedUnchanged(t, disk, name)
			}
		}
		replaceFile(t, disk, "/origin/database/"+name, content)
	}
	requireRowCount(t, disk, 4)
}

func TestMissingWALAmongSeveralIsRefusedUnchanged(t *testing.T) {
	disk := createKilledStore(t)
	for name := range readFiles(t, disk) {
		if strings.HasSuffix(name, ".log") {
			requireNoError(t, disk.Remove("/origin/database/"+name))
		}
	}
	replaceFile(t, disk, "/origin/database/000999.log", "")
	requireRefusedUnchanged(t, disk, ".log")
}

// A copy over an earlier copy was interrupted before its last file.
func TestOutdatedManifestMarkerIsRefusedUnchanged(t *testing.T) {
	disk := createKilledStore(t)
	names := slices.Sorted(maps.Keys(readFiles(t, disk)))
	previousManifest := names[slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, manifestPrefix) })]
	marker := names[len(names)-1]
	requireNoError(t, disk.Rename("/origin/database/"+marker, "/origin/database/marker.manifest.000001."+previousManifest))
	requireRefusedUnchanged(t, disk, marker)
}

func TestIncompleteChecksumFileIsRefusedUnchanged(t *testing.T) {
	disk := createKilledStore(t)
	for _, byteCount := range []int{0, checksumEntryBytes, checksumPageBytes} {
		replaceFile(t, disk, testChecksumPath, strings.Repeat("\x00", byteCount))
		requireRefusedUnchanged(t, disk, checksumFileName)
	}
	requireNoError(t, disk.Remove(testChecksumPath))
	requireRefusedUnchanged(t, disk, checksumFileName)
}

func TestStoreOpensAfterARunOfAReleaseWithoutChecksums(t *testing.T) {
	disk := createKilledStore(t)
	db, err := OpenPebble("/origin/database", newPebbleOptions(disk), slog.Default())
	requireNoError(t, err)
	requireNoError(t, errors.Join(db.Set(settingsKey, nil, pebble.Sync), db.Close()))
	requireRowCount(t, disk, 4)
	requireRowCount(t, disk, 4)
}

// The flushes make Pebble reuse and remove WALs, and each start replaces the manifest.
func TestPowerLossAtAnyWriteIsNotRefused(t *testing.T) {
	testsize.SkipIfShort(t)
	t.Parallel()
	disk, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
	createTestStore(t, disk)
	var mutex sync.Mutex // guards rowCounts, rowCount and random
	rowCounts, rowCount := map[*vfs.MemFS]int{}, 0
	fs := errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			mutex.Lock()
			defer mutex.Unlock()
			for _, percent := range []int{0, 50, 100} {
				rowCounts[disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random})] = rowCount
			}
		}
		return nil
	}))
	for range 2 {
		store, err := openStore(fs, Options{Logger: slog.Default()})
		requireNoError(t, err)
		for range 3 {
			commitRow(t, store, rowCount)
			mutex.Lock()
			rowCount++
			mutex.Unlock()
			requireNoError(t, store.pebble.Flush())
		}
		requireNoError(t, store.Close())
	}
	for crashed, expectedCount := range rowCounts {
		requireRowCount(t, crashed, expectedCount)
	}
}

func TestChecksumFileGrowsPastOnePage(t *testing.T) {
	disk := vfs.NewMem()
	createTestStore(t, disk)
	checksums := openTestStore(t, disk).pebble.checksums
	for index := range entriesPerPage {
		requireNoError(t, checksums.setEntry(newChecksumEntry(fmt.Sprint(index, ".log"))))
	}
	if entries, err := readChecksumEntries(disk, testDirectory); err != nil || len(entries) != 2*entriesPerPage || entries[entriesPerPage] == (checksumEntry{}) {
		t.Fatalf("the file has %d entries with error %v, expected 2 pages in use", len(entries), err)
	}
}

// Pebble removes the replayed WALs in the background, which can precede its creation of the next.
func TestStoreOpensAfterACrashBetweenTwoWALs(t *testing.T) {
	requireRowCount(t, crashBetweenTwoWALs(t, runCurrentRelease), 4)
	requireRowCount(t, crashBetweenTwoWALs(t, runEarlierRelease), 4)
}

func crashBetweenTwoWALs(t *testing.T, runRelease func(*testing.T, vfs.FS, func(*Store))) (crashed *vfs.MemFS) {
	disk := createKilledStore(t)
	hasWAL := func() bool {
		names, err := disk.List("/origin/database")
		return err == nil && slices.ContainsFunc(names, isWAL)
	}
	runRelease(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate && isWAL(operation.Path) && crashed == nil {
			for deadline := time.Now().Add(time.Minute); hasWAL(); time.Sleep(time.Millisecond) {
				if time.Now().After(deadline) {
					t.Error("Pebble kept the replayed WAL for a minute, expected its removal")
					break
				}
			}
			requireNoError(t, syncDirectory(disk, "/origin/database"))
			crashed = copyDisk(disk)
		}
		return nil
	})), func(*Store) {})
	return crashed
}

func TestMissingWALOfAnEarlierReleaseIsRefusedUnchanged(t *testing.T) {
	disk := createKilledStore(t)
	runEarlierRelease(t, disk, func(store *Store) { commitRow(t, store, 4) })
	for name := range readFiles(t, disk) {
		if isWAL(name) {
			requireNoError(t, disk.Remove("/origin/database/"+name))
		}
	}
	requireRefusedUnchanged(t, disk, ".log")
}

// Pebble writes no manifest at a start that has no batch to flush.
func TestStoreOpensAfterAnInterruptedStartAndARollback(t *testing.T) {
	testsize.SkipIfShort(t)
	t.Parallel()
	disk := createKilledStore(t)
	var mutex sync.Mutex // guards crashedDisks
	var crashedDisks []*vfs.MemFS
	runCurrentRelease(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			mutex.Lock()
			defer mutex.Unlock()
			crashedDisks = append(crashedDisks, copyDisk(disk), disk.CrashClone(vfs.CrashCloneCfg{}))
		}
		return nil
	})), func(*Store) {})
	for _, crashed := range crashedDisks {
		runEarlierRelease(t, crashed, func(store *Store) { commitRow(t, store, 4) })
		requireRowCount(t, crashed, 5)
		requireRowCount(t, crashed, 5)
	}
}
