package rowstore

import (
	"encoding/binary"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
)

// FleetID tells a fleet's shard from others that use the same database. It is the ID of the
// shard's log at the time when it was first needed, and outlasts that log.
type FleetID uint64

// fleetIDKey survives Renumber and BindLog.
var fleetIDKey = []byte("f")

// LoadFleetID returns the last argument of SaveFleetID, or else the ID of the store's log, which may be 0.
func (s *Store) LoadFleetID() (id FleetID, isSaved bool, _ error) {
	encoded, err := readValue(s.pebble, fleetIDKey)
	switch {
	case err != nil || encoded == nil:
		return FleetID(s.logID), false, err
	case len(encoded) != binary.Size(uint64(id)):
		return 0, false, fmt.Errorf("the stored fleet ID has %d bytes, expected %d", len(encoded), binary.Size(uint64(id)))
	default:
		return FleetID(binary.BigEndian.Uint64(encoded)), true, nil
	}
}

// SaveFleetID stores id durably. It may overlap a commit.
func (s *Store) SaveFleetID(id FleetID) error {
	return s.pebble.Set(fleetIDKey, binary.BigEndian.AppendUint64(nil, uint64(id)), pebble.Sync)
}
