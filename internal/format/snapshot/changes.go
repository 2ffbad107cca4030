package snapshot

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/keyspace"
)

const throughBytes = 8

// MaxChangeBytes bounds the entries of one Change.
const MaxChangeBytes = MaxBlockBytes - throughBytes

// Change is one frame of a change file.
type Change struct {
	// Entries is a wire.AppendEntry sequence. Applied in order, it brings the
	// partition from the previous Through, or the header's offset, to this Through.
	Entries []byte
	Through keyspace.Index
}

// ChangeFile is a position in the change file of one snapshot. The file has only
// frames. Their checksums continue from the snapshot's header, so the file of
// another snapshot reads as empty, and a torn or damaged frame as its end.
type ChangeFile struct {
	fs              vfs.FS
	directory, path string
	position        int64
	checksum        uint64
}

func newChangeFile(fs vfs.FS, directory string, partition keyspace.Partition, headerChecksum uint64) ChangeFile {
	return ChangeFile{fs: fs, directory: directory, path: getChangePath(fs, directory, partition), checksum: headerChecksum}
}

// ChangeCursor is the part of a ChangeFile that another process needs to continue it.
type ChangeCursor struct {
	Position int64
	Checksum uint64
}

// GetCursor returns the position.
func (c *ChangeFile) GetCursor() ChangeCursor {
	return ChangeCursor{Position: c.position, Checksum: c.checksum}
}

// ResumeChangeFile returns the change file of partition at cursor. If the files have
// been replaced since, the frames that are appended to it read as its end.
func ResumeChangeFile(fs vfs.FS, directory string, partition keyspace.Partition, cursor ChangeCursor) ChangeFile {
	file := newChangeFile(fs, directory, partition, cursor.Checksum)
	file.position = cursor.Position
	return file
}

// GetBytes returns the size of the frames before the position.
func (c *ChangeFile) GetBytes() int64 { return c.position }

// Append writes change at the position and advances past it. With isDurable, it
// also syncs the file. After an error, c must not be used.
func (c *ChangeFile) Append(change Change, isDurable bool) error {
	if len(change.Entries) > MaxChangeBytes {
		return fmt.Errorf("append to %s: change has %d bytes, expected at most %d", c.path, len(change.Entries), MaxChangeBytes)
	}
	payload := append(binary.LittleEndian.AppendUint64(nil, uint64(change.Through)), change.Entries...)
	frame := appendFrame(nil, &c.checksum, frameChange, payload)
	if err := c.writeFrame(frame, isDurable); err != nil {
		return fmt.Errorf("append to %s: %w", c.path, err)
	}
	c.position += int64(len(frame))
	return nil
}

func (c *ChangeFile) writeFrame(frame []byte, isDurable bool) (err error) {
	file, err := c.fs.OpenReadWrite(c.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	if info.Size() < c.position {
		return fmt.Errorf("the file has %d bytes, expected at least %d", info.Size(), c.position)
	}
	if _, err = file.WriteAt(frame, c.position); err == nil && c.position == 0 {
		err = syncDirectory(c.fs, c.directory)
	}
	if err == nil && isDurable {
		err = file.SyncData()
	}
	return err
}

// Read returns the change at the position, in buffer if its capacity suffices, and
// advances past it. It returns false if no valid frame can be read there.
func (c *ChangeFile) Read(buffer []byte) (change Change, isValid bool) {
	file, err := c.fs.Open(c.path)
	if err != nil {
		return Change{}, false
	}
	defer file.Close()
	frames := frameReader{file: file, position: c.position, checksum: c.checksum}
	_, payload, err := frames.readFrame(buffer, frameChange)
	if err != nil || len(payload) < throughBytes {
		return Change{}, false
	}
	c.position, c.checksum = frames.position, frames.checksum
	return Change{Entries: payload[throughBytes:], Through: keyspace.Index(binary.LittleEndian.Uint64(payload))}, true
}

// FindThrough returns the Through of the last valid change from the position on,
// or start if there is none. It does not advance c.
func (c *ChangeFile) FindThrough(start keyspace.Index) keyspace.Index {
	remainder, buffer := *c, make([]byte, 64<<10)
	for change, isValid := remainder.Read(buffer); isValid; change, isValid = remainder.Read(buffer) {
		start = change.Through
	}
	return start
}
