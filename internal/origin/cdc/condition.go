package cdc

import (
	"cmp"
	"slices"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/origin"
)

// CheckCondition is for SendWrites. It reports whether to apply a write that has a Condition, and otherwise decides its outcome.
//
// state is the key's visible state, from after every earlier write. Unless CanFailOn has returned true, the write's transaction must
// keep any other from changing it. isIncluded reports whether a snapshot is known to show that state. If the condition needs the
// state's version and the last marker does not show it, the call waits for the next one.
func (w *Write) CheckCondition(state *origin.Write, isIncluded func(Snapshot) bool) bool {
	var row origin.Row
	if w.Condition.NeedsVersion(state.GetKind(), state.Value) {
		var err error
		if m := w.session.lastMarker.Load(); m == nil || !isIncluded(m.seen) || slices.Contains(m.progress.LaggingFamilies, w.Family.Name) {
			_, err = w.session.awaitProgress(w.Key)
		}
		if err == nil {
			row, err = w.readLatestRow(state)
		}
		if err != nil {
			w.Reject(wire.WriteRefused, err)
			return false
		}
	}
	w.isUnmet = !w.Condition.IsMet(state.GetKind(), state.Value, row.Version)
	return !w.isUnmet
}

// CanFailOn reports whether the write's Condition is unmet by state at any version.
func (w *Write) CanFailOn(state *origin.Write) bool {
	return !w.Condition.NeedsVersion(state.GetKind(), state.Value) && !w.Condition.IsMet(state.GetKind(), state.Value, 0)
}

// IsUnmet reports whether CheckCondition has found the condition false.
func (w *Write) IsUnmet() bool { return w.isUnmet }

// readLatestRow returns the last record of the key, or base at the version of a key without one.
func (w *Write) readLatestRow(base *origin.Write) (origin.Row, error) {
	row, err := w.history.readChangedRow(w.Family, w.Key)
	if !w.history.GetFamilies().continues(w.Family) {
		return origin.Row{}, errGenerationEnded
	}
	if row.Kind == 0 {
		row = w.Family.generation.buildBaseRow(base)
	}
	return row, err
}

// buildUnmetOutcome takes the result of an awaitProgress that followed the write. The marker has made the state
// that the condition met durable, and has shown that its server was the primary. Without it, the answer is withheld.
func (w *Write) buildUnmetOutcome(progress *markerProgress, evidenceErr error) origin.Outcome {
	row, err := w.readLatestRow(&origin.Write{IsDelete: true})
	if err = cmp.Or(evidenceErr, err); err != nil {
		return origin.Outcome{Status: wire.WriteRefused, Reason: err.Error()}
	}
	return origin.Outcome{Status: wire.WriteUnmet, Version: row.Version, Index: row.Index, AwaitedIndex: progress.Index}
}

// awaitUnmetKeys extends progress to the keys of unmet conditions in lagging families.
func (s *session) awaitUnmetKeys(writes []*Write, progress markerProgress) (markerProgress, error) {
	var keys [][]byte
	for _, write := range writes {
		if write.isUnmet && slices.Contains(progress.LaggingFamilies, write.Family.Name) {
			keys = append(keys, write.Key)
		}
	}
	if len(keys) == 0 {
		return progress, nil
	}
	return s.awaitProgress(keys...)
}
