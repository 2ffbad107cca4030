package persist

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"example.com/lodestar/internal/format/snapshot"
	"example.com/lodestar/internal/keyspace"
)

// ErrSkipped ends the load of a partition without a report.
var ErrSkipped = errors.New("the partition's files are not needed")

// Loader installs what Load reads. An error ends the load of that partition.
type Loader interface {
	// IsLoading reports whether the partition still waits for its files.
	IsLoading(id keyspace.Partition) bool
	// BeginLoad precedes the entries of a snapshot whose changes end at through.
	BeginLoad(id keyspace.Partition, header snapshot.Header, through keyspace.Index, filter []byte) error
	// LoadEntries installs entries, after which the partition is current through this index. A change may repeat keys.
	LoadEntries(id keyspace.Partition, entries []byte, through keyspace.Index, isChange bool) error
	// CompleteLoad follows the last entry of a snapshot that holds the whole partition.
	CompleteLoad(id keyspace.Partition)
}

// load is the progress of Load. If a file turns out to be corrupt, the blocks that
// were verified stay, and donors supply the rest.
type load struct {
	*Writer
	loader Loader
	done   func()

	// The remaining fields describe the current partition.
	index         int
	reader        *snapshot.Reader
	through       keyspace.Index
	buffer        []byte
	snapshotBytes int
	// blockErr is what ended the blocks: io.EOF if all were installed.
	blockErr error
}

// Load passes the files of each loading partition to loader, one at a time, and then calls done.
// A call during a load has no effect, because that one also loads the partitions that were gained since.
func (w *Writer) Load(loader Loader, done func()) {
	w.updateChangeBufferLimit()
	if w.isLoading {
		return
	}
	w.isLoading = true
	var hasFiles map[keyspace.Partition]bool
	runOnDisk(w.env, func() (err error) {
		hasFiles, err = snapshot.ListPartitions(w.options.FS, w.options.Directory)
		return err
	}, func(err error) {
		for index := range w.partitions {
			p := &w.partitions[index]
			p.mayHaveUnusedFiles = p.mayHaveUnusedFiles && (err != nil || hasFiles[p.id]) // Opening them reports the error.
		}
		l := &load{Writer: w, loader: loader, done: done}
		l.openNext()
	})
}

func (l *load) getID() keyspace.Partition { return keyspace.Partition(l.index) }

func (l *load) openNext() {
	l.snapshotBytes, l.buffer = 0, nil
	l.index = slices.IndexFunc(l.partitions, func(p partitionFiles) bool { return p.mayHaveUnusedFiles && l.loader.IsLoading(p.id) })
	if l.index < 0 {
		l.isLoading = false
		l.done()
		return
	}
	l.partitions[l.index].mayHaveUnusedFiles = false
	var through keyspace.Index
	runOnDisk(l.env, func() (err error) {
		if l.reader, err = snapshot.Open(l.options.FS, l.options.Directory, l.getID()); err == nil {
			through = l.reader.Changes.FindThrough(l.reader.Header.Offset.Index)
		}
		return err
	}, func(err error) {
		if err == nil {
			l.begin(through)
			return
		}
		l.reportError(err)
		l.openNext()
	})
}

func (l *load) begin(through keyspace.Index) {
	header, err := l.reader.Header, ErrSkipped
	switch {
	case !l.loader.IsLoading(l.getID()):
	case header.PartitionCount != l.options.PartitionCount:
		err = fmt.Errorf("snapshot has partition count %d, expected %d", header.PartitionCount, l.options.PartitionCount)
	default:
		err = l.loader.BeginLoad(l.getID(), header, through, l.reader.Filter)
	}
	if err != nil {
		l.finish(err)
		return
	}
	l.through = header.Offset.Index
	l.loadBlock()
}

func (l *load) loadBlock() {
	runOnDisk(l.env, func() (err error) {
		l.buffer, err = l.reader.ReadBlock(l.buffer)
		return err
	}, func(err error) {
		if !l.loader.IsLoading(l.getID()) {
			l.finish(nil)
			return
		}
		if err == nil {
			err = l.loader.LoadEntries(l.getID(), l.buffer, l.through, false)
		}
		l.snapshotBytes += len(l.buffer)
		if err == nil {
			l.loadBlock()
			return
		}
		l.blockErr, l.buffer = err, make([]byte, snapshotBlockBytes)
		l.loadChange()
	})
}

func (l *load) loadChange() {
	var change snapshot.Change
	var isValid bool
	l.env.Go(func() { change, isValid = l.reader.Changes.Read(l.buffer) }, func() {
		switch {
		case !l.loader.IsLoading(l.getID()):
			l.finish(nil)
		case isValid:
			if err := l.loader.LoadEntries(l.getID(), change.Entries, change.Through, true); err != nil {
				l.finish(err)
				return
			}
			l.through = change.Through
			l.loadChange()
		case !errors.Is(l.blockErr, io.EOF):
			l.finish(l.blockErr)
		default:
			if l.reader.Header.IsComplete {
				l.loader.CompleteLoad(l.getID())
				l.startRecording(&l.partitions[l.index], l.through)
				l.partitions[l.index].changes.setFile(l.reader.Changes, l.snapshotBytes)
			}
			l.finish(nil)
		}
	})
}

func (l *load) finish(err error) {
	l.reportError(err)
	l.env.Go(func() { _ = l.reader.Close() }, l.openNext)
}

func (l *load) reportError(err error) {
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, ErrSkipped) {
		l.options.LoadErrors.Inc()
		l.options.Logger.Error("cannot load a snapshot; the partition warms from other nodes", "partition", l.index, "error", err)
	}
}
