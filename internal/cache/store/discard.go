package store

import (
	"slices"

	"example.com/lodestar/internal/keyspace"
)

// familyFloor is the least version that the entries of one family may have.
type familyFloor struct {
	// keyPrefix is the family's name and its separator, or empty for all families.
	keyPrefix string
	version   keyspace.Version
}

// familyFloors is immutable.
type familyFloors []familyFloor

// DiscardFamily hides the entries of family that are below version, in every partition and
// from now on. GetBatch returns them as KindInvalidated, and Scan omits them. Its time does
// not depend on their number: they keep their memory until SweepDiscarded reaches them.
// It reports whether it has raised a floor. An empty family selects all entries.
func (s *Store) DiscardFamily(family []byte, version keyspace.Version) (isRaised bool) {
	keyPrefix, floors := "", s.getFamilyFloors()
	if len(family) > 0 {
		keyPrefix = string(family) + ":"
	}
	if floors.isDiscarded([]byte(keyPrefix), version-1) {
		return false
	}
	floors = slices.DeleteFunc(slices.Clone(floors), func(floor familyFloor) bool { return floor.keyPrefix == keyPrefix })
	s.familyFloors.Store(new(append(floors, familyFloor{keyPrefix, version})))
	return true
}

func (c *common) getFamilyFloors() familyFloors {
	if floors := c.familyFloors.Load(); floors != nil {
		return *floors
	}
	return nil
}

// GetVersionFloor returns the least version of key that DiscardFamily has not discarded.
func (s *Store) GetVersionFloor(key []byte) keyspace.Version {
	return s.getFamilyFloors().raiseToFloor(key, 0)
}

// ClearVersionFloors reverts every DiscardFamily. The caller has dropped all partitions.
func (s *Store) ClearVersionFloors() { s.familyFloors.Store(nil) }

// raiseToFloor returns the greater of version and the floor of key.
func (f familyFloors) raiseToFloor(key []byte, version keyspace.Version) keyspace.Version {
	for _, floor := range f {
		if size := len(floor.keyPrefix); version < floor.version && len(key) >= size && string(key[:size]) == floor.keyPrefix {
			version = floor.version
		}
	}
	return version
}

func (f familyFloors) isDiscarded(key []byte, version keyspace.Version) bool {
	return f.raiseToFloor(key, version) > version
}

func (f familyFloors) invalidateDiscarded(lookups []Lookup) {
	for index := 0; f != nil && index < len(lookups); index++ {
		if lookup := &lookups[index]; lookup.Kind != 0 && f.isDiscarded(lookup.Key, lookup.Version) {
			lookup.Kind, lookup.Value = keyspace.KindInvalidated, nil
		}
	}
}
