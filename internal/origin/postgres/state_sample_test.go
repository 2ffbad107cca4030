package postgres

import (
	"errors"
	"os"
	"reflect"
	"testing"

	"example.com/lodestar/internal/format/wire"
)

func TestStoredStatesAreRead(t *testing.T) {
	for path, horizon := range map[string]pruneHorizon{"testdata/state-v3.bin": {}, "testdata/state-v4.bin": {index: 30_000, commitLSN: 700}} {
		expected := state{
			cursor:       cursor{anchor: position{900, 1 << 50}, unapplied: []unappliedTransaction{{position{800, 1 << 49}, 40_000}}},
			discardIndex: 20_000, hasBeenReadable: true, usedPermitCount: 17,
			families: []savedFamily{{name: "price", isReadable: true, generation: generation{baseIndex: 10_000, startLSN: 600}, horizon: horizon}, {name: "stock"}},
		}
		// The fields of a definition are unexported: four hashes, two row versions and one member.
		definitionErr := wire.Decode([]byte{11, 12, 13, 14, 2, 15, 16, 1, 17, 18, 19, 1}, &expected.families[0].definition)
		definitionErr = errors.Join(definitionErr, wire.Decode(make([]byte, 6), &expected.families[1].definition))
		var decoded state
		encoded, err := os.ReadFile(path)
		if err = errors.Join(definitionErr, err, wire.Decode(encoded, &decoded)); err != nil || !reflect.DeepEqual(decoded, expected) {
			t.Errorf("%s: state is %+v (%v), expected %+v", path, decoded, err, expected)
		}
	}
}
