package storage

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/network/rpc"
)

// Open reads and verifies the whole directory. It ignores an incomplete or corrupt log, so that the
// replica rejoins as an empty one. Those files remain until the first write, which a leader must confirm. It blocks.
func Open(env rpc.Env, options *Options) (*Log, error) {
	if err := createDirectory(options.FS, options.Directory); err != nil {
		return nil, err
	}
	if err := releaseReserve(options); err != nil {
		return nil, err
	}
	createReserve(options)
	s := newEmptyStorage(env, options)
	stored, err := readCheckpoint(options.FS, options.Directory)
	if errors.Is(err, os.ErrNotExist) {
		options.Logger.Warn("the directory holds no log; waiting to join an existing one", "directory", options.Directory)
		return s, nil
	}
	if err == nil {
		err = s.recoverLog(stored)
	}
	if errors.Is(err, errCorrupt) {
		options.Logger.Error("ignoring an incomplete or corrupt log; waiting to rejoin, or for a restart on a finished copy", "directory", options.Directory, "error", err)
		return newEmptyStorage(env, options), nil
	}
	return s, err
}

func newEmptyStorage(env rpc.Env, options *Options) *Log {
	s := &Log{env: env, options: options, openedWallTime: options.GetWallTime(), firstSegment: 1, Writer: diskWriter{
		env: env, fs: options.FS, directory: options.Directory, onFailure: options.OnFailure, logger: options.Logger, end: diskPosition{segment: 1},
		mustRemoveFiles: true,
	}}
	s.Writer.measureLimit, s.Writer.onLimit = func() int64 { return measureSpaceLimit(options) }, s.setSizeLimit
	s.setSizeLimit(measureSpaceLimit(options))
	s.ResetTo(AppliedState{Members: make(Membership, options.ReplicaCount)})
	return s
}

func (s *Log) recoverLog(stored *checkpoint) error {
	if rank, count := stored.MemberID.GetRank(), len(stored.base.Members); rank != s.options.ReplicaIndex || count != s.options.ReplicaCount {
		return fmt.Errorf("the directory belongs to replica index %d of %d replicas, expected index %d of %d", rank, count, s.options.ReplicaIndex, s.options.ReplicaCount)
	}
	if err := stored.LogID.CheckShard(s.options.Shard); err != nil {
		return err
	}
	s.Identity, s.CurrentTerm, s.firstSegment = stored.Identity, stored.term, stored.firstSegment
	s.checkpointVersion = stored.version
	if s.hasUnflaggedCheckpoint = stored.vote != computeFlaggedVote(s.firstSegment); !s.hasUnflaggedCheckpoint {
		s.lastFlaggedSegment = s.firstSegment
	}
	s.ResetTo(stored.base)
	s.Writer.end = diskPosition{segment: s.firstSegment}
	// What a killed process wrote may be readable without being durable.
	if err := syncAndClose(s.options.FS.OpenDir(s.options.Directory)); err != nil {
		return err
	}
	segments, err := listSegments(s.options.FS, s.options.Directory)
	if err != nil {
		return err
	}
	trimmedCount, _ := slices.BinarySearch(segments, s.firstSegment)
	for _, segment := range segments[trimmedCount:] {
		if err := s.recoverSegment(segment); err != nil {
			return fmt.Errorf("%s: %w", segment.GetFileName(), err)
		}
	}
	if err := s.checkWatermark(); err != nil {
		return err
	}
	s.Writer.mustRemoveFiles, s.Writer.watermark.watermark = false, watermark{syncedEnd: s.Writer.previousEnd, lastSegment: s.Writer.end.segment}
	for _, segment := range segments[:trimmedCount] {
		err = errors.Join(err, s.options.FS.Remove(s.getSegmentPath(segment)))
	}
	s.discountDowntime()
	return err
}

// recoverSegment replays a segment up to its first damaged frame. The next
// segment's header tells whether that was a torn tail, and for the last segment the watermark does.
func (s *Log) recoverSegment(segment SegmentNumber) (err error) {
	if segment != s.Writer.end.segment {
		return fmt.Errorf("%w: segment %d is missing or has no header", errCorrupt, s.Writer.end.segment)
	}
	file, err := s.options.FS.Open(s.getSegmentPath(segment))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Sync(), file.Close()) }()
	s.Writer.durableEnd = diskPosition{segment: segment + 1}
	reader := bufio.NewReaderSize(file, 64<<10)
	for {
		frame, size, err := readSegmentFrame(reader)
		if errors.Is(err, errCorrupt) {
			s.options.Logger.Warn("ignoring the damaged tail of a segment", "segment", segment, "offset", s.Writer.end.offset, "error", err)
		} else if err != nil {
			return err
		}
		if frame == nil {
			s.Writer.rotateSegment()
			return nil
		}
		if err := s.recoverFrame(frame, size); err != nil {
			return fmt.Errorf("offset %d: %w", s.Writer.end.offset, err)
		}
		s.Writer.end.offset += size
	}
}

