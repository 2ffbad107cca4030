package cdc

import (
	"slices"
	"testing"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin"
)

// listedSnapshot lists the transactions that have ended.
type listedSnapshot []TransactionID

func (s listedSnapshot) HasEnded(id TransactionID) bool { return slices.Contains(s, id) }

func TestSnapshotSelectsTheVersionOfAWatchedKey(t *testing.T) {
	const initialIndex = 5
	for _, test := range []struct {
		name          string
		seen          listedSnapshot
		overtaken     keyspace.Index
		expectedIndex keyspace.Index
	}{
		{"no change is visible", nil, 0, initialIndex},
		{"the first is visible", listedSnapshot{10}, 0, 6},
		{"both are visible", listedSnapshot{10, 11}, 7, 8},
		{"only the second is visible", listedSnapshot{11}, 0, 0},
		{"the second overtook a large transaction that may be visible", listedSnapshot{10}, 7, 0},
		{"the first overtook it too", listedSnapshot{10}, 6, 6},
	} {
		watch := &keyWatch{changes: []watchedChange{{changeSource{id: 10}, 6}, {changeSource{id: 11, overtakenIndex: test.overtaken}, 8}}}
		index, isFound := new(keyWatches).findVisibleIndex(watch, initialIndex, test.seen)
		if isFound != (test.expectedIndex != 0) || isFound && index != test.expectedIndex {
			t.Errorf("%s: index is %d and isFound is %t, expected index %d, or 0 for none", test.name, index, isFound, test.expectedIndex)
		}
	}
}

func TestInvalidationAfterThePageQueryGetsNoValue(t *testing.T) {
	read := &pageRead{family: new(Family), asOf: 7}
	row := read.resolveRow(origin.Row{Kind: keyspace.KindInvalidated, Index: 8}, &origin.Write{Value: []byte("replaced")})
	if row.Kind != keyspace.KindInvalidated {
		t.Errorf("row = %+v, expected a plain invalidation", row)
	}
}
