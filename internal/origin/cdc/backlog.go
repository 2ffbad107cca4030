package cdc

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin"
)

const (
	// maxBacklogTransactions is the size of the backlog above which the stream waits for it.
	maxBacklogTransactions = 16
	// maxPrioritizeDuration bounds one marker's lookups in the backlog, for which every head and the backlog itself wait.
	maxPrioritizeDuration = 10 * time.Millisecond
)

var errLagging = errors.New("a large transaction is being applied, and cached keys are refused until it is; commit bulk changes in batches")

// backlog holds the visible transactions that are too large to apply between two markers.
// Later transactions overtake them, and so do markers, which then list their families as lagging.
//
// A change from the backlog is dropped if its key has a record from its transaction's firstIndex on.
// That record is the change itself or a later one, because the backlog is applied last in, first out.
type backlog []*largeTransaction

func (b backlog) hasFamily(name string) bool {
	return slices.ContainsFunc(b, func(t *largeTransaction) bool { return t.hasFamily(name) })
}

func (b backlog) listLaggingFamilies(families Families) []string {
	if len(b) == 0 {
		return nil
	}
	return slices.DeleteFunc(families.listNames(), func(name string) bool { return !b.hasFamily(name) })
}

// describeLag returns nil unless a family has lagged for long enough to be refused.
func (b backlog) describeLag(families Families, now time.Time) error {
	if !slices.ContainsFunc(b, func(t *largeTransaction) bool { return now.Sub(t.addedAt) >= clock.FreshnessBound }) {
		return nil
	}
	var descriptions []string
	for _, name := range b.listLaggingFamilies(families) {
		if mapping := families[name].Mapping; mapping != nil {
			descriptions = append(descriptions, fmt.Sprintf("family %q of %s", name, mapping.GetTableName()))
		}
	}
	return fmt.Errorf("%s: %w", strings.Join(descriptions, ", "), errLagging)
}

// addToBacklog is called instead of applying t, after every earlier transaction.
func (a *applier) addToBacklog(t *Transaction, aborted abortedSet) error {
	if err := a.commitChanges(); err != nil {
		return err
	}
	large, err := newLargeTransaction(a.history, t, aborted, len(a.backlog))
	if err != nil {
		return err
	}
	t.stage = stageInBacklog
	a.backlog = append(a.backlog, large)
	if t.write == nil {
		return nil
	}
	// A write's cascades or triggers have made it large.
	change, err := large.findChange(t.write.Key)
	if err != nil || change.Key == nil {
		return err
	}
	if err = a.addUnlessSuperseded(large, change, a.backlog); len(a.batch.changes) > 0 {
		a.batch.addWrite(t.write, t.write.getPriorState().Existed)
	}
	return err
}

func (a *applier) isBacklogFull() bool {
	return !a.isResuming && len(a.backlog) > maxBacklogTransactions || a.isDroppingSuperseded
}

// advanceBacklog commits one batch of the last transaction's changes.
func (a *applier) advanceBacklog() error {
	last := len(a.backlog) - 1
	t, remainingCount := a.backlog[last], a.limits.Load().BacklogStepChanges
	isComplete, err := t.takeChanges(func(change origin.Write) error {
		err := a.addUnlessSuperseded(t, change, a.backlog[:last])
		if remainingCount--; err == nil && (remainingCount <= 0 || a.batch.isFull()) {
			return errScanStopped
		}
		return err
	})
	if err != nil {
		return err
	}
	// No family is fresh before the first marker. Until then it is fastest to make room for many transactions, where their keys are the same.
	a.isDroppingSuperseded = a.session.lastMarker.Load() == nil && (last >= maxBacklogTransactions || a.isDroppingSuperseded && len(a.batch.changes) == 0)
	if !isComplete {
		return a.commitChanges()
	}
	t.release()
	a.backlog, a.isDroppingSuperseded = slices.Delete(a.backlog, last, last+1), a.isDroppingSuperseded && last > 0
	a.session.markers.requestMarker()
	return a.saveBatch()
}

// prioritizeMarkerKeys calls prioritizeKeys for as many keys of m as fit in maxPrioritizeDuration, and defers the others.
func (a *applier) prioritizeMarkerKeys(m *marker) error {
	if len(a.backlog) == 0 {
		return nil
	}
	m.deferredKeys = map[string]bool{}
	deadline := a.scheduler.Now().Add(maxPrioritizeDuration)
	for index, key := range m.keys {
		if key == nil || !a.backlog.hasFamily(string(keyspace.GetFamily(key))) {
			continue
		}
		if a.scheduler.Now().After(deadline) {
			m.deferredKeys[string(key)] = true
		} else if err := a.prioritizeKeys(m.keys[index : index+1]); err != nil {
			return err
		}
	}
	return nil
}

// prioritizeKeys applies the backlog's changes of keys ahead of its others.
func (a *applier) prioritizeKeys(keys [][]byte) error {
	for _, t := range slices.Backward(a.backlog) {
		for _, key := range keys {
			change, err := t.findChange(key)
			if err == nil && change.Key != nil {
				t.markSuperseded(key) // advanceBacklog may have applied it.
				err = a.addUnlessSuperseded(t, change, a.backlog)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// addUnlessSuperseded adds a change of t to the batch. It supersedes any of its key that those in overtaken still hold.
func (a *applier) addUnlessSuperseded(t *largeTransaction, change origin.Write, overtaken backlog) error {
	family := a.history.GetFamilies().getFollowed(keyspace.GetFamily(change.Key))
	if family == nil {
		return nil
	}
	if t.mayBeSuperseded(change.Key) {
		row, err := a.history.store.ReadRow(change.Key)
		if err != nil || row.Index >= t.firstIndex || a.batch.findChange(change.Key) != nil {
			return err
		}
	}
	a.addChange(t.Transaction, family, change, overtaken)
	return nil
}
