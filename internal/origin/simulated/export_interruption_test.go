package simulated

import (
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/format/snapshot"
	"example.com/lodestar/internal/origin/host"
)

func TestRemainsOfACrashedExportAreNotInstalled(t *testing.T) {
	fs := vfs.NewCrashableMem()
	createDatabase(t, fs, testDirectory, testDataset)
	var mutex sync.Mutex
	var crashed vfs.FS
	renameCount := 0
	crashHalfway := func() {
		mutex.Lock()
		defer mutex.Unlock()
		if renameCount++; renameCount == 32 {
			crashed = fs.CrashClone(vfs.CrashCloneCfg{})
		}
	}
	requireNoError(t, Export(t.Context(), cancellingFS{fs, crashHalfway}, testDirectory, host.ExportOptions{OutputDirectory: "/export", PartitionCount: 64, Preload: 1}))
	requireNoError(t, snapshot.Link(fs, "/export", "/cache"))
	if err := snapshot.Link(crashed, "/export", "/cache"); err == nil || !strings.Contains(err.Error(), "did not finish") {
		t.Fatalf("Link returned %v, expected the refusal of an unfinished export", err)
	}
}
