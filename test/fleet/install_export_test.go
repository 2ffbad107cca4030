package fleet

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/format/snapshot"
	"example.com/lodestar/internal/origin/dataset"
	"example.com/lodestar/internal/origin/host"
	"example.com/lodestar/internal/origin/simulated"
)

func TestExportWithATruncatedFileIsRefused(t *testing.T) {
	t.Parallel()
	export := t.TempDir()
	options := host.ExportOptions{OutputDirectory: export, PartitionCount: 4, Preload: 1}
	requireSuccess(t, simulated.ExportBase(t.Context(), vfs.Default, dataset.Dataset{Items: 10, PriceBytes: 1}, 7, options))
	files, err := os.ReadDir(export)
	requireSuccess(t, err)
	last := files[len(files)-1]
	info, err := last.Info()
	requireSuccess(t, err)
	for _, size := range []int64{info.Size() - 1, 0} {
		requireSuccess(t, os.Truncate(filepath.Join(export, last.Name()), size))
		startLodestar(t, "install-export", "--export", export, "--data-dir", t.TempDir()).expectExit(last.Name())
	}
}

func TestPartialExportDoesNotReplaceAFullSnapshot(t *testing.T) {
	t.Parallel()
	export, dataDirectory := t.TempDir(), t.TempDir()
	options := host.ExportOptions{OutputDirectory: export, PartitionCount: 4, Preload: 1}
	requireSuccess(t, simulated.ExportBase(t.Context(), vfs.Default, dataset.Dataset{Items: 10, PriceBytes: 1}, 7, options))
	runLodestar(t, "install-export", "--export", export, "--data-dir", dataDirectory)
	requireSuccess(t, snapshot.Remove(vfs.Default, export, 2))
	startLodestar(t, "install-export", "--export", export, "--data-dir", dataDirectory).expectExit("lacks 1 of the partitions")
	runLodestar(t, "install-export", "--export", export, "--data-dir", t.TempDir())
}
