package storage

import (
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
)

// CheckpointFileName names the file whose presence makes a directory a log.
const CheckpointFileName = "checkpoint"

// Identity names a log and one replica's member of it. logID is 0 until an
// empty replica has joined.
type Identity struct {
	LogID          keyspace.LogID
	PartitionCount keyspace.PartitionCount
	MemberID       MemberID
}

// checkpoint is the file that the segments continue. It is replaced atomically.
type checkpoint struct {
	Identity
	term, vote   uint64
	base         AppliedState
	firstSegment SegmentNumber
	// version makes an earlier release refuse the directory. It would take a later kind of entry for a damaged one.
	version uint8
}

// Code implements wire.Coder.
func (k *checkpoint) Code(c *wire.Codec) {
	k.version = max(k.version, formatVersion)
	wire.Int(c, &k.version)
	wire.Int(c, &k.LogID)
	wire.Int(c, &k.PartitionCount)
	wire.Int(c, &k.MemberID)
	wire.Int(c, &k.term)
	wire.Int(c, &k.vote)
	k.base.codeFirstFields(c)
	wire.Int(c, &k.firstSegment)
	k.base.codeLastFields(c)
	if c.IsDecoding() && (k.LogID == 0 || k.PartitionCount.Validate() != nil) {
		c.Fail("log ID is %d and partition count is %d", k.LogID, k.PartitionCount)
	}
}

func readFrameFile(fs vfs.FS, path string) ([]byte, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(io.LimitReader(file, maxFrameBytes))
	return data, errors.Join(err, file.Close())
}

func readCheckpoint(fs vfs.FS, directory string) (*checkpoint, error) {
	data, err := readFrameFile(fs, fs.PathJoin(directory, CheckpointFileName))
	if err != nil {
		return nil, err
	}
	if body, err := verifyFrame(data); err == nil && (body[0] < formatVersion || body[0] > commitFormatVersion) {
		return nil, fmt.Errorf("checkpoint format version is %d, expected %d to %d", body[0], formatVersion, commitFormatVersion)
	}
	stored := new(checkpoint)
	if err := decodeFrame(data, stored); err != nil {
		return nil, fmt.Errorf("%s: %w", CheckpointFileName, err)
	}
	return stored, nil
}

func writeCheckpoint(fs vfs.FS, directory string, frame []byte) error {
	return replaceFile(fs, directory, CheckpointFileName, frame)
}

// replaceFile is atomic and durable.
func replaceFile(fs vfs.FS, directory, name string, frame []byte) error {
	path := fs.PathJoin(directory, name)
	file, err := fs.Create(path+".tmp", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(frame)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := fs.Rename(path+".tmp", path); err != nil {
		return err
	}
	return syncAndClose(fs.OpenDir(directory))
}

// syncAndClose takes the results of a call that opens a file or directory.
func syncAndClose(file vfs.File, err error) error {
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// createDirectory creates directory and makes its name durable.
func createDirectory(fs vfs.FS, directory string) error {
	if _, err := fs.Stat(directory); err == nil {
		return nil
	}
	parent := fs.PathDir(directory)
	if parent != directory {
		if err := createDirectory(fs, parent); err != nil {
			return err
		}
	}
	if err := fs.MkdirAll(directory, 0o750); err != nil {
		return err
	}
	return syncAndClose(fs.OpenDir(parent))
}
