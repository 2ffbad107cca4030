package coverage

import (
	"math/bits"
	"unsafe"

	"example.com/lodestar/internal/keyspace"
)

// InvalidatedVersions holds the versions of recent invalidations, which create no entry in the store. They show
// that the entry of an owner that is behind the log is replaced. A later invalidation may overwrite another key's.
type InvalidatedVersions struct {
	// MaxBytes is allocated at the first invalidation.
	MaxBytes int
	slots    []invalidation
}

type invalidation struct {
	hash    keyspace.Hash
	version keyspace.Version
}

// Record notes that the key with hash was invalidated at version.
func (v *InvalidatedVersions) Record(hash keyspace.Hash, version keyspace.Version) {
	if v.slots == nil {
		v.slots = make([]invalidation, max(v.MaxBytes/int(unsafe.Sizeof(invalidation{})), 1))
	}
	if slot := v.locateSlot(hash); slot.hash != hash || slot.version < version {
		*slot = invalidation{hash, version}
	}
}

// GetVersion returns the latest recorded version of the key with hash, or 0.
func (v *InvalidatedVersions) GetVersion(hash keyspace.Hash) keyspace.Version {
	if v.slots == nil || v.locateSlot(hash).hash != hash {
		return 0
	}
	return v.locateSlot(hash).version
}

// Clear forgets every version.
func (v *InvalidatedVersions) Clear() { v.slots = nil }

func (v *InvalidatedVersions) locateSlot(hash keyspace.Hash) *invalidation {
	index, _ := bits.Mul64(uint64(hash), uint64(len(v.slots)))
	return &v.slots[index]
}
