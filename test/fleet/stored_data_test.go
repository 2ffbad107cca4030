package fleet

import (
	"archive/zip"
	"cmp"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/format/snapshot"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/verify/checker"
)

// A sample is a ZIP file that an earlier build wrote. It holds the data directory of a
// stopped local fleet, an export from before its last writes, and the final state of each key.
const (
	sampleDirectory      = "testdata/stored"
	sampleExport         = "export"
	sampleKeys           = "keys.json"
	sampleNode           = "cache-r0-0"
	sampleItemCount      = 20
	samplePartitionCount = 2
	sampleBudget         = 777
	// sampleRetention keeps the log of an old sample from being trimmed.
	sampleRetention = "--log-retention=876000h"
)

var (
	newSampleName      = flag.String("write-sample", "", "name of a sample to add to "+sampleDirectory)
	sampleReplicaCount = flag.Int("sample-origin-replicas", 1, "origin replicas and regions of the sample")
	sampleBuild        = flag.String("sample-build", "", "executable that writes the sample; the default is a build of this package")
)

// storedKey is the state of one key.
type storedKey struct {
	Exists  bool
	Version uint64
	Value   []byte
}

func (k storedKey) String() string {
	return fmt.Sprintf("{exists %v, version %d, value %.40q of %d bytes}", k.Exists, k.Version, k.Value, len(k.Value))
}

func expectStoredKey(t *testing.T, key string, actual, expected storedKey) {
	t.Helper()
	if actual.Exists != expected.Exists || actual.Version != expected.Version || string(actual.Value) != string(expected.Value) {
		t.Errorf("%s = %v, expected %v", key, actual, expected)
	}
}

// exchangeKey repeats a refused request, and returns the reply and its source.
func exchangeKey(t *testing.T, node manifestEntry, method, key, value string) (state storedKey, source string) {
	t.Helper()
	waitUntil(t, method+" "+key+" is answered", func() bool {
		request, err := http.NewRequestWithContext(t.Context(), method, "http://"+node.HTTPAddr+"/v1/keys/"+key, strings.NewReader(value))
		requireSuccess(t, err)
		response, err := http.DefaultClient.Do(request)
		requireSuccess(t, err)
		defer response.Body.Close()
		if state.Exists = response.StatusCode == http.StatusOK; !state.Exists && response.StatusCode != http.StatusNotFound {
			return false
		}
		if state.Exists {
			state.Value, err = io.ReadAll(response.Body)
			requireSuccess(t, err)
		}
		state.Version, err = strconv.ParseUint(response.Header.Get("Lodestar-Version"), 10, 64)
		requireSuccess(t, err)
		source = response.Header.Get("Lodestar-Source")
		return true
	})
	return state, source
}

// runOnEachSample calls check with a copy of each sample.
func runOnEachSample(t *testing.T, check func(t *testing.T, directory string, keys map[string]storedKey)) {
	t.Parallel()
	samples, err := os.ReadDir(sampleDirectory)
	requireSuccess(t, err)
	for _, sample := range samples {
		t.Run(sample.Name(), func(t *testing.T) {
			acquireFleetSlot(t)
			archive, err := zip.OpenReader(filepath.Join(sampleDirectory, sample.Name()))
			requireSuccess(t, err)
			directory := t.TempDir()
			requireSuccess(t, errors.Join(os.CopyFS(directory, archive), archive.Close()))
			var keys map[string]storedKey
			requireSuccess(t, json.Unmarshal([]byte(readTextFile(t, filepath.Join(directory, sampleKeys))), &keys))
			if len(keys) < sampleItemCount {
				t.Fatalf("key count = %d, expected at least %d", len(keys), sampleItemCount)
			}
			check(t, directory, keys)
		})
	}
}

