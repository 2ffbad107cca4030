package simulated

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/format/existence"
	"example.com/lodestar/internal/format/snapshot"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin/dataset"
	"example.com/lodestar/internal/origin/host"
)

var testExport = host.ExportOptions{OutputDirectory: "/export", PartitionCount: 4, Preload: 0.07}

func formatEntry(kind keyspace.Kind, version keyspace.Version, value []byte) string {
	return fmt.Sprintf("kind %d, version %d, value %x", kind, version, value)
}

// readExport returns the formatted entries by key, and each partition's filter.
func readExport(t *testing.T, fs vfs.FS, options host.ExportOptions, expectedIndex keyspace.Index) (map[string]string, [][]byte) {
	t.Helper()
	entries, filters := map[string]string{}, [][]byte(nil)
	for _, partition := range options.ListPartitions() {
		reader, err := snapshot.Open(fs, options.OutputDirectory, partition)
		requireNoError(t, err)
		if expected := (keyspace.Offset{LogID: testLogID, Index: expectedIndex}); reader.Header.Offset != expected {
			t.Fatalf("export is at %v, expected %v", reader.Header.Offset, expected)
		}
		filters = append(filters, reader.Filter)
		for block, err := reader.ReadBlock(nil); !errors.Is(err, io.EOF); block, err = reader.ReadBlock(nil) {
			requireNoError(t, err)
			for len(block) > 0 {
				var entry keyspace.Entry
				var frequency wire.Frequency
				block, frequency, err = wire.ParseRankedEntry(block, &entry)
				if err != nil || frequency != 0 {
					t.Fatalf("an entry has frequency %d and error %v, expected neither", frequency, err)
				}
				if entries[string(entry.Key)] != "" || options.PartitionCount.LocateKey(entry.Key) != partition {
					t.Fatalf("key %q is duplicated or in the wrong partition, %d", entry.Key, partition)
				}
				entries[string(entry.Key)] = formatEntry(entry.Kind, entry.Version, entry.Value)
			}
		}
		requireNoError(t, reader.Close())
	}
	return entries, filters
}

func listBaseEntries(base dataset.Dataset, itemCount uint64) map[string]string {
	entries := map[string]string{}
	for item := range itemCount {
		for familyIndex := range dataset.Families {
			key := dataset.AppendKey(nil, familyIndex, item)
			value, _ := base.AppendValue(nil, key)
			entries[string(key)] = formatEntry(keyspace.KindValue, 1, value)
		}
	}
	return entries
}

func TestOfflineExportHoldsSequencedRowsAndFiltersAllKeys(t *testing.T) {
	h := startHarness(t, nil)
	c := h.startClient()
	expected := listBaseEntries(testDataset, 7)
	for _, key := range []string{"price:{1}", "price:{100}", "session"} {
		value := []byte(strings.Repeat(key, 50_000))
		expected[key] = formatEntry(keyspace.KindValue, c.writeKey(key, value).Version, value)
	}
	for _, key := range []string{"stock:{1}", "deleted"} {
		expected[key] = formatEntry(keyspace.KindAbsent, c.writeKey(key, nil).Version, nil)
	}
	c.writeKey("price:{7}", []byte("not preloaded"))
	commitUnsequenced(h, "price:{2}")
	delete(expected, "price:{2}")

	requireNoError(t, Export(t.Context(), h.fs, testDirectory, testExport))
	entries, filters := readExport(t, h.fs, testExport, 6)
	if !maps.Equal(entries, expected) {
		t.Fatalf("export has %d entries, which differ from the expected %d", len(entries), len(expected))
	}
	mayContain := func(key string) bool {
		filter, err := existence.Parse(filters[testExport.PartitionCount.LocateKey([]byte(key))])
		requireNoError(t, err)
		return filter.MayContain(keyspace.HashKey([]byte(key)))
	}
	maps.Copy(expected, listBaseEntries(testDataset, testDataset.Items))
	falsePositiveCount := 0
	for key := range expected {
		if !mayContain(key) {
			t.Errorf("the filter omits %q", key)
		}
		if mayContain(key + "absent") {
			falsePositiveCount++
		}
	}
	if falsePositiveCount > len(expected)/20 {
		t.Errorf("%d of %d absent keys pass the filter", falsePositiveCount, len(expected))
	}
}

func TestExportOfBillionsOmitsFilters(t *testing.T) {
	fs, base := vfs.NewMem(), dataset.Dataset{Items: 5e9, PriceBytes: 1}
	createDatabase(t, fs, testDirectory, base)
	options := host.ExportOptions{OutputDirectory: "/export", PartitionCount: 16, Preload: 1e-7}
	requireNoError(t, Export(t.Context(), fs, testDirectory, options))
	if entries, filters := readExport(t, fs, options, 0); !maps.Equal(entries, listBaseEntries(base, 500)) || len(filters[0]) > 0 {
		t.Fatalf("export has %d entries and a filter of %d bytes, expected 1500 and 0", len(entries), len(filters[0]))
	}
}

