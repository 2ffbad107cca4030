package rowstore

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/wal"
)

// replayedWAL is a WAL that the manifest has not made obsolete.
type replayedWAL struct {
	wal.LogicalLog
	name string
}

// openRecordingFS shows which WALs Pebble replays, which its API does not report.
type openRecordingFS struct {
	vfs.FS
	openedPaths sync.Map
}

func (fs *openRecordingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	fs.openedPaths.Store(name, nil)
	return fs.FS.Open(name, options...)
}

// openReadOnly opens Pebble, and returns the WALs that it has replayed, in order.
func (d *database) openReadOnly() (wals []replayedWAL, _ error) {
	fs := &openRecordingFS{FS: d.fs}
	if err := d.openPebble(fs, true); err != nil {
		return nil, err
	}
	logs, err := wal.Scan(wal.Dir{FS: d.fs, Dirname: d.path})
	for _, log := range logs {
		_, path := log.SegmentLocation(0)
		if _, isReplayed := fs.openedPaths.Load(path); isReplayed {
			wals = append(wals, replayedWAL{log, d.fs.PathBase(path)})
		}
	}
	return wals, err
}

// readSequenceRange returns the WAL's first sequence number and the one after its last. Both are 0 if it has no batch.
func (w replayedWAL) readSequenceRange() (first, end pebble.SeqNum, _ error) {
	reader := w.OpenForRead()
	defer reader.Close()
	for {
		var batch []byte
		batchReader, _, err := reader.NextRecord()
		if err == nil {
			batch, err = io.ReadAll(batchReader)
		}
		if errors.Is(err, io.EOF) || errors.Is(err, record.ErrUnexpectedEOF) {
			return first, end, nil
		}
		if err != nil {
			return 0, 0, fmt.Errorf("read %s: %w", w.name, err)
		}
		header, _ := batchrepr.ReadHeader(batch) // The replay has checked its length.
		first, end = cmp.Or(first, header.SeqNum), header.SeqNum+pebble.SeqNum(header.Count)
	}
}

// checkWALsAreContiguous relies on Pebble to flush the WALs of earlier runs before it creates one.
func checkWALsAreContiguous(wals []replayedWAL) error {
	var expected pebble.SeqNum
	for _, replayed := range wals {
		first, end, err := replayed.readSequenceRange()
		if err != nil {
			return err
		}
		if first != 0 && expected != 0 && first != expected {
			return fmt.Errorf("%s starts at sequence number %d, expected %d", replayed.name, first, expected)
		}
		expected = cmp.Or(end, expected)
	}
	return nil
}
