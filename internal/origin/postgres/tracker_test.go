package postgres

import "testing"

// A writer that ended just before the listing may commit after an earlier marker.
func TestGenerationStartsAtAMarkerThatFollowsTheListing(t *testing.T) {
	family := &tracker{phase: phaseAwaitingWriters, firstMarkerID: 2}
	if family.advanceRecovery(&marker{id: 1, seen: new(observation)}, 10, 0) {
		t.Fatal("the generation starts at marker 1, expected firstMarkerID 2")
	}
	if !family.advanceRecovery(&marker{id: 2, seen: new(observation)}, 20, 0) {
		t.Fatal("no generation starts at marker 2, expected one")
	}
}