func TestExportOfSelectedPartitions(t *testing.T) {
	fs := vfs.NewMem()
	createDatabase(t, fs, testDirectory, testDataset)
	options := host.ExportOptions{OutputDirectory: "/export", PartitionCount: 8, Preload: 1, Only: []keyspace.Partition{5, 8}}
	if err := Export(t.Context(), fs, testDirectory, options); err == nil || !strings.Contains(err.Error(), "partition is 8") {
		t.Fatalf("Export returned %v, expected an error that names partition 8", err)
	}
	options.Only = []keyspace.Partition{5, 2, 5}
	requireNoError(t, Export(t.Context(), fs, testDirectory, options))
	expected := listBaseEntries(testDataset, testDataset.Items)
	maps.DeleteFunc(expected, func(key, _ string) bool {
		partition := options.PartitionCount.LocateKey([]byte(key))
		return partition != 2 && partition != 5
	})
	entries, _ := readExport(t, fs, options, 0)
	if names, _ := fs.List(options.OutputDirectory); len(names) != 2 || !maps.Equal(entries, expected) {
		t.Fatalf("export has files %v and %d entries, expected 2 files and %d entries", names, len(entries), len(expected))
	}
}

func TestBaseExportNeedsNoDatabase(t *testing.T) {
	fs := vfs.NewMem()
	requireNoError(t, ExportBase(t.Context(), fs, testDataset, testLogID, testExport))
	if entries, filters := readExport(t, fs, testExport, 0); !maps.Equal(entries, listBaseEntries(testDataset, 7)) || len(filters[0]) == 0 {
		t.Fatalf("export has %d entries and a filter of %d bytes, expected 21 and a filter", len(entries), len(filters[0]))
	}
}

func TestCancelledExportLeavesNoFiles(t *testing.T) {
	fs := vfs.NewMem()
	createDatabase(t, fs, testDirectory, testDataset)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	options := host.ExportOptions{OutputDirectory: "/export", PartitionCount: 256, Preload: 1}
	err := Export(ctx, cancellingFS{fs, cancel}, testDirectory, options)
	if names, _ := fs.List(options.OutputDirectory); !errors.Is(err, context.Canceled) || len(names) > 0 {
		t.Fatalf("Export returned %v and left %v, expected context.Canceled and no files", err, names)
	}
}

// cancellingFS cancels when the first file of an export is complete.
type cancellingFS struct {
	vfs.FS
	cancel func()
}

func (fs cancellingFS) Rename(from, to string) error {
	if strings.HasPrefix(to, "/export/") {
		fs.cancel()
	}
	return fs.FS.Rename(from, to)
}

func TestExportEndpoint(t *testing.T) {
	h := startHarness(t, nil)
	version := h.startClient().writeKey("key", []byte("a")).Version
	h.startClient().joinShares(0, 1).link.Send(&wire.PermitLoan{Count: 22})
	h.world.Run(5 * time.Millisecond)
	mux := http.NewServeMux()
	h.origin.RegisterRoutes(mux)
	server := httptest.NewServer(mux)
	defer server.Close()
	address := server.Listener.Addr().String()
	requireNoError(t, host.RequestExport(t.Context(), http.DefaultClient, address, testExport))
	for expectedError, options := range map[string]host.ExportOptions{
		"has 4 files":     testExport,
		"absolute path":   {OutputDirectory: "relative", PartitionCount: 4},
		"partition count": {OutputDirectory: "/other", PartitionCount: 3},
		"preload is 1.5":  {OutputDirectory: "/other", PartitionCount: 4, Preload: 1.5},
	} {
		if err := host.RequestExport(t.Context(), http.DefaultClient, address, options); err == nil || !strings.Contains(err.Error(), expectedError) {
			t.Errorf("export with %+v returned %v, expected %q", options, err, expectedError)
		}
	}
	if entries, _ := readExport(t, h.fs, testExport, 1); len(entries) != 22 || entries["key"] != formatEntry(keyspace.KindValue, version, []byte("a")) {
		t.Fatalf("export has %d entries and key is %q, expected 22 with the written key", len(entries), entries["key"])
	}
	if readCount := h.origin.Audit.GetReport(0).ReadsTotal; readCount != 22 {
		t.Fatalf("the audit has %d reads, expected one for each of the 22 rows", readCount)
	}
}

func TestExportEndpointRefusesUnsequencedView(t *testing.T) {
	h := startHarness(t, nil)
	h.log.setLeader(nil)
	h.startClient().sendWrite("key", nil)
	h.world.Run(100 * time.Millisecond)
	recorder := httptest.NewRecorder()
	synctest.Test(t, func(t *testing.T) {
		body := strings.NewReader(`{"directory":"/export","partitions":4}`)
		mux := http.NewServeMux()
		h.origin.RegisterRoutes(mux)
		mux.ServeHTTP(recorder, httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/v1/export", body))
	})
	if recorder.Code != http.StatusServiceUnavailable || !strings.Contains(recorder.Body.String(), "export's index 1") {
		t.Fatalf("reply is %d %q, expected 503 naming index 1", recorder.Code, recorder.Body)
	}
}

func BenchmarkExport(b *testing.B) {
	for _, test := range []struct {
		items          uint64
		preload        float64
		partitionCount keyspace.PartitionCount
	}{{1e6, 1, 256}, {1e6, 1, 4096}, {1e8, 0.001, 256}, {667e6, 0.0001, 4096}, {5e9, 0.0001, 4096}} {
		b.Run(fmt.Sprintf("%+v", test), func(b *testing.B) {
			directory, base := b.TempDir(), testDataset
			base.Items = test.items
			createDatabase(b, vfs.Default, directory, base)
			for b.Loop() {
				options := host.ExportOptions{OutputDirectory: filepath.Join(b.TempDir(), "export"), PartitionCount: test.partitionCount, Preload: test.preload}
				requireNoError(b, Export(b.Context(), vfs.Default, directory, options))
			}
		})
	}
}
