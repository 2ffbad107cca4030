package cdc

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/rowstore"
	"example.com/lodestar/internal/task"
)

// steppingScheduler has a clock that each reading advances by a millisecond.
type steppingScheduler struct {
	task.System
	now time.Time
}

func (s *steppingScheduler) Now() time.Time {
	s.now = s.now.Add(time.Millisecond)
	return s.now
}

// newTestApplier returns an applier with an empty store, no server, and the readable family "body".
func newTestApplier(t *testing.T) (*applier, *Sink) {
	disk, logger, scheduler := vfs.NewMem(), slog.New(slog.DiscardHandler), new(steppingScheduler)
	requireNoError(t, rowstore.Create(disk, "/origin", rowstore.Description{}, 0))
	_, err := rowstore.BindLog(disk, "/origin", 1)
	requireNoError(t, err)
	store, err := rowstore.Open(disk, "/origin", "", rowstore.Options{Logger: logger})
	requireNoError(t, err)
	a := &applier{scheduler: scheduler, history: &History{scheduler: scheduler, store: store}}
	a.history.families.Store(&Families{"body": {FamilyDescription: FamilyDescription{Name: "body"}}})
	sink := &Sink{scheduler: scheduler, limits: new(limitHolder), scratch: &scratchDirectory{fs: disk, path: "/scratch", logger: logger}}
	sink.limits.Store(&DefaultLimits)
	t.Cleanup(func() {
		a.dropUnsaved()
		requireNoError(t, store.Close())
	})
	return a, sink
}

func requireNoError(t *testing.T, err error) {
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
}

func TestAnchorInTheBacklogIsRepeated(t *testing.T) {
	anchor := Position{Sequence: 7}
	a := &applier{history: new(History), anchor: anchor, backlog: backlog{{Transaction: &Transaction{position: anchor}, firstIndex: 3}}}
	if cursor := a.buildCursor(); cursor.includes(anchor) || cursor.getFirstIndex(anchor) != 3 {
		t.Fatalf("cursor is %+v, expected its anchor to be unapplied from index 3", cursor)
	}
}

// A stream may send a commit without a change. After a reconnect it would not, so that cannot be the position.
func TestTransactionWithoutChangesIsNotThePosition(t *testing.T) {
	a, _ := newTestApplier(t)
	a.anchor = Position{1, 1}
	if err := a.applyTransaction(&Transaction{position: Position{2, 2}}); err != nil || a.anchor != (Position{1, 1}) {
		t.Fatalf("applied position is %v (%v), expected it to be unchanged", a.anchor, err)
	}
}

func TestMarkerDefersKeysThatWouldDelayIt(t *testing.T) {
	a, sink := newTestApplier(t)
	large, m := sink.BeginTransaction(1), newMarker(1)
	for id := range 100 {
		m.keys = append(m.keys, fmt.Append(nil, "body:", id))
		large.AddChange(origin.Write{Key: m.keys[id], Value: []byte("new")}, 0)
	}
	requireNoError(t, a.addToBacklog(large, nil))
	requireNoError(t, a.prioritizeMarkerKeys(m))
	if m.deferredKeys["body:0"] || !m.deferredKeys["body:99"] {
		t.Fatalf("the marker deferred %d keys, expected the last and not the first", len(m.deferredKeys))
	}
	for _, key := range m.keys {
		if isApplied := a.batch.findChange(key) != nil; isApplied == m.deferredKeys[string(key)] {
			t.Errorf("%s has isApplied = %t, expected it to be either applied or deferred", key, isApplied)
		}
	}
}
