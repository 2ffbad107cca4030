package rowstore

import (
	"encoding/binary"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
)

// FleetID tells a fleet's shard from others that use the same database. It is the ID of the
// shard's log at the time when it was first needed, and outlasts that log.
type FleetID uint64

const fleetIDBytes = 8

// SlotClaim is a fleet's ID, and the replication slot that it last claimed. Slot is empty if that is unknown.
type SlotClaim struct {
	FleetID FleetID
	Slot    string
}

// slotClaimKey survives Renumber and BindLog.
var slotClaimKey = []byte("f")

// LoadSlotClaim returns the last argument of SaveSlotClaim, or else the ID of the store's log, which may be 0.
func (s *Store) LoadSlotClaim() (claim SlotClaim, isSaved bool, _ error) {
	encoded, err := readValue(s.pebble, slotClaimKey)
	switch {
	case err != nil || encoded == nil:
		return SlotClaim{FleetID: FleetID(s.logID)}, false, err
	case len(encoded) < fleetIDBytes:
		return claim, false, fmt.Errorf("the stored slot claim has %d bytes, expected at least %d", len(encoded), fleetIDBytes)
	default:
		return SlotClaim{FleetID(binary.BigEndian.Uint64(encoded)), string(encoded[fleetIDBytes:])}, true, nil
	}
}

// SaveSlotClaim stores claim durably. It may overlap a commit.
func (s *Store) SaveSlotClaim(claim SlotClaim) error {
	return s.pebble.Set(slotClaimKey, append(binary.BigEndian.AppendUint64(nil, uint64(claim.FleetID)), claim.Slot...), pebble.Sync)
}