// readSegmentFrame returns a nil frame at the end of the file and with an error.
func readSegmentFrame(reader *bufio.Reader) (*segmentFrame, uint32, error) {
	header, err := reader.Peek(frameHeaderBytes)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, 0, err
	}
	if len(header) == 0 {
		return nil, 0, nil
	}
	size, err := getFrameSize(header)
	if err != nil {
		return nil, 0, err
	}
	data := make([]byte, size)
	readBytes, err := io.ReadFull(reader, data)
	if err != nil && !errors.Is(err, io.ErrUnexpectedEOF) {
		return nil, 0, err
	}
	frame := new(segmentFrame)
	if err := decodeFrame(data[:readBytes], frame); err != nil {
		return nil, 0, err
	}
	return frame, uint32(size), nil
}

func (s *Log) recoverFrame(frame *segmentFrame, size uint32) error {
	position := s.Writer.end
	if (frame.kind == frameHeader) != (position.offset == 0) {
		return fmt.Errorf("%w: frame kind %d is out of order", errCorrupt, frame.kind)
	}
	switch frame.kind {
	case frameHeader:
		if frame.version != formatVersion || frame.logID != s.LogID {
			return fmt.Errorf("%w: segment has version %d and log ID %x, expected %d and %x", errCorrupt, frame.version, frame.logID, formatVersion, s.LogID)
		}
		if position.segment > s.firstSegment && frame.previousEnd != s.Writer.previousEnd {
			return fmt.Errorf("%w: the previous segment is valid up to %+v, expected %+v", errCorrupt, s.Writer.previousEnd, frame.previousEnd)
		}
	case frameHardState:
		if frame.vote == needsWatermarkFlag {
			s.lastFlaggedSegment = position.segment
		} else if frame.term > s.CurrentTerm || frame.term == s.CurrentTerm && s.Vote == 0 {
			s.CurrentTerm, s.Vote = frame.term, frame.vote
		}
	case frameEntry:
		if err := s.recoverEntry(frame, position, size); err != nil {
			return err
		}
	}
	if frame.commit > s.GetLastIndex() {
		return fmt.Errorf("%w: commit index is %d, expected at most %d", errCorrupt, frame.commit, s.GetLastIndex())
	}
	for s.Commit = max(s.Commit, frame.commit); s.Applied.Index < s.Commit; {
		s.ApplyNextEntry()
	}
	return nil
}

func (s *Log) recoverEntry(frame *segmentFrame, position diskPosition, size uint32) error {
	// The first segment may start with trimmed entries, and with replaced ones
	// that continue a segment which is gone.
	if s.Commit == s.Base.Index && (frame.index <= s.Base.Index || len(s.entries) == 0 && frame.index > s.Base.Index+1) {
		s.truncateAfter(s.Base.Index)
		return nil
	}
	if frame.index <= s.Commit || frame.index > s.GetLastIndex()+1 {
		return fmt.Errorf("%w: entry index is %d, expected %d to %d", errCorrupt, frame.index, s.Commit+1, s.GetLastIndex()+1)
	}
	entry, err := DecodeEntry(frame.buildEntry(), s.options.ReplicaCount)
	if err != nil {
		return err
	}
	// Only the wall clock spans a restart. If it was set back, the age restarts from 0.
	age := max(s.openedWallTime.Sub(time.UnixMilli(frame.unixMilliseconds)), 0)
	s.addEntry(entry, position, size, s.env.Now().Add(-age))
	return nil
}

func listSegments(fs vfs.FS, directory string) ([]SegmentNumber, error) {
	names, err := fs.List(directory)
	var segments []SegmentNumber
	for _, name := range names {
		if segment, isSegment := parseSegmentName(name); isSegment {
			segments = append(segments, segment)
		}
	}
	slices.Sort(segments)
	return segments, err
}

// removeLogFiles removes the checkpoint first, so that an interruption leaves no log.
func removeLogFiles(fs vfs.FS, directory string) error {
	if err := fs.Remove(fs.PathJoin(directory, CheckpointFileName)); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if err := syncAndClose(fs.OpenDir(directory)); err != nil {
		return err
	}
	segments, err := listSegments(fs, directory)
	for _, segment := range segments {
		err = errors.Join(err, fs.Remove(fs.PathJoin(directory, segment.GetFileName())))
	}
	return errors.Join(err, syncAndClose(fs.OpenDir(directory)))
}
