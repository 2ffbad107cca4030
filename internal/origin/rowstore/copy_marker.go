package rowstore

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"strconv"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// No program can set a file's ctime, so a copy of a directory is told from the original by a file that records another file's.
// A snapshot of a volume keeps the ctime.
const (
	// copyMarkerFileName gets random content whenever the store becomes writable, so that a tool which skips unchanged files restores it too.
	copyMarkerFileName     = "copy-marker-v1"
	copyMarkerTimeFileName = "copy-marker-time-v1"
)

// readMarkerChangeTime returns the ctime of copyMarkerFileName in decimal nanoseconds, or nil if there is no such file.
func (d *database) readMarkerChangeTime() ([]byte, error) {
	var stat unix.Stat_t
	if err := unix.Stat(d.fs.PathJoin(d.directory, copyMarkerFileName), &stat); errors.Is(err, unix.ENOENT) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return strconv.AppendInt(nil, stat.Ctim.Nano(), 10), nil
}

// markAsOriginal makes IsCopy false. It is also false after a crash between two of the writes.
func (d *database) markAsOriginal() error {
	if d.fs != vfs.Default { // No other file system has a ctime.
		return nil
	}
	if err := d.fs.Remove(d.fs.PathJoin(d.directory, copyMarkerTimeFileName)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := writeFileAtomically(d.fs, d.directory, copyMarkerFileName, []byte(rand.Text())); err != nil {
		return err
	}
	changeTime, err := d.readMarkerChangeTime()
	if err != nil {
		return err
	}
	return writeFileAtomically(d.fs, d.directory, copyMarkerTimeFileName, changeTime)
}

// IsCopy reports whether the store's files have been copied, or had their owner or mode changed, since it was last writable. It precedes EnableWrites.
func (s *Store) IsCopy() (bool, error) {
	d := s.pebble
	recorded, err := readOptionalFile(d.fs, d.directory, copyMarkerTimeFileName)
	if err != nil || recorded == nil {
		return false, err
	}
	changeTime, err := d.readMarkerChangeTime()
	return string(changeTime) != string(recorded), err
}