// checkResumedFleet reads every key from expectedSource, and then writes one.
func checkResumedFleet(t *testing.T, directory string, keys map[string]storedKey, expectedSource string) {
	t.Helper()
	// A sample has no config file with the node's earlier address, so the node waits for
	// its name's lease. Without a family that has a max_stale, that takes seconds.
	replicaCount := len(listSampleDirectories(t, directory, "origin*"))
	up, processes := startUp(t, directory, sampleRetention, "--stale-families=", fmt.Sprint("--origin-replicas=", replicaCount))
	if replicaCount > 1 {
		runLodestar(t, "promote-origin", "origin", "--dir", directory)
	}
	for key, expected := range keys {
		actual, source := exchangeKey(t, processes[sampleNode], http.MethodGet, key, "")
		if expectStoredKey(t, key, actual, expected); source != expectedSource {
			t.Errorf("source of %s = %q, expected %q", key, source, expectedSource)
		}
	}
	const writtenKey = "price:{1}"
	if written, _ := exchangeKey(t, processes[sampleNode], http.MethodPut, writtenKey, "new"); written.Version <= keys[writtenKey].Version {
		t.Errorf("version of a new write = %d, expected above %d", written.Version, keys[writtenKey].Version)
	}
	// A sample with replicas may hold a pending lowering, which each newly active replica finishes.
	waitUntil(t, fmt.Sprint("the stored budget of ", sampleBudget, " is in force"), func() bool {
		audit, err := checker.FetchAudit(t.Context(), processes["origin"].HTTPAddr, time.Time{})
		if requireSuccess(t, err); replicaCount == 1 && audit.Budget != sampleBudget {
			t.Fatalf("budget = %d, expected the stored %d at once", audit.Budget, sampleBudget)
		}
		return audit.Budget == sampleBudget
	})
	up.stopWithSignal(syscall.SIGTERM, "")
}

func listSampleDirectories(t *testing.T, directory, pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(directory, "data", pattern))
	requireSuccess(t, err)
	return paths
}

func removeSampleNodes(t *testing.T, directory string) {
	for _, path := range listSampleDirectories(t, directory, "cache-*") {
		requireSuccess(t, os.RemoveAll(path))
	}
}

func getSampleNodeDirectory(directory string) string {
	return filepath.Join(directory, "data", sampleNode)
}

func TestStoredFleetResumesWarm(t *testing.T) {
	runOnEachSample(t, func(t *testing.T, directory string, keys map[string]storedKey) {
		checkResumedFleet(t, directory, keys, "local")
	})
}

func TestStoredFleetIsOneShard(t *testing.T) {
	runOnEachSample(t, func(t *testing.T, directory string, _ map[string]storedKey) {
		f, up := startShardedFleet(t)
		up.stopWithSignal(syscall.SIGTERM, "")
		for name, storedName := range map[string]string{"origin-s0": "origin", "log-s0-0": "log-0"} {
			startChild(t, append(f.processes[name].Argv, "--data-dir", filepath.Join(directory, "data", storedName))...).
				expectExit("belongs to shard 0 of 1, expected shard 0 of 2")
		}
		startLodestar(t, "up", "--dir", directory, "--base-port=0", "--shards=2").expectExit("--shards is 2, but the data in --dir was set up with 1")
	})
}

func TestStoredOriginHasEveryValue(t *testing.T) {
	runOnEachSample(t, func(t *testing.T, directory string, keys map[string]storedKey) {
		removeSampleNodes(t, directory)
		// Of several replicas, only the last keeps its disk. The others copy its rows.
		replicas := listSampleDirectories(t, directory, "origin*")
		for _, path := range replicas[:len(replicas)-1] {
			requireSuccess(t, errors.Join(os.RemoveAll(path), os.Mkdir(path, 0o700)))
		}
		checkResumedFleet(t, directory, keys, "origin")
	})
}

// The writes that followed the export can come only from the stored log.
func TestStoredExportAndLogHaveEveryValue(t *testing.T) {
	runOnEachSample(t, func(t *testing.T, directory string, keys map[string]storedKey) {
		runLodestar(t, "install-export", "--export", filepath.Join(directory, sampleExport), "--data-dir", getSampleNodeDirectory(directory))
		checkResumedFleet(t, directory, keys, "local")
	})
}

