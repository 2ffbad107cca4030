package store

import (
	"slices"

	"example.com/lodestar/internal/keyspace"
)

// familyFloor is the least version that the entries of one family may have.
type familyFloor struct {
	// keyPrefix is the family's name and its separator.
	keyPrefix string
	version   keyspace.Version
}

// familyFloors is immutable.
type familyFloors []familyFloor

// DiscardFamily hides the entries of family that are below version, in every partition and
// from now on. GetBatch returns them as KindInvalidated, and Scan omits them. Its time does
// not depend on their number: they keep their memory until they are replaced or evicted.
func (s *Store) DiscardFamily(family []byte, version keyspace.Version) {
	keyPrefix, floors := string(family)+":", s.getFamilyFloors()
	if floors.isDiscarded([]byte(keyPrefix), version-1) {
		return
	}
	floors = slices.DeleteFunc(slices.Clone(floors), func(floor familyFloor) bool { return floor.keyPrefix == keyPrefix })
	s.familyFloors.Store(new(append(floors, familyFloor{keyPrefix, version})))
}

func (s *Store) getFamilyFloors() familyFloors {
	if floors := s.familyFloors.Load(); floors != nil {
		return *floors
	}
	return nil
}

func (f familyFloors) isDiscarded(key []byte, version keyspace.Version) bool {
	for _, floor := range f {
		if size := len(floor.keyPrefix); version < floor.version && len(key) >= size && string(key[:size]) == floor.keyPrefix {
			return true
		}
	}
	return false
}

func (f familyFloors) invalidateDiscarded(lookups []Lookup) {
	for index := 0; f != nil && index < len(lookups); index++ {
		if lookup := &lookups[index]; lookup.Kind != 0 && f.isDiscarded(lookup.Key, lookup.Version) {
			lookup.Kind, lookup.Value = keyspace.KindInvalidated, nil
		}
	}
}
