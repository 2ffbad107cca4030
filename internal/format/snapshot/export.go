package snapshot

import (
	"errors"
	"fmt"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/keyspace"
)

// incompleteSuffix names the file that exists from BeginExport until EndExport. It
// belongs to the export's first partition, because several shards can share a directory.
const incompleteSuffix = ".incomplete"

func getIncompletePath(fs vfs.FS, directory string, first keyspace.Partition) string {
	return fs.PathJoin(directory, fmt.Sprintf(fileNameFormat, first)+incompleteSuffix)
}

// BeginExport durably marks directory as holding an unfinished export, whose first partition is first.
func BeginExport(fs vfs.FS, directory string, first keyspace.Partition) error {
	if err := createDirectory(fs, directory); err != nil {
		return err
	}
	file, err := fs.Create(getIncompletePath(fs, directory, first), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close(), syncDirectory(fs, directory))
}

// EndExport removes that mark, once every file of the export is complete or removed.
func EndExport(fs vfs.FS, directory string, first keyspace.Partition) error {
	return errors.Join(fs.Remove(getIncompletePath(fs, directory, first)), syncDirectory(fs, directory))
}

// CheckExport returns an error if directory holds an unfinished export.
func CheckExport(fs vfs.FS, directory string) error {
	names, err := fs.List(directory)
	for _, name := range names {
		if strings.HasSuffix(name, incompleteSuffix) {
			return fmt.Errorf("the export in %s did not finish, as %s shows: wait for it, or empty the directory and repeat it", directory, name)
		}
	}
	return err
}
