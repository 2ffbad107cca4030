package cdc

import (
	"errors"
	"testing"

	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/task"
)

// A marker that began before a gap can precede changes that the stream omits.
func TestGenerationStartsOnlyAtAMarkerAfterItsGap(t *testing.T) {
	h, markers := &History{trackers: []*familyTracker{{name: "body", status: statusDiscarded}}}, newMarkerQueue(task.System{})
	startGeneration := func(m *marker) bool { return (&AppliedMarker{ID: m.id, history: h}).StartGeneration("body") }
	earlier := markers.takeNext()
	if h.requestRecoveryMarkers(markers); startGeneration(earlier) {
		t.Fatal("StartGeneration = true at a marker from before the gap, expected false")
	}
	if !startGeneration(markers.takeNext()) {
		t.Fatal("StartGeneration = false at the next marker, expected true")
	}
}

// The backlog's changes may precede some that the gap dropped.
func TestGenerationWaitsForTheBacklogOfItsFamily(t *testing.T) {
	h, markers := &History{trackers: []*familyTracker{{name: "body", status: statusDiscarded}, {name: "title", status: statusDiscarded}}}, newMarkerQueue(task.System{})
	h.requestRecoveryMarkers(markers)
	large := &largeTransaction{Transaction: new(Transaction)}
	large.AddFamily("body")
	m := &AppliedMarker{ID: markers.takeNext().id, history: h, backlog: backlog{large}}
	if m.StartGeneration("body") || !m.StartGeneration("title") {
		t.Fatal("StartGeneration started body or refused title, expected only the family with a backlog to wait")
	}
	if m.backlog = nil; !m.StartGeneration("body") {
		t.Fatal("StartGeneration = false after the backlog has ended, expected true")
	}
}

// The family is readable again, so only its epoch shows that the query preceded a gap.
func TestFillFailsAfterAGapAndARecovery(t *testing.T) {
	a, _ := newTestApplier(t)
	queried, r := a.history.GetFamilies()["body"], &filler{history: a.history}
	f := &fill{key: []byte("body:1"), query: keyRead{family: queried, state: origin.Write{Value: []byte("replaced")}}}
	_, err := r.completeFill(f)
	requireNoError(t, err)
	a.history.families.Store(&Families{"body": {FamilyDescription: queried.FamilyDescription, Epoch: queried.Epoch + 1}})
	if row, err := r.completeFill(f); !errors.Is(err, errGenerationEnded) {
		t.Fatalf("completeFill = %+v, %v, expected errGenerationEnded", row, err)
	}
}
