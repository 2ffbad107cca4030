package postgres

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/rowstore"
)

// scratch is a temporary store, on disk, of the last write of each key.
type scratch struct {
	backend   *backend
	directory string
	pebble    *pebble.DB
}

func (b *backend) openScratch() (*scratch, error) {
	directory := b.fs.PathJoin(b.scratchDirectory, rand.Text())
	db, err := pebble.Open(directory, &pebble.Options{
		FS: b.fs, Logger: rowstore.NewPebbleLogger(b.logger), DisableWAL: true,
		MemTableSize: 32 << 20, L0CompactionThreshold: 32, L0StopWritesThreshold: 200,
	})
	if err != nil {
		return nil, fmt.Errorf("create a temporary store: %w", err)
	}
	return &scratch{backend: b, directory: directory, pebble: db}, nil
}

// addWrites stores each write's key, kind, value and index.
func (s *scratch) addWrites(writes []origin.Write) error {
	batch := s.pebble.NewBatch()
	var key, value []byte
	for index := range writes {
		write := &writes[index]
		key = rowstore.AppendRowKey(key[:0], keyspace.GetSlot(write.Key), write.Key)
		value = append(binary.AppendUvarint(append(value[:0], byte(write.GetKind())), uint64(write.Index)), write.Value...)
		if err := batch.Set(key, value, nil); err != nil {
			return errors.Join(err, batch.Close())
		}
	}
	return errors.Join(batch.Commit(pebble.NoSync), batch.Close())
}

// scanWrites visits the writes of the slots from first through last. Their bytes are valid only during the visit.
func (s *scratch) scanWrites(first, last keyspace.Slot, visit func(origin.Write) error) error {
	lower, upper := rowstore.GetRowKeyBounds(first, last)
	return rowstore.ScanRange(s.pebble, lower, upper, func(rowKey, value []byte) error {
		kind := keyspace.Kind(value[0])
		index, size := binary.Uvarint(value[1:])
		return visit(origin.Write{
			Key: rowstore.ParseRowKey(rowKey), Value: value[1+size:], Index: keyspace.Index(index),
			IsDelete: kind == keyspace.KindAbsent, IsOversized: kind == keyspace.KindInvalidated,
		})
	})
}

func (s *scratch) remove() {
	if err := errors.Join(s.pebble.Close(), s.backend.fs.RemoveAll(s.directory)); err != nil {
		s.backend.logger.Warn("cannot remove a temporary store; the next start will", "error", err)
	}
}
