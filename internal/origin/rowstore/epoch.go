package rowstore

import (
	"github.com/cockroachdb/pebble/v2"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
)

// epochKey marks the last epoch that the store has held.
var epochKey = []byte("mepoch")

// LoadEpoch implements origin.EpochStore.
func (s *Store) LoadEpoch() (wire.OriginEpoch, error) {
	epoch, err := readMarker(s.pebble, epochKey)
	return wire.OriginEpoch(epoch), err
}

// SaveEpoch implements origin.EpochStore.
func (s *Store) SaveEpoch(epoch wire.OriginEpoch) error {
	return s.pebble.Set(epochKey, appendIndex(nil, keyspace.Index(epoch)), pebble.Sync)
}
