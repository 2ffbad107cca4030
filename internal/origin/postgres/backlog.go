package postgres

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin"
)

const (
	// maxBacklogTransactions is the size of the backlog above which the stream waits for it.
	maxBacklogTransactions = 16
	// maxExpediteDuration bounds one marker's lookups in the backlog, for which every head and the backlog itself wait.
	maxExpediteDuration = 10 * time.Millisecond
	// defaultBacklogWindowBytes bounds the backlog's unsequenced records, which each head waits for.
	defaultBacklogWindowBytes = 2 << 20
)

var errLagging = errors.New("a large transaction is being applied, and cached keys are refused until it is; commit bulk changes in batches")

// The backlog holds the visible transactions that are too large to apply between two markers.
// Later transactions overtake them, and so do markers, which then list their families as lagging.
//
// A change from the backlog is dropped if its key has a record from its transaction's firstIndex on.
// That record is the change itself or a later one, because the backlog is applied last in, first out.

// addToBacklog is called instead of applying t, after every earlier transaction.
func (a *applier) addToBacklog(s *session, t *transaction, aborted abortedSet) error {
	if err := a.commitChanges(s); err != nil {
		return err
	}
	large, err := newLargeTransaction(a.backend, t, aborted, a.savedCursor.getFirstIndex(t.position))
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
	if err = a.addUnlessOvertaken(large, change, a.backlog); len(a.group.changes) > 0 {
		a.group.addWrite(t.write, t.write.existed.Load())
	}
	return err
}

func (a *applier) isLagging(family string) bool {
	return slices.ContainsFunc(a.backlog, func(t *largeTransaction) bool { return t.hasFamily(family) })
}

func (a *applier) listLaggingFamilies() (names []string) {
	for _, t := range a.trackers {
		if a.isLagging(t.name) {
			names = append(names, t.name)
		}
	}
	return names
}

// describeLag returns nil unless a family has lagged for long enough to be refused.
func (a *applier) describeLag() error {
	if !slices.ContainsFunc(a.backlog, (*largeTransaction).isOverdue) {
		return nil
	}
	var families []string
	for _, t := range a.trackers {
		if t.family != nil && a.isLagging(t.name) {
			families = append(families, fmt.Sprintf("family %q of %s", t.name, t.family.TableName))
		}
	}
	return fmt.Errorf("%s: %w", strings.Join(families, ", "), errLagging)
}

func (a *applier) isBacklogFull() bool { return a.hasMarker && len(a.backlog) > maxBacklogTransactions }

func (a *applier) hasLogRoomForBacklog() (hasRoom bool) {
	a.env.Do(func() { hasRoom = a.host.GetUnsequencedBytes() < a.backlogWindowBytes })
	return hasRoom
}

// advanceBacklog commits one group of the last transaction's changes.
func (a *applier) advanceBacklog(s *session) error {
	last := len(a.backlog) - 1
	t := a.backlog[last]
	for range maxGroupChanges {
		change, err := t.takeChange()
		if err != nil {
			return err
		}
		if change.Key == nil {
			t.release()
			a.backlog = slices.Delete(a.backlog, last, last+1)
			s.markers.requestMarker()
			return a.saveGroup()
		}
		if err := a.addUnlessOvertaken(t, change, a.backlog[:last]); err != nil {
			return err
		}
		if a.group.isFull() {
			break
		}
	}
	return a.commitChanges(s)
}

// expediteMarkerKeys calls expediteKeys for as many keys of m as fit in maxExpediteDuration, and defers the others.
func (a *applier) expediteMarkerKeys(m *marker) error {
	if len(a.backlog) == 0 {
		return nil
	}
	m.deferredKeys = map[string]bool{}
	deadline := time.Now().Add(maxExpediteDuration)
	for index, key := range m.keys {
		if !a.isLagging(string(keyspace.GetFamily(key))) {
			continue
		}
		if time.Now().After(deadline) {
			m.deferredKeys[string(key)] = true
		} else if err := a.expediteKeys(m.keys[index : index+1]); err != nil {
			return err
		}
	}
	return nil
}

// expediteKeys applies the backlog's changes of keys ahead of its others.
func (a *applier) expediteKeys(keys [][]byte) error {
	for _, t := range slices.Backward(a.backlog) {
		for _, key := range keys {
			change, err := t.findChange(key)
			if err == nil && change.Key != nil {
				t.markOvertaken(key) // advanceBacklog may have applied it.
				err = a.addUnlessOvertaken(t, change, a.backlog)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// addUnlessOvertaken adds a change of t to the group. It overtakes any of its key that those in overtaken still hold.
func (a *applier) addUnlessOvertaken(t *largeTransaction, change origin.Write, overtaken []*largeTransaction) error {
	if a.getViews().getFollowed(keyspace.GetFamily(change.Key)) == nil {
		return nil
	}
	if t.mayBeOvertaken(change.Key) {
		row, err := a.ReadRow(change.Key)
		if err != nil || row.Index >= t.firstIndex || a.group.findChange(change.Key) != nil {
			return err
		}
	}
	a.addChange(t.transaction, change, overtaken)
	return nil
}
