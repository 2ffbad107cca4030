package storage

import (
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
)

// minLoggedWriteDuration is the duration of a batch, with its syncs, from which it is logged.
const minLoggedWriteDuration = 250 * time.Millisecond

// diskWrite appends data to a segment or, if segment is 0, replaces the checkpoint.
type diskWrite struct {
	segment SegmentNumber
	data    []byte
	// firstSegment is that of a checkpoint.
	firstSegment SegmentNumber
}

// writeBatch is the unit of group commit.
type writeBatch struct {
	writes    []diskWrite
	byteCount int
	onDurable []func()
}

// diskWriter performs writes in order, outside the turns. One batch is in
// progress while the next one accumulates.
type diskWriter struct {
	env          rpc.Env
	fs           vfs.FS
	directory    string
	segmentBytes uint32
	onFailure    func(error)
	logger       *slog.Logger
	// measureLimit runs after each batch, outside the turns, and onLimit gets its result in a turn.
	measureLimit func() int64
	onLimit      func(limitBytes int64)

	// end is where the next frame goes. Its segment has no file while its offset is 0.
	end, previousEnd diskPosition
	durableEnd       diskPosition
	next             writeBatch
	inProgress       *writeBatch
	startedAt        clock.Instant
	// lastDuration is that of the last batch that has ended.
	lastDuration time.Duration

	// Only the batch in progress accesses these fields.
	file        vfs.File
	fileSegment SegmentNumber
	watermark   watermarkFile
	// mustRemoveFiles makes the first write remove the files of an unusable log.
	mustRemoveFiles bool
}

// appendFrame queues frame and returns its position and size.
func (w *diskWriter) appendFrame(logID keyspace.LogID, frame *segmentFrame) (diskPosition, uint32) {
	if w.end.offset >= w.segmentBytes {
		w.rotateSegment()
	}
	if w.end.offset == 0 {
		w.queueFrame(&segmentFrame{kind: frameHeader, version: formatVersion, logID: logID, previousEnd: w.previousEnd})
		w.queueFrame(&segmentFrame{kind: frameHardState, vote: needsWatermarkFlag})
	}
	position := w.end
	w.queueFrame(frame)
	return position, w.end.offset - position.offset
}

func (w *diskWriter) queueFrame(frame *segmentFrame) {
	if count := len(w.next.writes); count == 0 || w.next.writes[count-1].segment != w.end.segment {
		w.next.writes = append(w.next.writes, diskWrite{segment: w.end.segment})
	}
	write := &w.next.writes[len(w.next.writes)-1]
	previousSize := len(write.data)
	write.data = appendFrame(write.data, frame)
	w.end.offset += uint32(len(write.data) - previousSize)
	w.next.byteCount += len(write.data) - previousSize
}

// rotateSegment makes the next frame start a segment.
func (w *diskWriter) rotateSegment() {
	if w.end.offset > 0 {
		w.previousEnd, w.end = w.end, diskPosition{segment: w.end.segment + 1}
	}
}

func (w *diskWriter) replaceCheckpoint(replacement *checkpoint) {
	w.next.writes = append(w.next.writes, diskWrite{data: appendFrame(nil, replacement), firstSegment: replacement.firstSegment})
}

// RunWhenDurable runs callback once every queued write is durable, which may be at once.
func (w *diskWriter) RunWhenDurable(callback func()) {
	switch {
	case len(w.next.writes) > 0:
		w.next.onDurable = append(w.next.onDurable, callback)
	case w.inProgress != nil:
		w.inProgress.onDurable = append(w.inProgress.onDurable, callback)
	default:
		callback()
	}
}

func (w *diskWriter) GetPendingBytes() int {
	if w.inProgress == nil {
		return w.next.byteCount
	}
	return w.next.byteCount + w.inProgress.byteCount
}

// StartBatch starts the queued writes unless a batch is in progress. After a
// failure the batch stays in progress, so nothing more is acknowledged.
func (w *diskWriter) StartBatch() {
	if w.inProgress != nil || len(w.next.writes) == 0 {
		return
	}
	batch, end := w.next, w.end
	writes := batch.writes
	w.next, w.inProgress, w.startedAt = writeBatch{}, &batch, w.env.Now()
	var err error
	var limitBytes int64
	w.env.Go(func() {
		err = w.performWrites(writes)
		limitBytes = w.measureLimit()
	}, func() {
		if err != nil {
			w.onFailure(fmt.Errorf("write to %s: %w", w.directory, err))
			return
		}
		if w.lastDuration = w.GetBatchDuration(); w.lastDuration >= minLoggedWriteDuration {
			w.logger.Warn("a write to the log's disk was slow", "duration", w.lastDuration, "bytes", batch.byteCount)
		}
		w.inProgress, w.durableEnd = nil, end
		w.onLimit(limitBytes)
		w.StartBatch()
		for _, callback := range batch.onDurable {
			callback()
		}
	})
}

