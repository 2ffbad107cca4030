package postgres

import (
	"testing"

	"example.com/lodestar/internal/format/wire"
)

func TestStateOfFormatVersion1IsRead(t *testing.T) {
	expected := state{generation: generation{baseIndex: 2, startLSN: 3}, applied: position{4, 5}, fingerprint: "a/b", hasBeenReadable: true}
	var decoded state
	if err := wire.Decode([]byte("\x01\x02\x03\x04\x05\x03a/b\x01"), &decoded); err != nil || decoded != expected {
		t.Fatalf("state is %+v (%v), expected %+v", decoded, err, expected)
	}
}
