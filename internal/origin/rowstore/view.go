package rowstore

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin"
)

// ReadRow returns a row that includes every commit that has returned, and
// possibly the one in progress. Its Kind is 0 if the key has no row.
func (s *Store) ReadRow(key []byte) (origin.Row, error) {
	// A row leaves the overlay only once Pebble has it.
	pending, removedThrough := s.overlay.findRow(key)
	return readRow(s.pebble, key, pending, removedThrough)
}

func readRow(reader pebble.Reader, key []byte, pending *pendingRow, removedThrough keyspace.Index) (origin.Row, error) {
	if pending != nil {
		return hideRemovedRow(pending.Row, removedThrough), nil
	}
	encoded, err := readValue(reader, AppendRowKey(nil, keyspace.GetSlot(key), key))
	if err != nil {
		return origin.Row{}, fmt.Errorf("read the row of %q: %w", key, err)
	}
	if encoded == nil {
		return origin.Row{}, nil
	}
	row, err := parseRow(encoded)
	return hideRemovedRow(row, removedThrough), err
}

func hideRemovedRow(row origin.Row, removedThrough keyspace.Index) origin.Row {
	if row.Kind == 0 || row.Index <= removedThrough {
		return origin.Row{}
	}
	return row
}

// GetMetrics returns Pebble's counters.
func (s *Store) GetMetrics() *pebble.Metrics { return s.pebble.Metrics() }

// View holds the rows as of one commit.
type View struct {
	// Committed is the index of that commit's last record.
	Committed keyspace.Index
	snapshot  *pebble.Snapshot
	// pending holds the overlay's rows, in the order of their keys.
	pending        []*pendingRow
	removedThrough keyspace.Index
}

// OpenView returns a view of the latest commit.
func (s *Store) OpenView() (*View, error) { return s.openViewOfSlots(0, keyspace.SlotCount-1) }

func (s *Store) openViewOfSlots(first, last keyspace.Slot) (_ *View, err error) {
	s.overlay.mutex.RLock()
	view, batches := &View{snapshot: s.pebble.NewSnapshot(), removedThrough: s.overlay.removedThrough}, s.overlay.batches
	s.overlay.mutex.RUnlock()
	if view.Committed, err = readMarker(view.snapshot, appliedKey); err != nil {
		return nil, errors.Join(err, view.snapshot.Close())
	}
	if len(batches) > 0 {
		view.Committed = max(view.Committed, batches[len(batches)-1].Last)
	}
	view.pending = listLastRows(batches, first, last)
	return view, nil
}

// Close releases the view.
func (v *View) Close() error { return v.snapshot.Close() }

// ScanRows visits the rows of the slots from first through last, by slot and key.
// The key and the row's value are valid only during the visit.
func (v *View) ScanRows(first, last keyspace.Slot, visit func(key []byte, row origin.Row) error) error {
	lower, upper := GetRowKeyBounds(first, last)
	return v.scanRows(lower, upper, func(_, key []byte, row origin.Row) error { return visit(key, row) })
}

// ScanRowsAfter visits the latest rows that follow position, which is empty or one that it has passed to visit.
// The arguments are valid only during the visit.
func (s *Store) ScanRowsAfter(position []byte, visit func(position, key []byte, row origin.Row) error) error {
	// Most calls end early, so the overlay is sorted in steps.
	const slotsPerStep = keyspace.SlotCount / 32
	next := slices.Concat(position, []byte{0})
	if _, end := GetRowKeyBounds(0, keyspace.SlotCount-1); bytes.Compare(next, end) >= 0 {
		next = nil
	}
	for first := keyspace.Slot(0); first < keyspace.SlotCount; first += slotsPerStep {
		lower, upper := GetRowKeyBounds(first, first+slotsPerStep-1)
		if bytes.Compare(next, upper) >= 0 {
			continue
		}
		if bytes.Compare(lower, next) < 0 {
			lower = next
		}
		view, err := s.openViewOfSlots(first, first+slotsPerStep-1)
		if err != nil {
			return err
		}
		if err := cmp.Or(view.scanRows(lower, upper, visit), view.Close()); err != nil {
			return err
		}
	}
	return nil
}

// findPending returns the position of the first pending row at or after rowKey.
func (v *View) findPending(rowKey []byte) (position int, isFound bool) {
	var buffer []byte
	return slices.BinarySearchFunc(v.pending, rowKey, func(row *pendingRow, target []byte) int {
		buffer = AppendRowKey(buffer[:0], row.slot, row.key)
		return bytes.Compare(buffer, target)
	})
}

// scanRows merges the pending rows with the stored ones.
func (v *View) scanRows(lower, upper []byte, visit func(rowKey, key []byte, row origin.Row) error) error {
	visitRow := func(rowKey []byte, row origin.Row) error {
		if hideRemovedRow(row, v.removedThrough).Kind == 0 {
			return nil
		}
		return visit(rowKey, ParseRowKey(rowKey), row)
	}
	position, _ := v.findPending(lower)
	var pendingKey []byte
	// visitPending stops before end, and reports whether the next pending row has that key.
	visitPending := func(end []byte) (isReplaced bool, err error) {
		for ; position < len(v.pending) && err == nil; position++ {
			row := v.pending[position]
			pendingKey = AppendRowKey(pendingKey[:0], row.slot, row.key)
			if order := bytes.Compare(pendingKey, end); order >= 0 {
				return order == 0, nil
			}
			err = visitRow(pendingKey, row.Row)
		}
		return false, err
	}
	err := ScanRange(v.snapshot, lower, upper, func(rowKey, value []byte) error {
		if isReplaced, err := visitPending(rowKey); isReplaced || err != nil {
			return err
		}
		row, err := parseRow(value)
		if err != nil {
			return err
		}
		return visitRow(rowKey, row)
	})
	if err == nil {
		_, err = visitPending(upper)
	}
	return err
}

// ReadRow returns the row of key. Its Kind is 0 if the key has no row.
func (v *View) ReadRow(key []byte) (origin.Row, error) {
	var pending *pendingRow
	if position, isFound := v.findPending(AppendRowKey(nil, keyspace.GetSlot(key), key)); isFound {
		pending = v.pending[position]
	}
	return readRow(v.snapshot, key, pending, v.removedThrough)
}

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
