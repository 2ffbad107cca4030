package pgmodel

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
)

// maxOriginGrowthBytes is far below the default of largeRowBytes, and above what the origin's buffers and garbage take.
const maxOriginGrowthBytes = 100 << 20

var (
	largeRowBytes     = flag.Int("large-row-bytes", 200_000_000, "size of each large value, up to 1000000000")
	peakMemoryPattern = regexp.MustCompile(`VmHWM:\s*([0-9]+) kB`)
)

func (f *countedFleet) getPeakOriginBytes() int {
	content, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", f.shards[0].origin.GetLatestPID()))
	requireNoError(f.t, err)
	kibibytes, err := strconv.Atoi(string(peakMemoryPattern.FindSubmatch(content)[1]))
	requireNoError(f.t, err)
	return kibibytes << 10
}

func TestOriginMemoryIsIndependentOfRowSize(t *testing.T) {
	large := fmt.Sprintf("repeat(repeat('x', 1000), %d)", *largeRowBytes/1000)
	// The server cannot tell the size of a compressed array, so it sends all of it.
	schema := `CREATE TABLE pages (id int PRIMARY KEY, body text, tags text[], price int);
		INSERT INTO pages SELECT id, 'small', '{}', id FROM generate_series(1, 9) id; UPDATE pages SET tags = ARRAY[` + large + "] WHERE id = 3"
	var mappings []map[string]any
	for _, column := range []string{"body", "tags", "price"} {
		mappings = append(mappings, map[string]any{"keys": column + ":<id>", "table": "pages", "value_column": column})
	}
	runOnEachVersion(t, schema, mappings, func(t *testing.T, f *countedFleet) {
		f.expectValues(map[string]string{"price:1": "1", "body:1": "small", "tags:2": "{}"}, true)
		initialBytes := f.getPeakOriginBytes()
		checkMemory := func(event string) {
			grownBytes := f.getPeakOriginBytes() - initialBytes
			if t.Logf("after %s, the origin's peak memory has grown by %d MiB", event, grownBytes>>20); grownBytes > maxOriginGrowthBytes {
				t.Errorf("expected at most %d MiB", maxOriginGrowthBytes>>20)
			}
		}
		f.runSQL(f.primary, "SELECT pg_logical_emit_message(true, 'other', "+large+"); UPDATE pages SET price = 0 WHERE id = 9")
		f.expectValues(map[string]string{"price:9": "0"}, true)
		checkMemory("a logical message")
		f.runSQL(f.primary, "UPDATE pages SET body = "+large+", price = 10 WHERE id = 1")
		f.expectValues(map[string]string{"price:1": "10"}, true)
		checkMemory("a change")
		if err := f.client.readKeys(t.Context(), f.client.drawServer(), []string{"body:1"}, true); err == nil || !strings.Contains(err.Error(), "exceeds the limit") {
			t.Errorf("the read of a large value has the error %v, expected a refusal that names its size", err)
		}
		checkMemory("a miss")
		f.requireCommand("warm", "body")
		checkMemory("a scan")
		f.requireCommand("export", "--output", filepath.Join(t.TempDir(), "export"))
		checkMemory("an export")
	})
}
