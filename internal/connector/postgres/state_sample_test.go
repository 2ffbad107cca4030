package postgres

import (
	"bytes"
	"errors"
	"os"
	"reflect"
	"testing"

	"example.com/lodestar/internal/connector/postgres/mapping"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/origin/cdc"
)

func TestStoredStatesAreRead(t *testing.T) {
	for path, horizon := range map[string]cdc.PruneHorizon{"testdata/state-v3.bin": {}, "testdata/state-v4.bin": {Index: 30_000, Sequence: 700}} {
		// The fields of a definition are unexported: four hashes, two row versions and one member.
		var price, stock mapping.Definition
		definitionErr := errors.Join(wire.Decode([]byte{11, 12, 13, 14, 2, 15, 16, 1, 17, 18, 19, 1}, &price), wire.Decode(make([]byte, 6), &stock))
		expected := state{definitions: map[string]mapping.Definition{"price": price, "stock": stock}, State: cdc.State{
			Cursor: cdc.Cursor{
				Anchor:    cdc.Position{Sequence: 900, Stamp: 1 << 50},
				Unapplied: []cdc.UnappliedTransaction{{Position: cdc.Position{Sequence: 800, Stamp: 1 << 49}, FirstIndex: 40_000}},
			},
			DiscardIndex: 20_000, HasBeenReadable: true, UsedPermitCount: 17,
			Families: []cdc.FamilyState{{Name: "price", IsReadable: true, Generation: cdc.Generation{BaseIndex: 10_000, Start: 600}, Horizon: horizon}, {Name: "stock"}},
		}}
		var decoded state
		encoded, err := os.ReadFile(path)
		if err = errors.Join(definitionErr, err, wire.Decode(encoded, &decoded)); err != nil || !reflect.DeepEqual(decoded, expected) {
			t.Errorf("%s: state is %+v (%v), expected %+v", path, decoded, err, expected)
		}
		if written := wire.Append(nil, &expected); !bytes.Equal(written, encoded) {
			t.Errorf("%s: the state is written as %x, expected %x", path, written, encoded)
		}
	}
}
