package rowstore

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin"
)

// formatVersion identifies this layout of Pebble keys and values:
//
//	"a"                      the progress of a copy of another replica's rows
//	"b"                      1 if the store has followed another replica since its own last epoch
//	"c"                      the SHA-256 of the settings, or empty; set by a release with a checksum file
//	"d"                      the descriptor
//	"f"                      the slot claim
//	"g"                      the backend's settings that are in force
//	"h"                      the last holder of an epoch
//	"l"                      the lineage of an external database
//	"m" + name               an index marker, as 8 bytes
//	"n"                      the name of the preferred replica
//	"o" + first + last       the records of one outbox batch
//	"p" + first + last       its commit range and supplement, if it has either
//	"r" + slot + key         a written key's row: kind, index as a varint, value or its digest
//	"s"                      the server's settings
//	"t"                      the state that the last commit carried
//	"u"                      the SHA-256 of that state, which earlier releases do not update
//	"v"                      the name of the manifest at the last start with a checksum file
//
// Fixed-width integers are big-endian, so a partition's rows are one key range.
const formatVersion = 1

// pendingFormatVersion replaces formatVersion while the outbox may hold records that have no rows yet.
// Earlier releases wrote both together, so they must refuse such a store.
const pendingFormatVersion = 2

const (
	outboxPrefix     = 'o'
	supplementPrefix = 'p'
	rowPrefix        = 'r'
	// rowKeyHeaderBytes is the size of a row key's prefix and slot.
	rowKeyHeaderBytes = 3
	indexBytes        = 8
)

var (
	hasChecksumsKey  = []byte("c")
	startManifestKey = []byte("v")
	descriptorKey    = []byte("d")
	stateKey         = []byte("t")
	stateDigestKey   = []byte("u")
	// appliedKey marks the last record whose row is stored. Only an earlier release leaves it past the trim point.
	appliedKey = []byte("mcommitted")
	// leadingNoOpsKey marks the end of the no-op records that precede the first write.
	leadingNoOpsKey = []byte("mnoops")
	// trimPointKey marks a sequenced index. The outbox starts after it, or after appliedKey if that is lower.
	trimPointKey = []byte("mtrimmed")

	outboxBounds = pebble.IterOptions{LowerBound: []byte{outboxPrefix}, UpperBound: []byte{supplementPrefix + 1}}

	errCorrupt = errors.New("origin database is corrupt")
)

// descriptor holds the settings that belong to the data.
type descriptor struct {
	Description
	// logID is 0 until BindLog.
	logID              keyspace.LogID
	mayHavePendingRows bool
}

// Code implements wire.Coder.
func (d *descriptor) Code(c *wire.Codec) {
	version := formatVersion
	if d.mayHavePendingRows {
		version = pendingFormatVersion
	}
	if wire.Int(c, &version); version != formatVersion && version != pendingFormatVersion {
		c.Fail("format version is %d, expected %d or %d", version, formatVersion, pendingFormatVersion)
	}
	if c.IsDecoding() {
		d.mayHavePendingRows = version == pendingFormatVersion
	}
	wire.String(c, &d.Kind)
	wire.String(c, &d.Base)
	wire.Int(c, &d.logID)
}

// GetVersion returns the version of the write at index. Drawing every version
// from the one counter lets a write skip reading its row. Version 1 is left to
// the values that predate the first write.
func GetVersion(index keyspace.Index) keyspace.Version {
	return 1 + keyspace.Version(index)
}

// AppendRowKey appends the key of a row. Those of a partition sort together.
func AppendRowKey(destination []byte, slot keyspace.Slot, key []byte) []byte {
	return append(binary.BigEndian.AppendUint16(append(destination, rowPrefix), uint16(slot)), key...)
}

// GetRowKeyBounds returns the range of the row keys of the slots from first through last.
func GetRowKeyBounds(first, last keyspace.Slot) (lower, upper []byte) {
	return AppendRowKey(nil, first, nil), AppendRowKey(nil, last+1, nil)
}

// ParseRowKey returns the key that AppendRowKey was given.
func ParseRowKey(rowKey []byte) []byte { return rowKey[rowKeyHeaderBytes:] }

func appendRow(destination []byte, row *origin.Row) []byte {
	return append(binary.AppendUvarint(append(destination, byte(row.Kind)), uint64(row.Index)), row.Value...)
}

// parseRow returns a row whose value aliases data.
func parseRow(data []byte) (origin.Row, error) {
	if len(data) > 0 && data[0] >= byte(keyspace.KindValue) && data[0] <= byte(keyspace.KindInvalidated) {
		if index, size := binary.Uvarint(data[1:]); size > 0 {
			row := origin.Row{Kind: keyspace.Kind(data[0]), Index: keyspace.Index(index), Value: data[1+size:]}
			row.Version = GetVersion(row.Index)
			return row, nil
		}
	}
	return origin.Row{}, fmt.Errorf("%w: a row of %d bytes has no valid header", errCorrupt, len(data))
}

func buildOutboxKey(batch origin.Batch) []byte {
	return appendIndex(appendIndex([]byte{outboxPrefix}, batch.First), batch.Last)
}

func buildSupplementKey(batch origin.Batch) []byte {
	return appendIndex(appendIndex([]byte{supplementPrefix}, batch.First), batch.Last)
}

func parseOutboxKey(key []byte) (origin.Batch, error) {
	if len(key) != 1+2*indexBytes {
		return origin.Batch{}, fmt.Errorf("%w: outbox key is %x", errCorrupt, key)
	}
	return origin.Batch{First: parseIndex(key[1:]), Last: parseIndex(key[1+indexBytes:])}, nil
}

func appendIndex(destination []byte, index keyspace.Index) []byte {
	return binary.BigEndian.AppendUint64(destination, uint64(index))
}

func parseIndex(data []byte) keyspace.Index { return keyspace.Index(binary.BigEndian.Uint64(data)) }

// readValue returns a copy of the value of key, or nil if there is none.
func readValue(reader pebble.Reader, key []byte) ([]byte, error) {
	value, closer, err := reader.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	return append([]byte{}, value...), closer.Close()
}

// readMarker returns the index at key, which is 0 until it is first set.
func readMarker(reader pebble.Reader, key []byte) (keyspace.Index, error) {
	value, err := readValue(reader, key)
	if err != nil || value == nil {
		return 0, err
	}
	if len(value) != indexBytes {
		return 0, fmt.Errorf("%w: marker %q is %x", errCorrupt, key, value)
	}
	return parseIndex(value), nil
}

// decodeValue leaves target unchanged if key has no value.
func decodeValue(reader pebble.Reader, key []byte, target wire.Coder) error {
	value, err := readValue(reader, key)
	if err == nil && value != nil {
		if err = wire.Decode(value, target); err != nil {
			return fmt.Errorf("%w: the value of %q: %w", errCorrupt, key, err)
		}
	}
	return err
}
