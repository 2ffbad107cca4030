package cdc

import (
	"fmt"
	"slices"
	"testing"

	"example.com/lodestar/internal/origin"
)

// A new stream's first marker follows all retained WAL.
func TestBacklogIsBoundedBeforeTheFirstMarker(t *testing.T) {
	a := &applier{backlog: make(backlog, 10*maxBacklogTransactions)}
	if !a.isBacklogFull() {
		t.Fatalf("isBacklogFull = false with %d transactions, expected true above %d", len(a.backlog), maxBacklogTransactions)
	}
}

// visibleStream is a stream in whose snapshots every transaction has ended.
type visibleStream struct{ Stream }

func (s visibleStream) TakeSnapshot() (Snapshot, error)      { return s, nil }
func (visibleStream) HasEnded(TransactionID) bool            { return true }
func (visibleStream) CheckTransactions([]*Transaction) error { return nil }

// beginSpilledTransaction returns a transaction that has set the keys body:0 to body:2 to its id, on disk.
func beginSpilledTransaction(t *testing.T, sink *Sink, id int) *Transaction {
	transaction := sink.BeginTransaction(TransactionID(id))
	for keyIndex := range 3 {
		transaction.AddChange(origin.Write{Key: fmt.Append(nil, "body:", keyIndex), Value: fmt.Append(nil, id)}, 0)
	}
	requireNoError(t, transaction.spillAll())
	return transaction
}

// An earlier release can have saved a backlog of any length. To stop the stream within it would be a deadlock.
func TestFullBacklogStopsTheStreamOnlyAfterTheSavedOne(t *testing.T) {
	const savedCount = 2 * maxBacklogTransactions
	a, sink := newTestApplier(t)
	saved := &a.history.savedCursor
	for sequence := range Sequence(savedCount) {
		saved.Unapplied = append(saved.Unapplied, UnappliedTransaction{Position{Sequence: sequence + 1}, 1})
	}
	saved.Anchor.Sequence = savedCount + 1
	a.stream = visibleStream{}
	a.resumeCursor()
	receiveTransaction := func(sequence int) {
		transaction := beginSpilledTransaction(t, sink, sequence)
		transaction.position.Sequence = Sequence(sequence)
		requireNoError(t, a.handleTransaction(transaction))
	}
	for index := range savedCount {
		if a.isBacklogFull() {
			t.Fatalf("isBacklogFull = true after %d of %d saved transactions, expected false", index, savedCount)
		}
		receiveTransaction(index + 1)
	}
	if receiveTransaction(savedCount + 2); !a.isBacklogFull() {
		t.Fatalf("isBacklogFull = false with %d transactions after the anchor, expected true", len(a.backlog))
	}
}

func TestSpilledTransactionsShareOneStore(t *testing.T) {
	a, sink := newTestApplier(t)
	expectStoreCount := func(expected int) {
		t.Helper()
		if names, err := sink.scratch.fs.List(sink.scratch.path); err != nil || len(names) != expected {
			t.Fatalf("the scratch directory has %q (%v), expected %d stores", names, err, expected)
		}
	}
	var kept []*Transaction
	for id := 1; id <= 10; id++ {
		kept = append(kept, beginSpilledTransaction(t, sink, 2*id))
		removed := beginSpilledTransaction(t, sink, 2*id+1)
		spilled := removed.spilled
		removed.release()
		expectStoreCount(1)
		requireNoError(t, spilled.scanChangesAfter(nil, nil, func(change *taggedChange) error {
			return fmt.Errorf("a released transaction has a change of %s, expected none", change.key)
		}))
	}
	for _, transaction := range kept {
		large, err := newLargeTransaction(a.history, transaction, nil, 0)
		requireNoError(t, err)
		var states []string
		for isComplete := false; !isComplete && len(states) < 10; requireNoError(t, err) {
			isComplete, err = large.takeChanges(func(change origin.Write) error {
				states = append(states, fmt.Sprintf("%s=%s", change.Key, change.Value))
				return errScanStopped
			})
		}
		expected := fmt.Sprintf("[body:0=%d body:1=%[1]d body:2=%[1]d]", transaction.ID)
		if slices.Sort(states); fmt.Sprint(states) != expected {
			t.Errorf("transaction %d has the changes %v, expected %s", transaction.ID, states, expected)
		}
		large.release()
	}
	expectStoreCount(0)
}
