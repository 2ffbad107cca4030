package snapshot

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/keyspace"
)

const (
	fileNameFormat  = "partition-%05d"
	fileSuffix      = ".snap"
	changeSuffix    = ".changes"
	temporarySuffix = ".tmp"
	directoryMode   = 0o750
)

// GetDirectory returns the snapshot directory of a cache node.
func GetDirectory(fs vfs.FS, dataDirectory string) string {
	return fs.PathJoin(dataDirectory, "snapshot")
}

func getPath(fs vfs.FS, directory string, partition keyspace.Partition) string {
	return fs.PathJoin(directory, fmt.Sprintf(fileNameFormat, partition)+fileSuffix)
}

func getChangePath(fs vfs.FS, directory string, partition keyspace.Partition) string {
	return strings.TrimSuffix(getPath(fs, directory, partition), fileSuffix) + changeSuffix
}

// ParseFileName returns the partition that a file of this name belongs to, if there is one.
func ParseFileName(name string) (partition keyspace.Partition, isParsed bool) {
	_, err := fmt.Sscanf(name, fileNameFormat, &partition)
	return partition, err == nil
}

// ListPartitions returns the set of the partitions that have any file. A missing directory is not an error.
func ListPartitions(fs vfs.FS, directory string) (map[keyspace.Partition]bool, error) {
	names, err := fs.List(directory)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, fmt.Errorf("list the snapshots: %w", err)
	}
	partitions := map[keyspace.Partition]bool{}
	for _, name := range names {
		if partition, isParsed := ParseFileName(name); isParsed {
			partitions[partition] = true
		}
	}
	return partitions, nil
}

// Remove deletes the files of partition. A missing file or directory is not an error.
func Remove(fs vfs.FS, directory string, partition keyspace.Partition) error {
	hadSnapshot, snapshotErr := removeIfPresent(fs, getPath(fs, directory, partition))
	_, changesErr := removeIfPresent(fs, getChangePath(fs, directory, partition))
	err := errors.Join(snapshotErr, changesErr)
	if err == nil && hadSnapshot {
		err = syncDirectory(fs, directory)
	}
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("remove snapshot of partition %d: %w", partition, err)
	}
	return nil
}

func removeIfPresent(fs vfs.FS, path string) (wasPresent bool, err error) {
	if err := fs.Remove(path); !errors.Is(err, os.ErrNotExist) {
		return true, err
	}
	return false, nil
}

// Link replaces the snapshot of the stopped cache node in dataDirectory with
// the export in exportDirectory. It creates hard links, or copies if the two
// are on different file systems.
func Link(fs vfs.FS, exportDirectory, dataDirectory string) error {
	if err := linkExport(fs, exportDirectory, dataDirectory); err != nil {
		return fmt.Errorf("install export %s in %s: %w", exportDirectory, dataDirectory, err)
	}
	return nil
}

func linkExport(fs vfs.FS, exportDirectory, dataDirectory string) error {
	if err := CheckExport(fs, exportDirectory); err != nil {
		return err
	}
	names, err := fs.List(exportDirectory)
	if err != nil {
		return err
	}
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, fileSuffix) })
	if len(names) == 0 {
		return fmt.Errorf("the export has no *%s file", fileSuffix)
	}
	slices.Sort(names)

	// The previous snapshot stays intact until every link exists.
	directory := GetDirectory(fs, dataDirectory)
	staging := directory + temporarySuffix
	if err := fs.RemoveAll(staging); err != nil {
		return err
	}
	if err := createDirectory(fs, staging); err != nil {
		return err
	}
	for _, name := range names {
		if err := vfs.LinkOrCopy(fs, fs.PathJoin(exportDirectory, name), fs.PathJoin(staging, name)); err != nil {
			return err
		}
	}
	if err := syncDirectory(fs, staging); err != nil {
		return err
	}
	if err := fs.RemoveAll(directory); err != nil {
		return err
	}
	if err := fs.Rename(staging, directory); err != nil {
		return err
	}
	return syncDirectory(fs, dataDirectory)
}

// createDirectory durably creates directory and its missing ancestors.
func createDirectory(fs vfs.FS, directory string) error {
	if _, err := fs.Stat(directory); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	parent := fs.PathDir(directory)
	if parent != directory {
		if err := createDirectory(fs, parent); err != nil {
			return err
		}
	}
	if err := fs.MkdirAll(directory, directoryMode); err != nil {
		return err
	}
	return syncDirectory(fs, parent)
}

func syncDirectory(fs vfs.FS, directory string) error {
	file, err := fs.OpenDir(directory)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
