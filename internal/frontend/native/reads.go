package native

import (
	"encoding/binary"
	"fmt"
	"time"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
)

// A frame of TypeReads is a timeout in milliseconds (2 bytes, little-endian), a byte
// of the frame's flags, and then for each read:
//
//	ID less the previous one, flags, [minimum version], [floor's log ID], [floor's index less the previous one], key size, key

// maxReadsBytes is the size from which a frame of TypeReads is full. With one
// more read it still fits in a server's input buffer.
const maxReadsBytes = inputBufferBytes - keyspace.MaxKeyBytes - maxEnvelopeBytes

// maxTimeout is the longest timeout that a frame can carry.
const maxTimeout = (1<<16 - 1) * time.Millisecond

// The flags of a frame. A server before Version5 takes a frame with frameReadsChildren for one of plain reads.
const (
	frameIsPage = 1 << iota
	frameReadsChildren
)

// The flags of a read.
const (
	readIsStrict = 1 << iota
	readAllowsStale
	readIsFailover
	readHasMinVersion
	readHasFloor
	readHasLogID
	readIsLowPriority
	readIsResidentOnly
)

// ReadsEncoder appends reads to frames of TypeReads. The zero value is ready.
type ReadsEncoder struct {
	// IsPage lets the server hold a frame's results until it has all of them.
	IsPage bool

	readsChildren bool
	// bodyStart is the index of the open frame's body, or 0 if none is open.
	bodyStart  int
	timeout    time.Duration
	previousID uint64
	floor      keyspace.Offset
}

// AppendRead appends read, whose ID exceeds the previous one's. The reads of
// one frame share the longest of their timeouts.
func (e *ReadsEncoder) AppendRead(destination []byte, read *Request) []byte {
	if read.ReadsChildren != e.readsChildren {
		e.FinishFrame(destination)
		e.readsChildren = read.ReadsChildren
	}
	if e.bodyStart == 0 {
		destination = append(destination, 0, 0, 0, 0, byte(TypeReads))
		e.bodyStart = len(destination)
		destination = append(destination, 0, 0, encodeBool(e.IsPage)*frameIsPage|encodeBool(e.readsChildren)*frameReadsChildren)
	}
	e.timeout = max(e.timeout, read.Timeout)
	destination = binary.AppendUvarint(destination, read.ID-e.previousID)
	e.previousID = read.ID
	flagsIndex := len(destination)
	destination = append(destination, encodeBool(read.IsStrict)*readIsStrict|encodeBool(read.AllowsStale)*readAllowsStale|
		encodeBool(read.IsFailover)*readIsFailover|encodeBool(read.IsLowPriority)*readIsLowPriority|encodeBool(read.IsResidentOnly)*readIsResidentOnly)
	if read.MinVersion != 0 {
		destination[flagsIndex] |= readHasMinVersion
		destination = binary.AppendUvarint(destination, uint64(read.MinVersion))
	}
	if read.Floor != (keyspace.Offset{}) {
		destination[flagsIndex] |= readHasFloor
		if read.Floor.LogID != e.floor.LogID {
			destination[flagsIndex] |= readHasLogID
			destination = binary.AppendUvarint(destination, uint64(read.Floor.LogID))
		}
		destination = binary.AppendVarint(destination, int64(read.Floor.Index-e.floor.Index))
		e.floor = read.Floor
	}
	destination = append(binary.AppendUvarint(destination, uint64(len(read.Key))), read.Key...)
	if len(destination)-e.bodyStart >= maxReadsBytes {
		e.FinishFrame(destination)
	}
	return destination
}

// FinishFrame completes the open frame, if any, which ends destination.
func (e *ReadsEncoder) FinishFrame(destination []byte) {
	if e.bodyStart == 0 {
		return
	}
	binary.LittleEndian.PutUint16(destination[e.bodyStart:], uint16((min(e.timeout, maxTimeout)+time.Millisecond-1)/time.Millisecond))
	finishFrame(destination, e.bodyStart-headerBytes)
	*e = ReadsEncoder{IsPage: e.IsPage}
}

// readsDecoder decodes a frame of TypeReads.
type readsDecoder struct {
	cursor
	isPage, readsChildren bool
	timeout               time.Duration
	previousID            uint64
	floor                 keyspace.Offset
}

func newReadsDecoder(body []byte) readsDecoder {
	d := readsDecoder{cursor: cursor{data: body}}
	low := d.takeByte()
	high := d.takeByte()
	d.timeout = (time.Duration(high)<<8 | time.Duration(low)) * time.Millisecond
	flags := d.takeByte()
	d.isPage, d.readsChildren = flags&frameIsPage != 0, flags&frameReadsChildren != 0
	return d
}

// decodeRead overwrites read with the next one, whose key aliases the frame. It
// returns false at the end of the frame and after an error.
func (d *readsDecoder) decodeRead(read *Request) bool {
	if len(d.data) == 0 {
		return false
	}
	d.previousID += d.takeUvarint()
	flags := d.takeByte()
	*read = Request{ID: d.previousID, Timeout: d.timeout, IsFailover: flags&readIsFailover != 0, IsLowPriority: flags&readIsLowPriority != 0}
	read.IsStrict, read.AllowsStale, read.IsResidentOnly = flags&readIsStrict != 0, flags&readAllowsStale != 0, flags&readIsResidentOnly != 0
	if flags&readHasMinVersion != 0 {
		read.MinVersion = keyspace.Version(d.takeUvarint())
	}
	if flags&readHasLogID != 0 {
		d.floor.LogID = keyspace.LogID(d.takeUvarint())
	}
	if flags&readHasFloor != 0 {
		d.floor.Index += keyspace.Index(d.takeVarint())
		read.Floor = d.floor
	}
	read.Key, read.ReadsChildren = d.takeBytes(), d.readsChildren
	return !d.isTruncated
}

// cursor consumes a frame's body. Past its end it returns zeros.
type cursor struct {
	data        []byte
	isTruncated bool
}

// GetError returns an error if the body ended within a field.
func (c *cursor) GetError() error {
	if c.isTruncated {
		return fmt.Errorf("%w: frame ends within a field", wire.ErrMalformed)
	}
	return nil
}

func (c *cursor) takeByte() byte {
	if len(c.data) == 0 {
		c.isTruncated = true
		return 0
	}
	value := c.data[0]
	c.data = c.data[1:]
	return value
}

func (c *cursor) takeUvarint() uint64 {
	if len(c.data) > 0 && c.data[0] < 0x80 {
		return uint64(c.takeByte())
	}
	value, size := binary.Uvarint(c.data)
	if size <= 0 {
		*c = cursor{isTruncated: true}
		return 0
	}
	c.data = c.data[size:]
	return value
}

func (c *cursor) takeVarint() int64 {
	encoded := c.takeUvarint()
	return int64(encoded>>1) ^ -int64(encoded&1)
}

// takeBytes takes a size and that many bytes.
func (c *cursor) takeBytes() []byte {
	size := c.takeUvarint()
	if size > uint64(len(c.data)) {
		*c = cursor{isTruncated: true}
		return nil
	}
	value := c.data[:size:size]
	c.data = c.data[size:]
	return value
}

func encodeBool(value bool) byte {
	if value {
		return 1
	}
	return 0
}
