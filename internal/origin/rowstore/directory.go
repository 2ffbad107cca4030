package rowstore

import (
	"errors"
	"fmt"
	"io"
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

// readOptionalFile returns nil if the file does not exist.
func readOptionalFile(fs vfs.FS, directory, name string) ([]byte, error) {
	file, err := fs.Open(fs.PathJoin(directory, name))
	if errors.Is(err, iofs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

func writeFileAtomically(fs vfs.FS, directory, name string, content []byte) error {
	filePath := fs.PathJoin(directory, name)
	file, err := fs.Create(filePath+".tmp", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return errors.Join(fs.Rename(filePath+".tmp", filePath), syncDirectory(fs, directory))
}

func syncDirectory(fs vfs.FS, directory string) error {
	file, err := fs.OpenDir(directory)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
