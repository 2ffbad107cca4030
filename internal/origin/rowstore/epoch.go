package rowstore

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
)

// epochKey marks the last epoch that the store has held.
var epochKey = []byte("mepoch")

// predecessorKey repeats that epoch while an earlier holder may still read.
var predecessorKey = []byte("mpredecessor")

// LoadEpoch implements origin.EpochStore.
func (s *Store) LoadEpoch() (_ wire.OriginEpoch, mayPredecessorRead bool, _ error) {
	epoch, err := readMarker(s.pebble, epochKey)
	predecessor, predecessorErr := readMarker(s.pebble, predecessorKey)
	return wire.OriginEpoch(epoch), predecessor != 0, errors.Join(err, predecessorErr)
}

// SaveEpoch implements origin.EpochStore.
func (s *Store) SaveEpoch(epoch wire.OriginEpoch, mayPredecessorRead bool) error {
	batch, encoded := s.pebble.NewBatch(), appendIndex(nil, keyspace.Index(epoch))
	err := errors.Join(batch.Set(epochKey, encoded, nil), batch.Delete(predecessorKey, nil))
	if err == nil && mayPredecessorRead {
		err = batch.Set(predecessorKey, encoded, nil)
	}
	if err == nil {
		err = batch.Commit(pebble.Sync)
	}
	return errors.Join(err, batch.Close())
}