// A running node would replace unreadable changes with the log's records, so this test reads the files itself.
func TestStoredSnapshotHasEveryValue(t *testing.T) {
	runOnEachSample(t, func(t *testing.T, directory string, keys map[string]storedKey) {
		found, changeCount := map[string]storedKey{}, 0
		addEntries := func(data []byte) {
			for len(data) > 0 {
				var entry keyspace.Entry
				var err error
				data, _, err = wire.ParseRankedEntry(data, &entry)
				requireSuccess(t, err)
				// A write's acknowledgement is an invalidation, which may follow the record of its version.
				if entry.Kind == keyspace.KindInvalidated && uint64(entry.Version) <= found[string(entry.Key)].Version {
					continue
				}
				found[string(entry.Key)] = storedKey{Exists: entry.Kind == keyspace.KindValue, Version: uint64(entry.Version), Value: entry.Value}
			}
		}
		for partition := range keyspace.Partition(samplePartitionCount) {
			reader, err := snapshot.Open(vfs.Default, snapshot.GetDirectory(vfs.Default, getSampleNodeDirectory(directory)), partition)
			requireSuccess(t, err)
			for block, err := reader.ReadBlock(nil); !errors.Is(err, io.EOF); block, err = reader.ReadBlock(nil) {
				requireSuccess(t, err)
				addEntries(block)
			}
			for change, isValid := reader.Changes.Read(nil); isValid; change, isValid = reader.Changes.Read(nil) {
				addEntries(change.Entries)
				changeCount++
			}
			requireSuccess(t, reader.Close())
		}
		if len(found) != len(keys) || changeCount == 0 {
			t.Errorf("snapshot has %d keys and %d changes, expected %d keys and at least 1 change", len(found), changeCount, len(keys))
		}
		for key, expected := range keys {
			expectStoredKey(t, key, found[key], expected)
		}
	})
}

func TestWriteSample(t *testing.T) {
	if *newSampleName == "" {
		t.Skip("-write-sample is not set")
	}
	build, fleetDirectory, directory := cmp.Or(*sampleBuild, executable), t.TempDir(), t.TempDir()
	flags := []string{
		sampleRetention, fmt.Sprint("--regions=", *sampleReplicaCount), "--nodes-per-region=1", fmt.Sprint("--items=", sampleItemCount), fmt.Sprint("--partitions=", samplePartitionCount),
	}
	if *sampleReplicaCount > 1 { // Earlier builds lack the flag.
		flags = append(flags, fmt.Sprint("--origin-replicas=", *sampleReplicaCount))
	}
	up, processes := startUpOfBuild(t, build, fleetDirectory, flags...)
	node, keys := processes[sampleNode], map[string]storedKey{}
	for item := range sampleItemCount {
		for _, family := range []string{"price", "stock", "catalog"} {
			key := fmt.Sprintf("%s:{%d}", family, item)
			keys[key], _ = exchangeKey(t, node, http.MethodGet, key, "")
		}
	}
	writeKey := func(method, key, value string) {
		written, _ := exchangeKey(t, node, method, key, value)
		keys[key] = storedKey{Exists: method == http.MethodPut, Version: written.Version, Value: []byte(value)}
	}
	for _, period := range []string{"before", "after"} {
		writeKey(http.MethodPut, "price:{1}", period+" the export")
		writeKey(http.MethodPut, period+":empty", "")
		writeKey(http.MethodPut, period+":binary", "\x00\xff\r\nü")
		writeKey(http.MethodPut, period+":deleted", "1")
		writeKey(http.MethodDelete, period+":deleted", "")
		writeKey(http.MethodDelete, "stock:{2}", "")
		writeKey(http.MethodPut, "stock:{2}", "recreated "+period)
		if period == "before" {
			writeKey(http.MethodPut, "above-inline-limit", strings.Repeat("0123456789", 500))
			exchangeKey(t, node, http.MethodGet, "above-inline-limit", "")
			startChild(t, build, "export", "--dir", fleetDirectory, "--output", filepath.Join(directory, sampleExport)).expectExit("")
		}
	}
	startChild(t, build, "budget", strconv.Itoa(sampleBudget), "--dir", fleetDirectory).expectExit("")
	up.stopWithSignal(syscall.SIGTERM, "")

	encodedKeys, err := json.Marshal(keys)
	requireSuccess(t, err)
	writeTextFile(t, filepath.Join(directory, sampleKeys), string(encodedKeys))
	requireSuccess(t, os.Rename(filepath.Join(fleetDirectory, "data"), filepath.Join(directory, "data")))
	file, err := os.OpenFile(filepath.Join(sampleDirectory, *newSampleName+".zip"), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	requireSuccess(t, err)
	archive := zip.NewWriter(file)
	requireSuccess(t, errors.Join(archive.AddFS(os.DirFS(directory)), archive.Close(), file.Close()))
}
