package rowstore

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/verify/testsize"
)

// A copy over an earlier copy was interrupted inside the WAL, before it replaced the checksum file.
func TestUnfinishedCopyWithOutdatedChecksumsIsRefusedUnchanged(t *testing.T) {
	source := createKilledStore(t)
	target := copyDisk(source)
	store, err := openStore(source, Options{Logger: slog.Default()})
	requireNoError(t, err)
	commitRow(t, store, 4)
	requireNoError(t, store.Close())
	databasePath := source.PathJoin(testDirectory, databaseDirectory)
	names, err := source.List(databasePath)
	requireNoError(t, err)
	sourceFiles := readFiles(t, source)
	for _, name := range names {
		content := sourceFiles[name]
		if strings.HasSuffix(name, ".log") {
			content = content[:len(content)/2]
		}
		replaceFile(t, target, target.PathJoin(databasePath, name), content)
	}

	expectedFiles := readFiles(t, target)
	var symptom error
	if store, err := openStore(target, Options{Logger: slog.Default()}); err == nil {
		requireNoError(t, store.Close())
		symptom = errors.New("openStore accepted a truncated WAL, expected a refusal")
	}
	if !maps.Equal(readFiles(t, target), expectedFiles) {
		symptom = errors.Join(symptom, errors.New("openStore changed the directory"))
	}
	requireNoError(t, symptom)
}

// readDirectory returns the content of the checksum file and of each file of the database, by path.
func readDirectory(t *testing.T, fs vfs.FS) map[string]string {
	t.Helper()
	contents := map[string]string{}
	for name, content := range readFiles(t, fs) {
		contents["/origin/database/"+name] = content
	}
	if file, err := fs.Open(testChecksumPath); err == nil {
		content, err := io.ReadAll(file)
		requireNoError(t, errors.Join(err, file.Close()))
		contents[testChecksumPath] = string(content)
	}
	return contents
}

// runEarlierRelease opens the database as a release without checksums does.
func runEarlierRelease(t *testing.T, fs vfs.FS, run func(*Store)) {
	t.Helper()
	db, err := OpenPebble("/origin/database", newPebbleOptions(fs), slog.Default())
	requireNoError(t, err)
	store := &Store{pebble: &database{DB: db}, logger: slog.Default()}
	requireNoError(t, store.loadMetadata())
	run(store)
	requireNoError(t, db.Close())
}

func runCurrentRelease(t *testing.T, fs vfs.FS, run func(*Store)) {
	t.Helper()
	store, err := openStore(fs, Options{Logger: slog.Default()})
	requireNoError(t, err)
	run(store)
	requireNoError(t, store.Close())
}

// visitUnfinishedCopies copies each subset of the changed files of source over earlier, with at most one of them cut in half.
func visitUnfinishedCopies(t *testing.T, source, earlier *vfs.MemFS, visit func(target *vfs.MemFS, description string)) {
	sourceFiles, earlierFiles := readDirectory(t, source), readDirectory(t, earlier)
	paths := slices.DeleteFunc(slices.Sorted(maps.Keys(sourceFiles)), func(path string) bool {
		content, isPresent := earlierFiles[path]
		return isPresent && content == sourceFiles[path] || strings.Contains(path, "OPTIONS")
	})
	for subset := range 1 << len(paths) {
		for cutIndex := -1; cutIndex < len(paths); cutIndex++ {
			if cutIndex >= 0 && subset>>cutIndex&1 == 0 {
				continue
			}
			target, description := copyDisk(earlier), ""
			for index, path := range paths {
				if content := sourceFiles[path]; subset>>index&1 == 1 {
					if index == cutIndex {
						content = content[:len(content)/2]
					}
					replaceFile(t, target, path, content)
					description += fmt.Sprintf(" %s (%d of %d bytes)", path, len(content), len(sourceFiles[path]))
				}
			}
			visit(target, description)
		}
	}
}

// requireFinishedCopyIsCompleteOrRefused finishes a copy to which create-log, which has no log to ask, has written.
func requireFinishedCopyIsCompleteOrRefused(t *testing.T, source, target *vfs.MemFS) {
	t.Helper()
	for path, content := range readDirectory(t, source) {
		replaceFile(t, target, path, content)
	}
	if ReadStore(target, testDirectory, 0, func(*Store) error { return nil }) == nil {
		requireRowCount(t, target, 3)
	}
}

