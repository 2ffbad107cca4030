package postgres

import (
	"errors"
	"testing"
	"time"
)

func TestConfirmationNeedsADial(t *testing.T) {
	dialed := &dial{done: make(chan struct{})}
	close(dialed.done)
	s := &session{ctx: t.Context(), dials: dialHistory{queued: dialed, isPaused: true}, standbys: new(standbyMonitor)}
	for _, expected := range []error{nil, errReadOnly} {
		dialed.err = expected
		if err := s.BeginConfirmation()(new(observation), time.Now().Add(testTimeout)); !errors.Is(err, expected) {
			t.Fatalf("the confirmation returned %v, expected the dial's result %v", err, expected)
		}
	}
}
