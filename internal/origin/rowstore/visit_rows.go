package rowstore

import (
	"bytes"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin"
)

// maxHeldRowBytes bounds what VisitRows holds for each key. It reads a larger row again for its visit.
const maxHeldRowBytes = 1 << 10

// heldRow is the result of reading one key ahead of its visit.
type heldRow struct {
	origin.Row
	isTooLarge bool
}

// VisitRows passes visit the result of ReadRow for each of keys in turn, and stops at its first error.
func (s *Store) VisitRows(keys [][]byte, visit func(index int, row origin.Row) error) error {
	rows, err := s.readBySlot(keys)
	for index := 0; index < len(keys) && err == nil; index++ {
		row := rows[index].Row
		if rows[index].isTooLarge {
			if row, err = s.ReadRow(keys[index]); err != nil {
				return err
			}
		}
		err = visit(index, row)
	}
	return err
}

// readBySlot reads keys in the order of their slots, which saves most cache misses in Pebble.
func (s *Store) readBySlot(keys [][]byte) ([]heldRow, error) {
	// Each element has a key's slot above its index in keys.
	order := make([]uint64, len(keys))
	for index, key := range keys {
		order[index] = uint64(keyspace.GetSlot(key))<<32 | uint64(index)
	}
	slices.Sort(order)
	pending, removedThrough := s.overlay.findRows(keys) // This precedes the iterator, as in ReadRow.
	iterator, err := s.pebble.NewIter(nil)
	if err != nil {
		return nil, err
	}
	rows := make([]heldRow, len(keys))
	var rowKey []byte
	for ; len(order) > 0 && err == nil; order = order[1:] {
		slot, index := keyspace.Slot(order[0]>>32), uint32(order[0])
		if pending[index] != nil {
			rows[index].Row = pending[index].Row
		} else {
			rowKey = AppendRowKey(rowKey[:0], slot, keys[index])
			rows[index], err = seekRow(iterator, rowKey)
		}
		rows[index].Row = hideRemovedRow(rows[index].Row, removedThrough)
	}
	return rows, errors.Join(err, iterator.Close())
}

// seekRow relies on Pebble's default comparer, for which a key's prefix is the whole key.
func seekRow(iterator *pebble.Iterator, rowKey []byte) (heldRow, error) {
	if !iterator.SeekPrefixGE(rowKey) {
		return heldRow{}, iterator.Error()
	}
	encoded, err := iterator.ValueAndErr()
	if err != nil || len(encoded) > maxHeldRowBytes {
		return heldRow{isTooLarge: true}, err
	}
	row, err := parseRow(bytes.Clone(encoded))
	return heldRow{Row: row}, err
}
