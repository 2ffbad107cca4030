package rowstore

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"example.com/lodestar/internal/fileutil"
)

// Remove deletes the closed store in directory, if there is one. After a crash, directory has the whole store or none.
func Remove(directory string) error {
	removedPath := filepath.Join(directory, databaseDirectory+".removed")
	if err := errors.Join(os.RemoveAll(removedPath), fileutil.Remove(filepath.Join(directory, pendingSettingsFileName))); err != nil {
		return err
	}
	if err := fileutil.Rename(filepath.Join(directory, databaseDirectory), removedPath); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return errors.Join(fileutil.Remove(filepath.Join(directory, checksumFileName)), fileutil.Remove(filepath.Join(directory, fileNumberFileName)), os.RemoveAll(removedPath))
}
