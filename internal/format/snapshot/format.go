// Package snapshot reads and writes snapshots and origin exports. Both are a
// directory with one file per partition.
//
// A file is a preamble followed by frames, in little-endian byte order:
//
//	preamble: "LODESNAP", format version (4 bytes)
//	frame:    kind (1 byte), payload size (4 bytes), checksum (8 bytes), payload
//	frames:   header, filter, any number of blocks, trailer
//
// A frame's checksum is the XXH3 hash of its payload, seeded with its kind and
// the previous frame's checksum. It therefore covers everything before it, and
// a frame is valid only at its own position in its own file.
//
// These files may be hard links, so they are replaced by renaming and never
// modified. A node appends later changes to a second file (changes.go).
package snapshot

import (
	"encoding/binary"
	"errors"

	"github.com/zeebo/xxh3"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
)

// MaxBlockBytes bounds a block of entries. A filter frame of this size continues in the next.
const MaxBlockBytes = 4 << 20

// ErrCorrupt marks a file that is damaged, truncated or in an unknown format.
var ErrCorrupt = errors.New("corrupt snapshot")

const (
	magic = "LODESNAP"
	// The formats differ only in that the entries of the later may have a wire.Frequency.
	plainFormatVersion  = 1
	rankedFormatVersion = 2
	preambleBytes       = len(magic) + 4
	frameHeaderBytes    = 1 + 4 + 8
)

type frameKind uint8

const (
	frameHeader frameKind = iota + 1
	frameFilter
	frameBlock
	frameTrailer
	frameChange
)

func computeChecksum(previous uint64, kind frameKind, payload []byte) uint64 {
	return xxh3.HashSeed(payload, previous+uint64(kind))
}

// appendFrame appends the frame that follows the one with checksum, which it updates.
func appendFrame(destination []byte, checksum *uint64, kind frameKind, payload []byte) []byte {
	*checksum = computeChecksum(*checksum, kind, payload)
	destination = binary.LittleEndian.AppendUint32(append(destination, byte(kind)), uint32(len(payload)))
	return append(binary.LittleEndian.AppendUint64(destination, *checksum), payload...)
}

// Header describes one partition's file.
type Header struct {
	// Offset is the position from which the log must be replayed.
	Offset         keyspace.Offset
	Partition      keyspace.Partition
	PartitionCount keyspace.PartitionCount
	// IsComplete is false if the writer held only a part of its source's entries.
	IsComplete bool
	// HasFrequencies selects the format. A file without them opens in every release.
	HasFrequencies bool
}

func (h *Header) getFormatVersion() uint32 {
	if h.HasFrequencies {
		return rankedFormatVersion
	}
	return plainFormatVersion
}

// Code implements wire.Coder.
func (h *Header) Code(c *wire.Codec) {
	wire.Offset(c, &h.Offset)
	wire.Int(c, &h.Partition)
	wire.Int(c, &h.PartitionCount)
	wire.Bool(c, &h.IsComplete)
}
