package postgres

import (
	"testing"

	"example.com/lodestar/internal/origin/cdc"
)

// A writer that ended just before the listing may commit after an earlier marker.
func TestGenerationStartsAtAMarkerThatFollowsTheListing(t *testing.T) {
	family := &tableTracker{phase: phaseAwaitingWriters, firstMarkerID: 2}
	if family.advanceRecovery(&cdc.AppliedMarker{ID: 1, Snapshot: new(observation), Sequence: 10}, 0) {
		t.Fatal("the generation starts at marker 1, expected firstMarkerID 2")
	}
	if !family.advanceRecovery(&cdc.AppliedMarker{ID: 2, Snapshot: new(observation), Sequence: 20}, 0) {
		t.Fatal("no generation starts at marker 2, expected one")
	}
}
