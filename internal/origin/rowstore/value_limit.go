package rowstore

import (
	"bytes"
	"crypto/sha256"
	"sync/atomic"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin"
)

// In front of a database, a row must keep its key's version, but its value is only a copy. Past a limit on the size of
// the rows, each replica therefore stores a row as KindInvalidated, as it does for a change without a value, and with the
// value's SHA-256 in its place. The overlay and the log always have the value. A release that ignores the digest is correct.

// measurementIntervalBytes of stored keys and values pass between two measurements of the rows' size.
const measurementIntervalBytes = 4 << 20

type valueLimit struct {
	// maxBytes is nil unless LimitValues was called.
	maxBytes atomic.Pointer[uint64]
	// rowBytes is the last measurement, and addedBytes has been stored since.
	rowBytes, addedBytes atomic.Uint64
	isMeasured           atomic.Bool
}

// LimitValues makes the store keep only the digests of later values while its rows take maxBytes of disk or more. Any goroutine may call it.
func (s *Store) LimitValues(maxBytes uint64) { s.valueLimit.maxBytes.Store(&maxBytes) }

// MayDropValue reports whether a later read of row, which has just been read, is likely to have only the digest of its value.
func (s *Store) MayDropValue(row *origin.Row) bool {
	maxBytes := s.valueLimit.maxBytes.Load()
	return row.Kind == keyspace.KindValue && len(row.Value) > sha256.Size && maxBytes != nil && s.valueLimit.rowBytes.Load() >= *maxBytes
}

// HasValue reports whether row has value, or its digest.
func HasValue(row *origin.Row, value []byte) bool {
	if HasDigest(row) {
		return bytes.Equal(row.Value, computeDigest(value))
	}
	return row.Kind == keyspace.KindValue && bytes.Equal(row.Value, value)
}

// HasDigest reports whether the store has dropped the value of row.
func HasDigest(row *origin.Row) bool {
	return row.Kind == keyspace.KindInvalidated && len(row.Value) > 0
}

// buildStoredRow returns what the disk keeps of row.
func (s *Store) buildStoredRow(row *origin.Row) origin.Row {
	if s.MayDropValue(row) {
		return origin.Row{Kind: keyspace.KindInvalidated, Index: row.Index, Value: computeDigest(row.Value)}
	}
	return *row
}

// measureRows precedes the storing of rows. Those in memtables do not count.
func (s *Store) measureRows() error {
	l := &s.valueLimit
	if l.maxBytes.Load() == nil || l.isMeasured.Load() && l.addedBytes.Load() < measurementIntervalBytes {
		return nil
	}
	rowBytes, err := s.pebble.EstimateDiskUsage(GetRowKeyBounds(0, keyspace.SlotCount-1))
	l.rowBytes.Store(rowBytes)
	l.addedBytes.Store(0)
	l.isMeasured.Store(true)
	return err
}
