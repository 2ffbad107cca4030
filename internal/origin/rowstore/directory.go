package rowstore

import (
	"errors"
	"fmt"
	iofs "io/fs"
	"path"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// requiredFilePatterns match files that exist from the end of the first pebble.Open on. Without one
// of them Pebble opens an empty or older database, and deletes the files that this does not use.
var requiredFilePatterns = []string{"marker.manifest.*", "marker.format-version.*"}

// checkDirectory returns nil if Pebble may open the database in directory, and ErrNoDatabase if one may be created there.
func checkDirectory(fs vfs.FS, directory string) error {
	databasePath := fs.PathJoin(directory, databaseDirectory)
	names, err := fs.List(databasePath)
	if err != nil && !errors.Is(err, iofs.ErrNotExist) {
		return fmt.Errorf("list the origin database: %w", err)
	}
	missingPatterns := slices.DeleteFunc(slices.Clone(requiredFilePatterns), func(pattern string) bool {
		return slices.ContainsFunc(names, func(name string) bool {
			isMatch, _ := path.Match(pattern, name) // The patterns are valid.
			return isMatch
		})
	})
	mayHoldRows := func(name string) bool {
		info, err := fs.Stat(fs.PathJoin(databasePath, name))
		return slices.Contains([]string{".sst", ".log"}, path.Ext(name)) && (err != nil || info.Size() > 0)
	}
	switch {
	case len(missingPatterns) == 0:
		return nil
	case slices.ContainsFunc(names, mayHoldRows):
		return fmt.Errorf("the origin database in %s is incomplete: it has rows, but no file matches %q; finish copying or restoring it", databasePath, missingPatterns)
	default:
		return fmt.Errorf("%w in %s", ErrNoDatabase, directory)
	}
}

// createDirectory durably creates directory and its missing parents.
func createDirectory(fs vfs.FS, directory string) error {
	parent := fs.PathDir(directory)
	if _, err := fs.Stat(directory); !errors.Is(err, iofs.ErrNotExist) || parent == directory {
		return err
	}
	if err := createDirectory(fs, parent); err != nil {
		return err
	}
	return errors.Join(fs.MkdirAll(directory, 0o755), syncDirectory(fs, parent))
}

func syncDirectory(fs vfs.FS, directory string) error {
	file, err := fs.OpenDir(directory)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
