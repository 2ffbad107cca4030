package rowstore

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin"
)

var (
	// epochKey marks the last epoch that the store has held or followed.
	epochKey  = []byte("mepoch")
	holderKey = []byte("h")
	// standbyKey is set from a followed commit or a copied page until the store's own next epoch.
	standbyKey = []byte("b")
)

// LoadEpoch implements origin.EpochStore.
func (s *Store) LoadEpoch() (_ wire.OriginEpoch, holder origin.StoredHolder, _ error) {
	epoch, err := readMarker(s.pebble, epochKey)
	err = errors.Join(err, decodeValue(s.pebble, holderKey, &holder))
	return wire.OriginEpoch(epoch), holder, err
}

// SaveEpoch implements origin.EpochStore.
func (s *Store) SaveEpoch(holder origin.StoredHolder) error {
	batch := s.pebble.NewBatch()
	return s.commitBatch(batch, pebble.Sync, errors.Join(
		batch.Set(epochKey, appendIndex(nil, keyspace.Index(holder.Epoch)), nil),
		batch.Set(holderKey, wire.Append(nil, &holder), nil),
		batch.Delete(standbyKey, nil),
	))
}

// WasStandby reports whether another replica has been active since this one last was.
func (s *Store) WasStandby() (bool, error) {
	value, err := readValue(s.pebble, standbyKey)
	return value != nil, err
}
