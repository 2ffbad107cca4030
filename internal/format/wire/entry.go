package wire

import (
	"encoding/binary"
	"fmt"
	"math"

	"example.com/lodestar/internal/keyspace"
)

// AppendEntry appends entry to a packed sequence of entries: kind, version,
// key size, value size, key, value. Log records, transfer chunks and snapshots
// share this encoding.
func AppendEntry(destination []byte, entry *keyspace.Entry) []byte {
	destination = append(destination, byte(entry.Kind))
	destination = binary.AppendUvarint(destination, uint64(entry.Version))
	destination = binary.AppendUvarint(destination, uint64(len(entry.Key)))
	destination = binary.AppendUvarint(destination, uint64(len(entry.Value)))
	return append(append(destination, entry.Key...), entry.Value...)
}

func parseEntry(data []byte, entry *keyspace.Entry, kindBits byte, lastKind keyspace.Kind) ([]byte, error) {
	if len(data) == 0 || data[0]&kindBits < byte(keyspace.KindValue) || data[0]&kindBits > byte(lastKind) {
		return nil, fmt.Errorf("%w: entry kind is missing or unknown", ErrMalformed)
	}
	entry.Kind = keyspace.Kind(data[0] & kindBits)
	version, data := parseUvarint(data[1:])
	keySize, data := parseUvarint(data)
	valueSize, data := parseUvarint(data)
	if data == nil || keySize > keyspace.MaxKeyBytes || valueSize > keyspace.MaxValueBytes || keySize+valueSize > uint64(len(data)) {
		return nil, fmt.Errorf("%w: entry has key size %d and value size %d with %d bytes remaining", ErrMalformed, keySize, valueSize, len(data))
	}
	end := keySize + valueSize
	entry.Version, entry.Key, entry.Value = keyspace.Version(version), data[:keySize:keySize], data[keySize:end:end]
	return data[end:], nil
}

// AppendRecord appends record to a packed sequence of records: index, slot, entry.
func AppendRecord(destination []byte, record *keyspace.Record) []byte {
	destination = binary.AppendUvarint(destination, uint64(record.Index))
	destination = binary.AppendUvarint(destination, uint64(record.Slot))
	return AppendEntry(destination, &record.Entry)
}

// ParseRecord decodes the first record of data and returns the remainder.
// record.Key and record.Value alias data.
func ParseRecord(data []byte, record *keyspace.Record) ([]byte, error) {
	index, data := parseUvarint(data)
	slot, data := parseUvarint(data)
	if slot >= keyspace.SlotCount {
		return nil, fmt.Errorf("%w: record slot is %d, expected below %d", ErrMalformed, slot, keyspace.SlotCount)
	}
	record.Index, record.Slot = keyspace.Index(index), keyspace.Slot(slot)
	return parseEntry(data, &record.Entry, math.MaxUint8, keyspace.KindDiscarded)
}

// parseUvarint returns a nil remainder if data does not start with a varint.
func parseUvarint(data []byte) (uint64, []byte) {
	if len(data) > 0 && data[0] <= math.MaxInt8 {
		return uint64(data[0]), data[1:]
	}
	value, size := binary.Uvarint(data)
	if size <= 0 {
		return 0, nil
	}
	return value, data[size:]
}
