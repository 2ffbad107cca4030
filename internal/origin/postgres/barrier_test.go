package postgres

import (
	"errors"
	"testing"
	"testing/synctest"
)

func TestProgressNeedsADecodedMarker(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		markers := newMarkerQueue()
		close(markers.requestMarker().committed)
		if index, err := markers.awaitMarker(t.Context()); !errors.Is(err, errBehind) {
			t.Fatalf("awaitMarker = %d, %v, expected errBehind for a marker that is only committed", index, err)
		}
		decoded := markers.requestMarker()
		decoded.index = 7
		close(decoded.applied)
		if index, err := markers.awaitMarker(t.Context()); index != 7 || err != nil {
			t.Fatalf("awaitMarker = %d, %v, expected index 7", index, err)
		}
	})
}
