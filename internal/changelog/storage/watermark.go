package storage

import (
	"errors"
	"fmt"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/format/wire"
)

const (
	watermarkFileName = "watermark-v1"
	// watermarkBytes is the size of that file, one padded frame. It divides a disk sector, so that a power loss does not tear it.
	watermarkBytes = 32
	// needsWatermarkFlag marks a checkpoint or segment that was written after a durable watermark. It is
	// a bit of the stored vote, which every release replaces at its start, so an earlier one still reads the files.
	needsWatermarkFlag = 1 << 63
)

// computeFlaggedVote returns the vote of a checkpoint. An earlier release can copy it to one that starts at a later segment.
func computeFlaggedVote(firstSegment SegmentNumber) uint64 {
	return needsWatermarkFlag | uint64(firstSegment)
}

// watermark tells an unfinished copy from a write that a crash interrupted.
type watermark struct {
	// syncedEnd is written after the sync that it describes, so a power loss can only leave an earlier one.
	syncedEnd diskPosition
	// lastSegment is durable before that segment is created.
	lastSegment SegmentNumber
}

// Code implements wire.Coder.
func (m *watermark) Code(c *wire.Codec) {
	wire.Int(c, &m.syncedEnd.segment)
	wire.Int(c, &m.syncedEnd.offset)
	wire.Int(c, &m.lastSegment)
}

// watermarkFile overwrites its watermark in place. Its methods block.
type watermarkFile struct {
	watermark
	// file is nil until open.
	file vfs.File
}

func (f *watermarkFile) open(fs vfs.FS, directory string) (err error) {
	if f.file, err = fs.OpenReadWrite(fs.PathJoin(directory, watermarkFileName), vfs.WriteCategoryUnspecified); err != nil {
		return err
	}
	return errors.Join(f.syncWatermark(), syncAndClose(fs.OpenDir(directory)))
}

func (f *watermarkFile) writeWatermark() error {
	_, err := f.file.WriteAt(appendFrame(make([]byte, 0, watermarkBytes), &f.watermark)[:watermarkBytes], 0)
	return err
}

func (f *watermarkFile) syncWatermark() error {
	return errors.Join(f.writeWatermark(), f.file.SyncData())
}

// recordSegment must precede the creation of segment, and a checkpoint that starts at it.
func (f *watermarkFile) recordSegment(segment SegmentNumber) error {
	if segment <= f.lastSegment {
		return nil
	}
	f.lastSegment = segment
	return f.syncWatermark()
}

func (f *watermarkFile) close() error {
	if f.file == nil {
		return nil
	}
	return f.file.Close()
}

func readWatermark(fs vfs.FS, directory string) (stored watermark, _ error) {
	data, err := readFrameFile(fs, fs.PathJoin(directory, watermarkFileName))
	if errors.Is(err, os.ErrNotExist) {
		return stored, fmt.Errorf("%w: the file is missing", errCorrupt)
	}
	if err != nil {
		return stored, err
	}
	size, err := getFrameSize(data)
	if err == nil {
		err = decodeFrame(data[:min(size, len(data))], &stored)
	}
	return stored, err
}

// checkWatermark returns errCorrupt unless the recovered segments hold all that was synced.
func (s *Log) checkWatermark() error {
	if s.lastFlaggedSegment == 0 {
		return nil // An earlier release wrote every file.
	}
	stored, err := readWatermark(s.options.FS, s.options.Directory)
	switch {
	case err != nil:
		return fmt.Errorf("%s: %w", watermarkFileName, err)
	case stored.lastSegment < s.lastFlaggedSegment:
		return fmt.Errorf("%w: %s ends at segment %d, expected at least %d", errCorrupt, watermarkFileName, stored.lastSegment, s.lastFlaggedSegment)
	case stored.syncedEnd.segment >= s.firstSegment && s.Writer.previousEnd.isBefore(stored.syncedEnd):
		return fmt.Errorf("%w: %s is missing or has fewer than %d valid bytes", errCorrupt, stored.syncedEnd.segment.GetFileName(), stored.syncedEnd.offset)
	default:
		return nil
	}
}
