package rowstore

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// database is a Pebble database that had every synced byte of its WALs and manifest when it was opened.
// It is read-only until enableWrites, because Pebble otherwise replaces those files as it opens.
type database struct {
	// DB is nil for a new database until enableWrites, and after that has failed.
	*pebble.DB
	fs              vfs.FS
	directory, path string
	logger          *slog.Logger
	lock            *pebble.Lock
	// entries describe the files as verifyAndOpen found them.
	entries []checksumEntry
	// checksums is nil until enableWrites.
	checksums *checksumFile
	// onDiskStall may be nil. Otherwise enableWrites sets healthChecks.
	onDiskStall  func(vfs.DiskSlowInfo)
	healthChecks io.Closer
	// backgroundErrors holds at most one failure of a flush or compaction.
	backgroundErrors chan error
	isClosing        atomic.Bool
}

// openDatabase changes no existing file. isNew is set if checkDirectory has returned ErrNoDatabase.
func openDatabase(fs vfs.FS, directory string, isNew bool, logger *slog.Logger) (_ *database, err error) {
	d := &database{fs: fs, directory: directory, path: fs.PathJoin(directory, databaseDirectory), logger: logger, backgroundErrors: make(chan error, 1)}
	if err := createDirectory(fs, d.path); err != nil {
		return nil, err
	}
	if d.lock, err = pebble.LockDirectory(d.path, fs); err != nil {
		return nil, fmt.Errorf("open the origin database in %s, which no other process may be using: %w", directory, err)
	}
	if isNew {
		return d, nil
	}
	if err := d.verifyAndOpen(); err != nil {
		return nil, errors.Join(fmt.Errorf("the origin database in %s is incomplete or damaged: %w; finish copying or restoring it, or treat its disk as lost", directory, err), d.Close())
	}
	return d, nil
}

// removeManifestMarkers undoes an interrupted creation. Pebble would continue its manifest, which a new checksum file lacks.
func (d *database) removeManifestMarkers() error {
	names, err := d.fs.List(d.path)
	for _, name := range names {
		if strings.HasPrefix(name, manifestMarkerPrefix) {
			err = errors.Join(err, d.fs.Remove(d.fs.PathJoin(d.path, name)))
		}
	}
	return errors.Join(err, syncDirectory(d.fs, d.path))
}

func (d *database) openPebble(fs vfs.FS, isReadOnly bool) (err error) {
	options := newPebbleOptions(fs)
	options.Lock, options.ReadOnly = d.lock, isReadOnly
	d.DB, err = openObservedPebble(d.path, options, d.logger, d.recordBackgroundError)
	return err
}

func (d *database) closePebble() (err error) {
	if d.DB != nil {
		err, d.DB = d.DB.Close(), nil
	}
	return err
}

func (d *database) enableWrites() (err error) {
	if err := d.closePebble(); err != nil {
		return err
	}
	if d.checksums, err = createChecksumFile(d.fs, d.directory, d.entries); err != nil {
		return err
	}
	if err := d.markAsOriginal(); err != nil {
		return err
	}
	numbers, err := d.createFileNumberRecorder()
	if err != nil {
		return err
	}
	var fs vfs.FS
	fs, d.healthChecks = d.addHealthChecks(checksumFS{interruptingFS{d.fs, &d.isClosing}, d.checksums, numbers})
	if err := d.openPebble(fs, false); err != nil {
		return err
	}
	return d.saveStartKeys()
}

// saveStartKeys follows each start and the flush of Close, so that both the tables and the WAL have the keys.
func (d *database) saveStartKeys() error {
	manifestName, manifestErr := d.readManifestName()
	settings, err := readValue(d, settingsKey)
	if err := errors.Join(manifestErr, err); err != nil {
		return err
	}
	return errors.Join(d.Set(startManifestKey, []byte(manifestName), pebble.NoSync), d.saveSettings(settings))
}

// saveSettings stores encoded, unless it is nil, together with its digest.
func (d *database) saveSettings(encoded []byte) error {
	batch := d.NewBatch()
	err := batch.Set(hasChecksumsKey, computeDigest(encoded), nil)
	if encoded != nil {
		err = errors.Join(err, batch.Set(settingsKey, encoded, nil))
	}
	if err == nil {
		err = batch.Commit(pebble.Sync)
	}
	return errors.Join(err, batch.Close())
}

func (d *database) readManifestName() (string, error) {
	description, err := pebble.Peek(d.path, d.fs)
	if err != nil {
		return "", err
	}
	return d.fs.PathBase(description.ManifestFilename), nil
}

func (d *database) Close() error {
	d.isClosing.Store(true)
	err := d.closePebble()
	if d.checksums != nil {
		err = errors.Join(err, d.checksums.close())
	}
	if d.healthChecks != nil {
		err = errors.Join(err, d.healthChecks.Close())
	}
	return errors.Join(err, d.lock.Close())
}
