package postgres

import (
	"example.com/lodestar/internal/connector/postgres/mapping"
	"example.com/lodestar/internal/origin/cdc"
)

// newLabels describes the enum labels that a family has gained without a gap. It lasts
// until each transaction that may have written one of them under an earlier name is applied.
type newLabels struct {
	firstID uint32
	// firstMarkerID is 0 until writers is listed, and then the first marker that started afterwards.
	firstMarkerID uint64
	writers       []transactionID
}

// getFirstID returns 0 if l is nil.
func (l *newLabels) getFirstID() uint32 {
	if l == nil {
		return 0
	}
	return l.firstID
}

// advanceNewLabels is called at the marker m, as advanceFamilies is. It reports whether the labels of t are no longer new.
func (w *catalogWatcher) advanceNewLabels(t *tableTracker, m *cdc.AppliedMarker) (hasChanged bool, err error) {
	switch labels := t.newLabels; {
	case labels == nil:
	case labels.firstMarkerID == 0:
		if labels.writers, err = w.queryWriters(mapping.FormatNumbers(t.table.ListMemberIDs())); err == nil {
			labels.firstMarkerID = m.RequestMarker()
		}
	case m.ID >= labels.firstMarkerID:
		if labels.writers = dropEnded(labels.writers, m); len(labels.writers) == 0 {
			t.newLabels, hasChanged = nil, true
		}
	}
	return hasChanged, err
}
