package rowstore

import (
	"errors"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A start replays the WAL twice, which for a full memtable takes longer than requests wait. So Close flushes it.

// compactionCategory is the category of the files that Pebble's compactions write. Pebble does not export it.
const compactionCategory vfs.DiskWriteCategory = "pebble-compaction"

var errCompactionInterrupted = errors.New("the compaction was interrupted to close the database")

// interruptingFS fails the writes of compactions once isInterrupted is set. Pebble's Close would wait for them, also for one that the last flush has started.
type interruptingFS struct {
	vfs.FS
	isInterrupted *atomic.Bool
}

func (fs interruptingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err != nil || category != compactionCategory {
		return file, err
	}
	return interruptibleFile{file, fs.isInterrupted}, nil
}

func (fs interruptingFS) Unwrap() vfs.FS { return fs.FS }

type interruptibleFile struct {
	vfs.File
	isInterrupted *atomic.Bool
}

func (f interruptibleFile) Write(data []byte) (int, error) {
	if f.isInterrupted.Load() {
		return 0, errCompactionInterrupted
	}
	return f.File.Write(data)
}

// FlushMemTables moves the commits so far from the WAL to tables, which shortens Close. It may overlap any call but that.
// A failure is only logged, since the WAL still has them.
func (s *Store) FlushMemTables() {
	if !s.IsWritable() {
		return
	}
	if err := s.pebble.flushMemTables(); err != nil {
		s.logger.Warn("cannot flush the origin's store; the next start replays its WAL", "error", err)
	}
}

// flushMemTables differs from Pebble's Flush in that it returns after a failure, which Pebble retries without end.
func (d *database) flushMemTables() error {
	select {
	case <-d.backgroundErrors: //nolint:errcheck // It precedes this flush, and was logged.
	default:
	}
	flushed, err := d.AsyncFlush()
	if err != nil {
		return err
	}
	select {
	case <-flushed:
		return nil
	case err := <-d.backgroundErrors:
		return err
	}
}

func (d *database) recordBackgroundError(err error) {
	select {
	case d.backgroundErrors <- err:
	default:
	}
}
