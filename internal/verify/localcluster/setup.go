package localcluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/admin/provision"
	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/fileutil"
	"example.com/lodestar/internal/format/snapshot"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin/host"
	"example.com/lodestar/internal/origin/simulated"
	"example.com/lodestar/internal/security/pki"
)

const (
	dataDirectoryName    = "data"
	stagingDirectoryName = "data.incomplete"
	layoutFileName       = "layout.json"
	layoutFormatVersion  = 1
	preloadRowsPerSecond = config.MaxBudget
	// firstStartFileName exists in the data directory until one start, with its preload, has completed.
	firstStartFileName = "first-start"
)

type layoutFile struct {
	FormatVersion int `json:"format_version"`
	Layout
}

// readLayout returns the layout that directory was set up with, or nil if it
// has not been set up.
func readLayout(directory string) (*Layout, error) {
	dataDirectory := filepath.Join(directory, dataDirectoryName)
	if _, err := os.Stat(dataDirectory); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	path := filepath.Join(dataDirectory, layoutFileName)
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("%s exists and is not the data of a fleet: %w", dataDirectory, err)
	}
	stored := layoutFile{Layout: Layout{Shards: 1}}
	if err := json.Unmarshal(content, &stored); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if stored.FormatVersion != layoutFormatVersion {
		return nil, fmt.Errorf("%s: format_version is %d, expected %d", path, stored.FormatVersion, layoutFormatVersion)
	}
	return &stored.Layout, nil
}

// checkMatches returns an error for each setting that was given and differs from stored.
func (l Layout) checkMatches(stored Layout, isFlagOmitted func(flagName string) bool) error {
	var problems []error
	compare := func(flagName string, value, storedValue any) {
		if value != storedValue && (isFlagOmitted == nil || !isFlagOmitted(flagName)) {
			problems = append(problems, fmt.Errorf("--%s is %v, but the data in --dir was set up with %v", flagName, value, storedValue))
		}
	}
	compare("regions", l.Regions, stored.Regions)
	compare("nodes-per-region", l.NodesPerRegion, stored.NodesPerRegion)
	compare("items", l.Items, stored.Items)
	compare("value-sizes", l.ValueSizes, stored.ValueSizes)
	compare("text-values", l.TextValues, stored.TextValues)
	compare("partitions", l.Partitions, stored.Partitions)
	compare("shards", l.Shards, stored.Shards)
	return errors.Join(problems...)
}

// setUpData creates the state of every process in a staging directory and then
// renames it, so that an interrupted set-up leaves nothing that counts as data.
func (f *Fleet) setUpData(ctx context.Context) error {
	staging := filepath.Join(f.directory, stagingDirectoryName)
	if err := os.RemoveAll(staging); err != nil {
		return err
	}
	directoriesByRole := map[pki.Role][]string{}
	for _, process := range f.processes {
		directory := filepath.Join(staging, process.Name)
		if err := os.MkdirAll(directory, 0o700); err != nil {
			return err
		}
		if process.Role == pki.RoleCache || f.isFirstOrigin(process) {
			directoriesByRole[process.Role] = append(directoriesByRole[process.Role], directory)
		}
	}
	if _, err := provision.CreateData(f.settings, staging); err != nil {
		return err
	}
	if f.config.Preload > 0 && f.config.Postgres == nil {
		if err := f.preloadNodes(ctx, directoriesByRole[pki.RoleOrigin], filepath.Join(staging, "export"), directoriesByRole[pki.RoleCache]); err != nil {
			return fmt.Errorf("preload the cache nodes: %w", err)
		}
	}
	if err := writeJSONFile(filepath.Join(staging, layoutFileName), layoutFile{layoutFormatVersion, f.config.Layout}); err != nil {
		return err
	}
	if err := fileutil.WriteFile(filepath.Join(staging, firstStartFileName), nil); err != nil {
		return err
	}
	return fileutil.Rename(staging, filepath.Join(f.directory, dataDirectoryName))
}

func (f *Fleet) newExportOptions(exportDirectory string) host.ExportOptions {
	return host.ExportOptions{
		OutputDirectory: exportDirectory, PartitionCount: keyspace.PartitionCount(f.config.Partitions), Preload: f.config.Preload,
		RowsPerSecond: preloadRowsPerSecond,
	}
}

func (f *Fleet) preloadNodes(ctx context.Context, originDirectories []string, exportDirectory string, nodeDirectories []string) error {
	options := f.newExportOptions(exportDirectory)
	for index, originDirectory := range originDirectories {
		options.Shard = f.config.GetShardCount().GetShard(index)
		earlierCount := int(options.Shard.GetPartitions(options.PartitionCount).First)
		options.OnProgress = func(doneCount, _ int) {
			f.progress.ReportCount("Preloading", int64(earlierCount+doneCount), int64(options.PartitionCount), "partitions")
		}
		if err := simulated.Export(ctx, vfs.Default, originDirectory, options); err != nil {
			return err
		}
	}
	return installExport(exportDirectory, nodeDirectories)
}

// preloadFromRunningOrigin is preloadNodes for an origin that exports only while it runs.
func (f *Fleet) preloadFromRunningOrigin(ctx context.Context) error {
	exportDirectory := filepath.Join(f.directory, "preload")
	startContext, cancel := limitStartTime(ctx)
	defer cancel()
	if err := errors.Join(os.RemoveAll(exportDirectory), f.WaitUntilReady(startContext, f.GetProcesses(pki.RoleOrigin))); err != nil {
		return err
	}
	if err := f.ExportOrigin(ctx, exportDirectory); err != nil {
		return fmt.Errorf("preload the cache nodes: %w", err)
	}
	var nodeDirectories []string
	for _, node := range f.GetProcesses(pki.RoleCache) {
		nodeDirectories = append(nodeDirectories, node.DataDir)
	}
	return installExport(exportDirectory, nodeDirectories)
}

// installExport gives the export to each node, and removes it.
func installExport(exportDirectory string, nodeDirectories []string) error {
	for _, nodeDirectory := range nodeDirectories {
		if err := snapshot.Link(vfs.Default, exportDirectory, nodeDirectory); err != nil {
			return err
		}
	}
	return os.RemoveAll(exportDirectory)
}

// writeJSONFile replaces path atomically and durably.
func writeJSONFile(path string, value any) error {
	content, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return fileutil.WriteFile(path, append(content, '\n'))
}
