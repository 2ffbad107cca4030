package rowstore

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin"
)

// ReadRow returns a row that includes every commit that has returned, and
// possibly the one in progress. Its Kind is 0 if the key has no row.
func (s *Store) ReadRow(key []byte) (origin.Row, error) { return readRow(s.pebble, key) }

func readRow(reader pebble.Reader, key []byte) (origin.Row, error) {
	encoded, err := readValue(reader, AppendRowKey(nil, keyspace.GetSlot(key), key))
	if err != nil {
		return origin.Row{}, fmt.Errorf("read the row of %q: %w", key, err)
	}
	if encoded == nil {
		return origin.Row{}, nil
	}
	return parseRow(encoded)
}

// GetMetrics returns Pebble's counters.
func (s *Store) GetMetrics() *pebble.Metrics { return s.pebble.Metrics() }

// View holds the rows as of one commit.
type View struct {
	// Committed is the index of that commit's last record.
	Committed keyspace.Index
	snapshot  *pebble.Snapshot
}

// OpenView returns a view of the latest commit.
func (s *Store) OpenView() (_ *View, err error) {
	view := &View{snapshot: s.pebble.NewSnapshot()}
	if view.Committed, err = readMarker(view.snapshot, committedKey); err != nil {
		return nil, errors.Join(err, view.snapshot.Close())
	}
	return view, nil
}

// Close releases the view.
func (v *View) Close() error { return v.snapshot.Close() }

// ScanRows visits the rows of the slots from first through last, by slot and key.
// The key and the row's value are valid only during the visit.
func (v *View) ScanRows(first, last keyspace.Slot, visit func(key []byte, row origin.Row) error) error {
	lower, upper := GetRowKeyBounds(first, last)
	return scanRows(v.snapshot, lower, upper, func(_, key []byte, row origin.Row) error { return visit(key, row) })
}

// ScanRowsAfter visits the latest rows that follow position, which is empty or one that it has passed to visit.
// The arguments are valid only during the visit.
func (s *Store) ScanRowsAfter(position []byte, visit func(position, key []byte, row origin.Row) error) error {
	lower, upper := GetRowKeyBounds(0, keyspace.SlotCount-1)
	if next := slices.Concat(position, []byte{0}); bytes.Compare(lower, next) < 0 && bytes.Compare(next, upper) < 0 {
		lower = next
	}
	return scanRows(s.pebble, lower, upper, visit)
}

func scanRows(reader pebble.Reader, lower, upper []byte, visit func(rowKey, key []byte, row origin.Row) error) error {
	return ScanRange(reader, lower, upper, func(rowKey, value []byte) error {
		row, err := parseRow(value)
		if err != nil {
			return err
		}
		return visit(rowKey, ParseRowKey(rowKey), row)
	})
}

// ReadRow returns the row of key. Its Kind is 0 if the key has no row.
func (v *View) ReadRow(key []byte) (origin.Row, error) { return readRow(v.snapshot, key) }

// ScanRange visits the Pebble keys from lower up to, and excluding, upper.
func ScanRange(reader pebble.Reader, lower, upper []byte, visit func(key, value []byte) error) error {
	iterator, err := reader.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return err
	}
	for isValid := iterator.First(); isValid && err == nil; isValid = iterator.Next() {
		var value []byte
		if value, err = iterator.ValueAndErr(); err == nil {
			err = visit(iterator.Key(), value)
		}
	}
	return errors.Join(err, iterator.Close())
}
