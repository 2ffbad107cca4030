package persist

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"example.com/lodestar/internal/cache/workerpool"
	"example.com/lodestar/internal/format/snapshot"
	"example.com/lodestar/internal/keyspace"
)

// blocksPerTask makes a task of a worker about as large as a chunk of a transfer.
const blocksPerTask = 4

// ErrSkipped ends the load of a partition without a report.
var ErrSkipped = errors.New("the partition's files are not needed")

// Loader installs what Load reads. An error ends the load of that partition.
type Loader interface {
	// IsLoading reports whether the partition still waits for its files.
	IsLoading(id keyspace.Partition) bool
	// BeginLoad precedes the entries of a snapshot whose changes end at through.
	BeginLoad(id keyspace.Partition, header snapshot.Header, through keyspace.Index, filter []byte) error
	// LoadEntries installs entries, after which the partition is current through this index. A change may
	// repeat keys. It runs in a section of the workers.
	LoadEntries(id keyspace.Partition, entries []byte, through keyspace.Index, isChange bool) error
	// CompleteLoad follows the last entry of a snapshot that holds the whole partition.
	CompleteLoad(id keyspace.Partition)
}

// load reads one partition after another. If a file turns out to be corrupt, the blocks that
// were verified stay, and donors supply the rest.
type load struct {
	*Writer
	loader Loader
	done   func()

	// The remaining fields describe the current partition.
	index         int
	reader        *snapshot.Reader
	through       keyspace.Index
	buffers       [blocksPerTask][]byte
	snapshotBytes int
	// blockErr is what ended the blocks: io.EOF if all were installed.
	blockErr error
}

// Load passes the files of each loading partition to loader, and then calls done.
// A call during a load has no effect, because that one also loads the partitions that were gained since.
func (w *Writer) Load(loader Loader, done func()) {
	w.updateChangeBufferLimit()
	if w.loadCount > 0 {
		return
	}
	// With several workers, half of the loads read their files while the others install.
	w.loadCount = 2*w.options.Workers.CountWorkers() - 1
	var hasFiles map[keyspace.Partition]bool
	runOnDisk(w.env, func() (err error) {
		hasFiles, err = snapshot.ListPartitions(w.options.FS, w.options.Directory)
		return err
	}, func(err error) {
		for index := range w.partitions {
			p := &w.partitions[index]
			p.mayHaveUnusedFiles = p.mayHaveUnusedFiles && (err != nil || hasFiles[p.id]) // Opening them reports the error.
		}
		for range w.loadCount {
			l := &load{Writer: w, loader: loader, done: done}
			l.openNext()
		}
	})
}

func (l *load) getID() keyspace.Partition { return keyspace.Partition(l.index) }

func (l *load) openNext() {
	l.snapshotBytes, l.buffers = 0, [blocksPerTask][]byte{}
	l.index = slices.IndexFunc(l.partitions, func(p partitionFiles) bool { return p.mayHaveUnusedFiles && l.loader.IsLoading(p.id) })
	if l.index < 0 {
		if l.loadCount--; l.loadCount == 0 {
			l.done()
		}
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
	l.through, l.reader.Filter = header.Offset.Index, nil // The concurrent loads would hold a second copy of most filters.
	l.loadBlocks()
}

// submitInstall has the partition's worker call install, and then calls done, unless the partition has stopped loading.
func (l *load) submitInstall(install, done func()) {
	isLoading := func() bool { return l.loader.IsLoading(l.getID()) }
	l.options.Workers.Submit(workerpool.Task{Partition: l.getID(), Start: isLoading, Run: install, Done: func() {
		if isLoading() {
			done()
		} else {
			l.finish(nil)
		}
	}})
}

func (l *load) loadBlocks() {
	var blocks [][]byte
	l.env.Go(func() { blocks = l.readBlocks() }, func() {
		l.submitInstall(func() { l.installBlocks(blocks) }, func() {
			if l.blockErr == nil {
				l.loadBlocks()
				return
			}
			l.buffers = [blocksPerTask][]byte{make([]byte, snapshotBlockBytes)}
			l.loadChange()
		})
	})
}

// readBlocks runs outside the turns.
func (l *load) readBlocks() [][]byte {
	count := 0
	for size := 0; count < blocksPerTask && size < blocksPerTask*snapshotBlockBytes; count++ {
		if l.buffers[count], l.blockErr = l.reader.ReadBlock(l.buffers[count]); l.blockErr != nil {
			break
		}
		size += len(l.buffers[count])
	}
	if l.options.Workers.CountWorkers() > 1 { // One core is faster if it fills a page right after its first touch.
		l.options.Store.Prefault(l.getID())
	}
	return l.buffers[:count]
}

func (l *load) installBlocks(blocks [][]byte) {
	for _, block := range blocks {
		l.snapshotBytes += len(block)
		if err := l.loader.LoadEntries(l.getID(), block, l.through, false); err != nil {
			l.blockErr = err
			return
		}
	}
}

func (l *load) loadChange() {
	var change snapshot.Change
	var isValid bool
	var err error
	install := func() {
		if isValid {
			err = l.loader.LoadEntries(l.getID(), change.Entries, change.Through, true)
		}
	}
	done := func() {
		switch {
		case err != nil:
			l.finish(err)
		case isValid:
			l.through = change.Through
			l.loadChange()
		case !errors.Is(l.blockErr, io.EOF):
			l.finish(l.blockErr)
		default:
			l.complete()
		}
	}
	l.env.Go(func() { change, isValid = l.reader.Changes.Read(l.buffers[0]) }, func() { l.submitInstall(install, done) })
}

func (l *load) complete() {
	if l.reader.Header.IsComplete {
		l.loader.CompleteLoad(l.getID())
		l.startRecording(&l.partitions[l.index], l.through)
		l.partitions[l.index].changes.setFile(l.reader.Changes, l.snapshotBytes)
	}
	l.finish(nil)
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
