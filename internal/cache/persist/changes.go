package persist

import (
	"time"

	"example.com/lodestar/internal/format/snapshot"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
)

// When changes are appended, and when a snapshot is rewritten instead.
const (
	// ChangeFlushInterval is the time between the appends of half-full buffers.
	ChangeFlushInterval = time.Second
	// A snapshot is rewritten once its changes pass MinChangeBytes and 1/changeShareDivisor of its size.
	changeShareDivisor = 4
	MinChangeBytes     = 4 << 10
	// Evictions are not recorded, so it is also rewritten once they pass this share of the entries.
	evictionShareDivisor = 32
)

// changeRecorder keeps a partition's snapshot current without rewriting it: it
// records every install since the snapshot's offset, for the change file. The
// zero value records nothing, and the next round then rewrites the snapshot.
// See journal/decisions/snapshot-changes.md.
type changeRecorder struct {
	isRecording bool
	buffer      []byte
	// file is the end of the change file, whose last frame has this through.
	file         snapshot.ChangeFile
	through      keyspace.Index
	isDurable    bool
	maxFileBytes int64
	// evictionCount is the store's count when recording began.
	evictionCount int64
	// isTransferred is set from the end of a transfer until the first snapshot starts.
	isTransferred bool
}

func (w *Writer) startRecording(p *partitionFiles, through keyspace.Index) {
	p.changes = changeRecorder{isRecording: true, through: through, isDurable: true, evictionCount: w.options.Store.GetStats().EvictionCount}
}

// ChangeState lets the process that adopts a partition's entries continue its change file.
type ChangeState struct {
	Buffer       []byte
	Cursor       snapshot.ChangeCursor
	Through      keyspace.Index
	MaxFileBytes int64
}

// GetChangeState returns nil if the partition's snapshot needs a rewrite, or its files are being written.
func (w *Writer) GetChangeState(id keyspace.Partition) *ChangeState {
	p := &w.partitions[id]
	if p.isWritingFiles || !w.canAppendChanges(p) {
		return nil
	}
	return &ChangeState{Buffer: p.changes.buffer, Cursor: p.changes.file.GetCursor(), Through: p.changes.through, MaxFileBytes: p.changes.maxFileBytes}
}

// ResumeChanges replaces the load of an adopted partition's files. With a nil state, the next round rewrites them.
func (w *Writer) ResumeChanges(id keyspace.Partition, state *ChangeState) {
	p := &w.partitions[id]
	if p.mayHaveUnusedFiles = false; state != nil {
		w.startRecording(p, state.Through)
		c := &p.changes
		c.buffer, c.maxFileBytes, c.isDurable = state.Buffer, state.MaxFileBytes, false
		c.file = snapshot.ResumeChangeFile(w.options.FS, w.options.Directory, id, state.Cursor)
	}
}

// setFile names the change file of a snapshot with snapshotBytes of entries.
func (c *changeRecorder) setFile(file snapshot.ChangeFile, snapshotBytes int) {
	c.file, c.maxFileBytes = file, int64(snapshotBytes/changeShareDivisor+MinChangeBytes)
}

// RecordChange records one install, also in a section of the workers. A version that was not stored becomes an
// invalidation, because the snapshot may hold an older one that was since evicted.
func (w *Writer) RecordChange(id keyspace.Partition, installed *keyspace.Entry, isStored bool) {
	c := &w.partitions[id].changes
	if !c.isRecording {
		return
	}
	entry := *installed
	if !isStored {
		entry.Kind, entry.Value = keyspace.KindInvalidated, nil
	}
	c.buffer = wire.AppendEntry(c.buffer, &entry)
	if len(c.buffer) > w.maxChangeBufferBytes {
		*c = changeRecorder{}
	}
}

// updateChangeBufferLimit divides the memory for changes among the followed partitions.
func (w *Writer) updateChangeBufferLimit() {
	followedCount := max(w.host.CountFollowedPartitions(), 1)
	w.maxChangeBufferBytes = min(w.options.MaxChangeBytes/followedCount, snapshot.MaxChangeBytes)
}

// canAppendChanges reports whether the snapshot of p needs no rewrite.
func (w *Writer) canAppendChanges(p *partitionFiles) bool {
	stats := w.options.Store.GetStats()
	return p.changes.isRecording && stats.EvictionCount-p.changes.evictionCount <= stats.EntryCount/evictionShareDivisor
}

// flushChanges appends the buffers that are half full, one at a time from index
// onwards, and then schedules its next pass.
func (w *Writer) flushChanges(index int) {
	for ; index < len(w.partitions); index++ {
		if p := &w.partitions[index]; len(p.changes.buffer) > w.maxChangeBufferBytes/2 && w.host.GetPartition(p.id).IsVisible && !p.isWritingFiles {
			// After an error, the next round rewrites the snapshot and reports its own.
			w.appendChanges(p, false, func(error) { w.flushChanges(index + 1) })
			return
		}
	}
	w.env.After(ChangeFlushInterval, func() {
		w.updateChangeBufferLimit()
		w.flushChanges(0)
	})
}

// appendChanges moves the buffer of p, which is visible and recording, to its change file.
func (w *Writer) appendChanges(p *partitionFiles, isDurable bool, done func(error)) {
	c := &p.changes
	change := snapshot.Change{Entries: c.buffer, Through: w.host.GetPartition(p.id).CompleteThrough.Index}
	if len(change.Entries) == 0 && change.Through == c.through && c.isDurable {
		done(nil)
		return
	}
	file := c.file
	c.buffer, c.through, c.isDurable, p.isWritingFiles = nil, change.Through, isDurable, true
	runOnDisk(w.env, func() error { return file.Append(change, isDurable) }, func(err error) {
		// Recording may have stopped meanwhile, but it restarts only with a rewrite.
		c.file, p.isWritingFiles = file, false
		if err != nil || file.GetBytes() > c.maxFileBytes {
			*c = changeRecorder{}
		}
		done(err)
	})
}