// The earlier copy has 1 row, and the source 3. Only the log can show that the earlier copy is outdated.
func TestUnfinishedCopyIsRefusedOrEqualsOneOfItsSources(t *testing.T) {
	testsize.SkipIfShort(t)
	t.Parallel()
	for _, isUpgraded := range []bool{false, true} {
		source := vfs.NewCrashableMem()
		createTestStore(t, source)
		runCurrentRelease(t, source, func(store *Store) { commitRow(t, store, 0) })
		if isUpgraded {
			runEarlierRelease(t, source, func(store *Store) {
				requireNoError(t, errors.Join(store.pebble.Delete(hasChecksumsKey, nil), store.pebble.Delete(startManifestKey, nil), source.Remove(testChecksumPath)))
			})
		}
		requireNoError(t, errors.Join(syncDirectory(source, testDirectory), syncDirectory(source, "/origin/database")))
		earlier := copyDisk(source)
		runCurrentRelease(t, source, func(store *Store) {
			commitRow(t, store, 1)
			requireNoError(t, store.pebble.Flush())
			commitRow(t, store, 2)
		})
		acceptedCounts := map[int]int{}
		visitUnfinishedCopies(t, source, earlier, func(target *vfs.MemFS, description string) {
			expectedFiles := readDirectory(t, target)
			if store, err := Open(target, testDirectory, testKind, Options{Logger: slog.New(slog.DiscardHandler)}); err == nil {
				rowCount := int(store.GetCommitted())
				requireNoError(t, store.Close())
				if acceptedCounts[rowCount]++; rowCount != 1 && rowCount != 3 {
					t.Fatalf("the store opened with %d rows, expected 1 or 3, after a copy of%s", rowCount, description)
				}
				written := copyDisk(target)
				requireRowCount(t, written, rowCount)
				requireFinishedCopyIsCompleteOrRefused(t, source, written)
			}
			if !maps.Equal(readDirectory(t, target), expectedFiles) {
				t.Fatalf("a read-only start changed the directory after a copy of%s", description)
			}
		})
		if acceptedCounts[1] == 0 || acceptedCounts[3] == 0 {
			t.Errorf("the accepted copies by row count are %v, expected both the earlier and the finished copy", acceptedCounts)
		}
	}
}

// The copy has replaced the database's directory, and ended inside the WAL.
func TestOutdatedChecksumsWithoutEarlierFilesAreRefusedUnchanged(t *testing.T) {
	disk := createKilledStore(t)
	outdated := readDirectory(t, disk)[testChecksumPath]
	runCurrentRelease(t, disk, func(store *Store) { commitRow(t, store, 4) })
	replaceFile(t, disk, testChecksumPath, outdated)
	for path, content := range readDirectory(t, disk) {
		if strings.HasSuffix(path, ".log") {
			replaceFile(t, disk, path, content[:len(content)/2])
		}
	}
	requireRefusedUnchanged(t, disk, checksumFileName+" has no entry for "+manifestPrefix)
}

func TestStoreOpensAfterAnExportByAReleaseWithoutChecksums(t *testing.T) {
	disk := createKilledStore(t)
	runEarlierRelease(t, disk, func(*Store) {})
	requireRowCount(t, disk, 4)
}

func TestStoreOpensAfterARollbackThatLostTheChecksumFile(t *testing.T) {
	disk := createKilledStore(t)
	runCurrentRelease(t, disk, func(store *Store) { requireNoError(t, store.SaveSettings([]byte("first run"))) })
	requireNoError(t, disk.Remove(testChecksumPath))
	requireRefusedUnchanged(t, disk, checksumFileName)
	runEarlierRelease(t, disk, func(store *Store) {
		requireNoError(t, store.pebble.Set(settingsKey, []byte("second run"), pebble.Sync))
	})
	requireRowCount(t, disk, 4)
}

// Both copies are of a release without checksums, and the second ended inside the WAL.
func TestUnfinishedCopyOfAnEarlierReleaseIsRefusedUnchanged(t *testing.T) {
	source := createKilledStore(t)
	runEarlierRelease(t, source, func(store *Store) { commitRow(t, store, 4) })
	requireNoError(t, syncDirectory(source, "/origin/database"))
	target := copyDisk(source)
	runEarlierRelease(t, source, func(store *Store) { commitRow(t, store, 5) })
	for path, content := range readDirectory(t, source) {
		if isWAL(path) {
			content = content[:len(content)/2]
		}
		replaceFile(t, target, path, content)
	}
	requireRefusedUnchanged(t, target, "are of different runs")
}

func TestManifestMarkersOfOneIterationAreRefusedUnchanged(t *testing.T) {
	disk := createKilledStore(t)
	for name := range readFiles(t, disk) {
		if strings.HasPrefix(name, manifestPrefix) {
			replaceFile(t, disk, "/origin/database/"+manifestMarkerPrefix+"000999."+name, "")
		}
	}
	requireRefusedUnchanged(t, disk, "are of different directories")
}
