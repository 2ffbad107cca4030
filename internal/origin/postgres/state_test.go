package postgres

import (
	"reflect"
	"testing"

	"example.com/lodestar/internal/format/wire"
)

func TestStateOfFormatVersion1IsRead(t *testing.T) {
	expected := state{
		cursor: cursor{anchor: position{4, 5}}, discardIndex: 2, hasBeenReadable: true, usedPermitCount: allPermits,
		legacy: &legacyGeneration{generation{baseIndex: 2, startLSN: 3}, "a/b"},
	}
	var decoded state
	if err := wire.Decode([]byte("\x01\x02\x03\x04\x05\x03a/b\x01"), &decoded); err != nil || !reflect.DeepEqual(decoded, expected) {
		t.Fatalf("state is %+v (%v), expected %+v", decoded, err, expected)
	}
}
