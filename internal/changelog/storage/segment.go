package storage

import (
	"fmt"
	"strconv"
	"strings"

	"go.etcd.io/raft/v3/raftpb"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
)

const segmentSuffix = ".segment"

// SegmentNumber identifies a segment file. Numbers are contiguous.
type SegmentNumber uint32

// GetFileName returns the name of the segment's file.
func (n SegmentNumber) GetFileName() string { return fmt.Sprintf("%010d%s", n, segmentSuffix) }

func parseSegmentName(name string) (SegmentNumber, bool) {
	number, err := strconv.ParseUint(strings.TrimSuffix(name, segmentSuffix), 10, 32)
	return SegmentNumber(number), err == nil && SegmentNumber(number).GetFileName() == name
}

// diskPosition is a byte offset in a segment.
type diskPosition struct {
	segment SegmentNumber
	offset  uint32
}

func (p diskPosition) isBefore(other diskPosition) bool {
	return p.segment < other.segment || p.segment == other.segment && p.offset < other.offset
}

type frameKind uint8

const (
	// frameHeader is the first frame of a segment.
	frameHeader frameKind = iota + 1
	// frameHardState holds Raft's term, vote and commit index.
	frameHardState
	// frameEntry holds a Raft entry. It replaces any earlier entries at or after
	// its index, so a segment is never rewritten.
	frameEntry
)

// segmentFrame is the body of a frame in a segment. Its kind selects the fields.
type segmentFrame struct {
	kind frameKind

	version uint8
	logID   keyspace.LogID
	// previousEnd is the end of the valid frames of the previous segment. It
	// tells a torn tail that an earlier run discarded from corruption.
	previousEnd diskPosition

	term, vote, commit, index uint64
	entryType                 raftpb.EntryType
	data                      []byte
	// unixMilliseconds is this replica's wall time when it stored the entry.
	unixMilliseconds int64
}

// Code implements wire.Coder.
func (f *segmentFrame) Code(c *wire.Codec) {
	wire.Int(c, &f.kind)
	switch f.kind {
	case frameHeader:
		wire.Int(c, &f.version)
		wire.Int(c, &f.logID)
		wire.Int(c, &f.previousEnd.segment)
		wire.Int(c, &f.previousEnd.offset)
	case frameHardState:
		wire.Int(c, &f.term)
		wire.Int(c, &f.vote)
		wire.Int(c, &f.commit)
	case frameEntry:
		wire.Int(c, &f.term)
		wire.Int(c, &f.index)
		wire.Int(c, &f.commit)
		wire.Int(c, &f.entryType)
		wire.Int(c, &f.unixMilliseconds)
		wire.Bytes(c, &f.data)
	default:
		c.Fail("frame kind %d is unknown", f.kind)
	}
}

func (f *segmentFrame) buildEntry() *raftpb.Entry {
	return &raftpb.Entry{Term: new(f.term), Index: new(f.index), Type: f.entryType.Enum(), Data: f.data}
}
