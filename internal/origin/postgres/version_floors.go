package postgres

import (
	"cmp"
	"slices"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/origin"
)

// listVersionFloors returns the least version of each family's current or next generation. The lowest is given once, for all families.
func (a *applier) listVersionFloors() (floors wire.VersionFloors) {
	for _, t := range a.trackers {
		current := t.generation
		if t.phase != phaseReadable {
			current = generation{baseIndex: a.state.discardIndex}
		}
		floors = append(floors, wire.VersionFloor{Family: t.name, Version: current.buildBaseRow(&origin.Write{IsDelete: true}).Version})
	}
	if len(floors) == 0 {
		return nil
	}
	lowest := slices.MinFunc(floors, func(first, second wire.VersionFloor) int { return cmp.Compare(first.Version, second.Version) }).Version
	floors = slices.DeleteFunc(floors, func(floor wire.VersionFloor) bool { return floor.Version == lowest })
	return append(floors, wire.VersionFloor{Version: lowest})
}
