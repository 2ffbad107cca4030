package cdc

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/rowstore"
)

const (
	scratchIDBytes = 8
	keyLengthBytes = 2
	sequenceBytes  = 8
	// entryOverheadBytes estimates what a change takes in a Pebble batch besides its key and value.
	entryOverheadBytes = 48
	spillMemTableBytes = 4 << 20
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

	mutex sync.Mutex // guards shared, and the userCount of each store
	// shared holds the changes of all transactions, so that its memory is independent of their number. It is nil while none has spilled.
	shared *scratchStore
}

// scratchStore is a temporary database, which is removed with the last of its userCount scratches.
type scratchStore struct {
	directory string
	pebble    *pebble.DB
	userCount int
}

// scratch is a temporary set of changes in a scratchStore.
//
// The key of a change is id, and then that of a row, with the key's length before it, and after it
// a sequence number that falls. The changes of one key are thus adjacent, the last first.
type scratch struct {
	parent      *scratchDirectory
	store       *scratchStore
	id          uint64
	changeCount uint64
}

// openScratch returns a scratch that has a store of its own.
func (d *scratchDirectory) openScratch(memTableBytes uint64) (*scratch, error) {
	id := d.lastID.Add(1)
	directory := d.fs.PathJoin(d.path, fmt.Sprint(id))
	options := &pebble.Options{
		FS: d.fs, DisableWAL: true, ErrorIfExists: true,
		MemTableSize: memTableBytes, L0CompactionThreshold: 32, L0StopWritesThreshold: 200,
	}
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	db, err := rowstore.OpenPebble(directory, options, d.logger)
	if err != nil {
		return nil, fmt.Errorf("create a temporary store: %w", err)
	}
	return &scratch{parent: d, store: &scratchStore{directory: directory, pebble: db, userCount: 1}, id: id}, nil
}

// openSharedScratch returns a scratch in d.shared.
func (d *scratchDirectory) openSharedScratch() (*scratch, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.shared != nil {
		d.shared.userCount++
		return &scratch{parent: d, store: d.shared, id: d.lastID.Add(1)}, nil
	}
	first, err := d.openScratch(spillMemTableBytes)
	if err == nil {
		d.shared = first.store
	}
	return first, err
}

// getBounds returns the range of all keys of s.
func (s *scratch) getBounds() (lower, upper []byte) {
	return binary.BigEndian.AppendUint64(nil, s.id), binary.BigEndian.AppendUint64(nil, s.id+1)
}

func (s *scratch) appendKeyPrefix(destination, key []byte) []byte {
	destination = rowstore.AppendRowKey(binary.BigEndian.AppendUint64(destination, s.id), keyspace.GetSlot(key), nil)
	return append(binary.BigEndian.AppendUint16(destination, uint16(len(key))), key...)
}

// getKeyBounds returns the range of the changes of key.
func (s *scratch) getKeyBounds(key []byte) (lower, upper []byte) {
	lower = s.appendKeyPrefix(nil, key)
	return lower, binary.BigEndian.AppendUint64(slices.Clip(lower), math.MaxUint64)
}

func (s *scratch) addChanges(changes []taggedChange) error {
	byteCount := 0
	for index := range changes {
		byteCount += len(changes[index].key) + len(changes[index].value) + entryOverheadBytes
	}
	batch := s.store.pebble.NewBatchWithSize(byteCount)
	var key, value []byte
	for index := range changes {
		change := &changes[index]
		s.changeCount++
		key = binary.BigEndian.AppendUint64(s.appendKeyPrefix(key[:0], change.key), ^s.changeCount)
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
	prefix, _ := s.getBounds()
	lower, upper := rowstore.GetRowKeyBounds(first, last)
	return s.scanRange(slices.Concat(prefix, lower), slices.Concat(prefix, upper), isOmitted, visit)
}

// scanChangesAfter is scanChanges for the keys that follow lastKey in its order, or for all if that is nil.
func (s *scratch) scanChangesAfter(lastKey []byte, isOmitted func(*taggedChange) bool, visit func(*taggedChange) error) error {
	lower, upper := s.getBounds()
	if lastKey != nil {
		_, lower = s.getKeyBounds(lastKey)
	}
	return s.scanRange(lower, upper, isOmitted, visit)
}

// findChange returns the last change of key for which isOmitted is false, or one with a nil Key.
func (s *scratch) findChange(key []byte, isOmitted func(*taggedChange) bool) (found origin.Write, err error) {
	lower, upper := s.getKeyBounds(key)
	err = s.scanRange(lower, upper, isOmitted, func(change *taggedChange) error {
		found = change.cloneWrite()
		return nil
	})
	return found, err
}

func (s *scratch) scanRange(lower, upper []byte, isOmitted func(*taggedChange) bool, visit func(*taggedChange) error) error {
	var change taggedChange
	var visitedKey []byte
	return rowstore.ScanRange(s.store.pebble, lower, upper, func(entryKey, value []byte) error {
		tag, size := binary.Uvarint(value[1:])
		rowKey := entryKey[scratchIDBytes : len(entryKey)-sequenceBytes]
		change = taggedChange{key: rowstore.ParseRowKey(rowKey)[keyLengthBytes:], value: value[1+size:], kind: keyspace.Kind(value[0]), tag: tag}
		if bytes.Equal(change.key, visitedKey) || isOmitted != nil && isOmitted(&change) {
			return nil
		}
		visitedKey = append(visitedKey[:0], change.key...)
		return visit(&change)
	})
}

func (s *scratch) remove() {
	isLast, err := s.releaseStore()
	if isLast {
		err = errors.Join(s.store.pebble.Close(), s.parent.fs.RemoveAll(s.store.directory))
	}
	if err != nil {
		s.parent.logger.Warn("cannot remove a temporary store; the next start will", "error", err)
	}
}

// releaseStore deletes the changes of s, unless s is the last user of its store.
func (s *scratch) releaseStore() (isLast bool, _ error) {
	d := s.parent
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if s.store.userCount--; s.store.userCount > 0 {
		lower, upper := s.getBounds()
		return false, s.store.pebble.DeleteRange(lower, upper, pebble.NoSync)
	}
	if d.shared == s.store {
		d.shared = nil
	}
	return true, nil
}
