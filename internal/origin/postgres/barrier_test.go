package postgres

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestProgressNeedsADecodedMarker(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dialed := &dial{done: make(chan struct{})}
		close(dialed.done)
		s := &session{ctx: t.Context(), markers: newMarkerQueue(), dials: dialHistory{queued: dialed, isPaused: true}}
		s.standbys = new(standbyMonitor)
		close(s.markers.requestMarker().committed)
		if index, err := s.awaitEvidence(); !errors.Is(err, errBehind) {
			t.Fatalf("awaitEvidence = %d, %v, expected errBehind for a marker that is only committed", index, err)
		}
		decoded := s.markers.requestMarker()
		decoded.progress.Index = 7
		close(decoded.applied)
		if index, err := s.awaitEvidence(); index != 7 || err != nil {
			t.Fatalf("awaitEvidence = %d, %v, expected index 7", index, err)
		}
		dialed.err = errReadOnly
		if index, err := s.awaitEvidence(); !errors.Is(err, errReadOnly) {
			t.Fatalf("awaitEvidence = %d, %v, expected the error of the dial", index, err)
		}
	})
}

func TestSkippedMarkersAreADiscontinuity(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		markers := newMarkerQueue()
		for range maxUndecodedMarkers {
			markers.takeNext()
		}
		time.Sleep(evidenceTimeout)
		overdue := markers.takeNext()
		if overdue == nil || markers.takeNext() != nil {
			t.Fatal("takeNext returned none or two, expected one marker after evidenceTimeout")
		}
		if _, err := markers.takeDecoded(overdue.id); !errors.Is(err, errDiscontinuous) {
			t.Fatalf("takeDecoded = %v, expected errDiscontinuous", err)
		}
	})
}

func TestMarkersContinueOnlyWhileTheServerIsBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		markers := newMarkerQueue()
		for count := range 2 * maxUndecodedMarkers {
			if markers.takeNext() == nil {
				t.Fatalf("takeNext = nil with %d markers at the server, expected another", count)
			}
			time.Sleep(laggingMarkerInterval)
		}
		markers.receivedID.Store(1)
		if markers.takeNext() != nil {
			t.Fatal("takeNext returned a marker, expected none while the applier is behind")
		}
	})
}
