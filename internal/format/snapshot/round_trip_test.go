package snapshot

import (
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// FuzzBlocksRoundTrip checks that no content of a block is mistaken for framing.
func FuzzBlocksRoundTrip(f *testing.F) {
	f.Add("first|second")
	f.Add(string(encodeSnapshot(f, testHeader)))
	f.Fuzz(func(t *testing.T, content string) {
		fs := vfs.NewMem()
		blocks := slices.DeleteFunc(strings.Split(content, "|"), func(block string) bool { return block == "" })
		requireNoError(t, writeSnapshot(fs, testDirectory, testHeader, blocks))
		requireBlocks(t, fs, testDirectory, blocks)
	})
}
