package postgres

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/rowstore"
)

const (
	keyLengthBytes = 2
	sequenceBytes  = 8
)

// scratch is a temporary store, on disk, of writes.
//
// The key of a write is that of a row, with the key's length before it, and after it
// a sequence number that falls. The writes of one key are thus adjacent, the last first.
type scratch struct {
	backend    *backend
	directory  string
	pebble     *pebble.DB
	writeCount uint64
}

func (b *backend) openScratch(memTableBytes uint64) (*scratch, error) {
	directory := b.fs.PathJoin(b.scratchDirectory, rand.Text())
	options := &pebble.Options{
		FS: b.fs, DisableWAL: true,
		MemTableSize: memTableBytes, L0CompactionThreshold: 32, L0StopWritesThreshold: 200,
	}
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	db, err := rowstore.OpenPebble(directory, options, b.logger)
	if err != nil {
		return nil, fmt.Errorf("create a temporary store: %w", err)
	}
	return &scratch{backend: b, directory: directory, pebble: db}, nil
}

func appendKeyPrefix(destination, key []byte) []byte {
	return append(binary.BigEndian.AppendUint16(rowstore.AppendRowKey(destination, keyspace.GetSlot(key), nil), uint16(len(key))), key...)
}

func cloneWrite(write origin.Write) origin.Write {
	write.Key, write.Value = bytes.Clone(write.Key), bytes.Clone(write.Value)
	return write
}

// addWrites stores each write's key, kind, value and index.
func (s *scratch) addWrites(writes []origin.Write) error {
	batch := s.pebble.NewBatch()
	var key, value []byte
	for index := range writes {
		write := &writes[index]
		s.writeCount++
		key = binary.BigEndian.AppendUint64(appendKeyPrefix(key[:0], write.Key), ^s.writeCount)
		value = append(binary.AppendUvarint(append(value[:0], byte(write.GetKind())), uint64(write.Index)), write.Value...)
		if err := batch.Set(key, value, nil); err != nil {
			return errors.Join(err, batch.Close())
		}
	}
	return errors.Join(batch.Commit(pebble.NoSync), batch.Close())
}

// scanWrites visits the last write of each key in the slots from first through last, among
// those for which isOmitted is nil or false. Their bytes are valid only during the visit.
func (s *scratch) scanWrites(first, last keyspace.Slot, isOmitted func(*origin.Write) bool, visit func(origin.Write) error) error {
	lower, upper := rowstore.GetRowKeyBounds(first, last)
	return s.scanRange(lower, upper, isOmitted, visit)
}

// findWrite returns the last write of key for which isOmitted is false, or one with a nil Key.
func (s *scratch) findWrite(key []byte, isOmitted func(*origin.Write) bool) (found origin.Write, err error) {
	lower := appendKeyPrefix(nil, key)
	upper := binary.BigEndian.AppendUint64(slices.Clip(lower), math.MaxUint64)
	err = s.scanRange(lower, upper, isOmitted, func(write origin.Write) error {
		found = cloneWrite(write)
		return nil
	})
	return found, err
}

func (s *scratch) scanRange(lower, upper []byte, isOmitted func(*origin.Write) bool, visit func(origin.Write) error) error {
	var write origin.Write
	var visitedKey []byte
	return rowstore.ScanRange(s.pebble, lower, upper, func(rowKey, value []byte) error {
		kind := keyspace.Kind(value[0])
		index, size := binary.Uvarint(value[1:])
		write = origin.Write{
			Key: rowstore.ParseRowKey(rowKey[:len(rowKey)-sequenceBytes])[keyLengthBytes:], Value: value[1+size:], Index: keyspace.Index(index),
			IsDelete: kind == keyspace.KindAbsent, IsInvalidation: kind == keyspace.KindInvalidated,
		}
		if bytes.Equal(write.Key, visitedKey) || isOmitted != nil && isOmitted(&write) {
			return nil
		}
		visitedKey = append(visitedKey[:0], write.Key...)
		return visit(write)
	})
}

func (s *scratch) remove() {
	if err := errors.Join(s.pebble.Close(), s.backend.fs.RemoveAll(s.directory)); err != nil {
		s.backend.logger.Warn("cannot remove a temporary store; the next start will", "error", err)
	}
}