func (w *diskWriter) prepareWrite(write diskWrite) error {
	if w.mustRemoveFiles {
		if err := removeLogFiles(w.fs, w.directory); err != nil {
			return err
		}
		w.mustRemoveFiles = false
	}
	if w.watermark.file == nil {
		if err := w.watermark.open(w.fs, w.directory); err != nil {
			return err
		}
	}
	return w.watermark.recordSegment(max(write.segment, write.firstSegment))
}

func (w *diskWriter) performWrites(writes []diskWrite) error {
	for _, write := range writes {
		err := w.prepareWrite(write)
		if err != nil {
			return err
		}
		if write.segment == 0 {
			err = writeCheckpoint(w.fs, w.directory, write.data)
		} else {
			err = w.writeSegment(write)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (w *diskWriter) writeSegment(write diskWrite) error {
	if write.segment != w.fileSegment {
		if err := w.CloseFile(); err != nil {
			return err
		}
		file, err := w.fs.Create(w.fs.PathJoin(w.directory, write.segment.GetFileName()), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		w.file, w.fileSegment = file, write.segment
		if err := syncAndClose(w.fs.OpenDir(w.directory)); err != nil {
			return err
		}
	}
	if _, err := w.file.Write(write.data); err != nil {
		return err
	}
	start := w.watermark.syncedEnd
	if start.segment != write.segment {
		start = diskPosition{segment: write.segment}
	}
	if err := w.file.SyncData(); err != nil {
		// The kernel may keep the pages readable and never write them. The next run must take them for a torn tail.
		_, overwriteErr := w.file.WriteAt(make([]byte, frameHeaderBytes), int64(start.offset))
		return errors.Join(err, overwriteErr)
	}
	w.watermark.syncedEnd = diskPosition{segment: write.segment, offset: start.offset + uint32(len(write.data))}
	return w.watermark.writeWatermark()
}

// Close closes the open files. No batch may be in progress.
func (w *diskWriter) Close() error { return errors.Join(w.CloseFile(), w.watermark.close()) }

func (w *diskWriter) CloseFile() error {
	file := w.file
	if file == nil {
		return nil
	}
	w.file = nil
	return file.Close()
}

// GetBatchDuration returns for how long a batch has been in progress, or 0.
func (w *diskWriter) GetBatchDuration() time.Duration {
	if w.inProgress == nil {
		return 0
	}
	return w.env.Now().Sub(w.startedAt)
}

// GetLatency returns the duration of the last batch, or of the one in progress if that is longer.
func (w *diskWriter) GetLatency() time.Duration { return max(w.lastDuration, w.GetBatchDuration()) }

// GetIdleDuration returns the time since the last batch ended, or 0 while one is in progress.
func (w *diskWriter) GetIdleDuration() time.Duration {
	if w.inProgress != nil {
		return 0
	}
	return w.env.Now().Sub(w.startedAt) - w.lastDuration
}

// RecordSegmentInProgress performs the steps that precede the write of GetAppendInProgress. The Env must have stopped.
func (w *diskWriter) RecordSegmentInProgress() error {
	if w.inProgress == nil || w.inProgress.writes[0].segment == 0 {
		return nil
	}
	return w.prepareWrite(w.inProgress.writes[0])
}

// GetAppendInProgress returns the first write of the batch in progress, if that appends to a
// segment: the write that a power loss could tear. durableBytes of its file precede it.
func (w *diskWriter) GetAppendInProgress() (fileName string, durableBytes int, data []byte) {
	if w.inProgress == nil || w.inProgress.writes[0].segment == 0 {
		return "", 0, nil
	}
	write := w.inProgress.writes[0]
	if w.durableEnd.segment == write.segment {
		durableBytes = int(w.durableEnd.offset)
	}
	return write.segment.GetFileName(), durableBytes, write.data
}
