package cdc

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/rowstore"
)

const (
	keyLengthBytes = 2
	sequenceBytes  = 8
)

// taggedChange is the state of a key, with a number whose meaning its holder defines.
type taggedChange struct {
	key, value []byte
	kind       keyspace.Kind
	tag        uint64
}

func tagChange(change *origin.Write, tag uint64) taggedChange {
	return taggedChange{key: change.Key, value: change.Value, kind: change.GetKind(), tag: tag}
}

func (c *taggedChange) buildWrite() origin.Write {
	return origin.Write{Key: c.key, Value: c.value, IsDelete: c.kind == keyspace.KindAbsent, IsInvalidation: c.kind == keyspace.KindInvalidated}
}

func (c *taggedChange) cloneWrite() origin.Write {
	write := c.buildWrite()
	write.Key, write.Value = bytes.Clone(write.Key), bytes.Clone(write.Value)
	return write
}

// scratchDirectory holds large transactions and exports in progress. Each start empties it.
type scratchDirectory struct {
	fs     vfs.FS
	path   string
	logger *slog.Logger
	lastID atomic.Uint64
}

// scratch is a temporary store, on disk, of changes.
//
// The key of a change is that of a row, with the key's length before it, and after it
// a sequence number that falls. The changes of one key are thus adjacent, the last first.
type scratch struct {
	parent      *scratchDirectory
	directory   string
	pebble      *pebble.DB
	changeCount uint64
}

func (d *scratchDirectory) openScratch(memTableBytes uint64) (*scratch, error) {
	directory := d.fs.PathJoin(d.path, fmt.Sprint(d.lastID.Add(1)))
	options := &pebble.Options{
		FS: d.fs, DisableWAL: true, ErrorIfExists: true,
		MemTableSize: memTableBytes, L0CompactionThreshold: 32, L0StopWritesThreshold: 200,
	}
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	db, err := rowstore.OpenPebble(directory, options, d.logger)
	if err != nil {
		return nil, fmt.Errorf("create a temporary store: %w", err)
	}
	return &scratch{parent: d, directory: directory, pebble: db}, nil
}

func appendKeyPrefix(destination, key []byte) []byte {
	return append(binary.BigEndian.AppendUint16(rowstore.AppendRowKey(destination, keyspace.GetSlot(key), nil), uint16(len(key))), key...)
}

func (s *scratch) addChanges(changes []taggedChange) error {
	batch := s.pebble.NewBatch()
	var key, value []byte
	for index := range changes {
		change := &changes[index]
		s.changeCount++
		key = binary.BigEndian.AppendUint64(appendKeyPrefix(key[:0], change.key), ^s.changeCount)
		value = append(binary.AppendUvarint(append(value[:0], byte(change.kind)), change.tag), change.value...)
		if err := batch.Set(key, value, nil); err != nil {
			return errors.Join(err, batch.Close())
		}
	}
	return errors.Join(batch.Commit(pebble.NoSync), batch.Close())
}

// scanChanges visits the last change of each key in the slots from first through last, among
// those for which isOmitted is nil or false. A change is valid only during the visit.
func (s *scratch) scanChanges(first, last keyspace.Slot, isOmitted func(*taggedChange) bool, visit func(*taggedChange) error) error {
	lower, upper := rowstore.GetRowKeyBounds(first, last)
	return s.scanRange(lower, upper, isOmitted, visit)
}

// findChange returns the last change of key for which isOmitted is false, or one with a nil Key.
func (s *scratch) findChange(key []byte, isOmitted func(*taggedChange) bool) (found origin.Write, err error) {
	lower := appendKeyPrefix(nil, key)
	upper := binary.BigEndian.AppendUint64(slices.Clip(lower), math.MaxUint64)
	err = s.scanRange(lower, upper, isOmitted, func(change *taggedChange) error {
		found = change.cloneWrite()
		return nil
	})
	return found, err
}

func (s *scratch) scanRange(lower, upper []byte, isOmitted func(*taggedChange) bool, visit func(*taggedChange) error) error {
	var change taggedChange
	var visitedKey []byte
	return rowstore.ScanRange(s.pebble, lower, upper, func(rowKey, value []byte) error {
		tag, size := binary.Uvarint(value[1:])
		change = taggedChange{key: rowstore.ParseRowKey(rowKey[:len(rowKey)-sequenceBytes])[keyLengthBytes:], value: value[1+size:], kind: keyspace.Kind(value[0]), tag: tag}
		if bytes.Equal(change.key, visitedKey) || isOmitted != nil && isOmitted(&change) {
			return nil
		}
		visitedKey = append(visitedKey[:0], change.key...)
		return visit(&change)
	})
}

func (s *scratch) remove() {
	if err := errors.Join(s.pebble.Close(), s.parent.fs.RemoveAll(s.directory)); err != nil {
		s.parent.logger.Warn("cannot remove a temporary store; the next start will", "error", err)
	}
}
