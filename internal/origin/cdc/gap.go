package cdc

import (
	"cmp"
	"slices"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/origin"
)

// Gap is an event that may have changed a family's keys without a change in the stream (I7).
type Gap struct {
	Family, Cause string
}

// ReportGaps ends the generations of gaps, and of the families that DescribeFamilies no longer lists. It publishes the families,
// and saves the state together with the discard of their entries. Each is refused until AppliedMarker.StartGeneration.
func (h *History) ReportGaps(gaps []Gap) error {
	descriptions := h.describeFamilies()
	isRemoved := func(t *familyTracker) bool {
		return !slices.ContainsFunc(descriptions, func(description FamilyDescription) bool { return description.Name == t.name })
	}
	for _, t := range h.trackers {
		if isRemoved(t) {
			gaps = append(slices.Clip(gaps), Gap{t.name, "the family is no longer mapped"})
		}
	}
	var discarded []string
	for _, gap := range gaps {
		t := h.findTracker(gap.Family)
		if t.mayBeCached() && (h.hasBeenReadable || h.hasEarlierRecords()) {
			discarded = append(discarded, t.name)
		}
		if t.status == statusReadable {
			h.logger.Warn("found a gap in the database's changes; the family's cached entries are discarded", "family", t.name, "cause", gap.Cause)
		}
		h.lastEpoch++
		t.status, t.epoch, t.horizon, t.recoveryStart = statusDiscarded, h.lastEpoch, PruneHorizon{}, nil
	}
	h.trackers = slices.DeleteFunc(h.trackers, isRemoved)
	h.PublishFamilies()
	if len(discarded) == 0 {
		return h.saveState()
	}
	if !slices.ContainsFunc(h.trackers, (*familyTracker).mayBeCached) {
		discarded = nil
	}
	h.discardIndex = h.store.GetDiscardIndex(discarded)
	return h.saveDiscard(discarded)
}

func (h *History) saveDiscard(families []string) error {
	h.metrics.Gaps.Inc()
	return h.publishCommit(h.store.Discard(families, h.encodeState(h.savedCursor)))
}

// Abandon is a gap of all families that also clears the cursor. No stream may be running.
func (h *History) Abandon(cause string) error {
	h.ReplaceCursor(Cursor{})
	var gaps []Gap
	for _, description := range h.describeFamilies() {
		gaps = append(gaps, Gap{description.Name, cause})
	}
	return h.ReportGaps(gaps)
}

// ReplaceGenerations discards all entries, and starts each readable family's next generation at the saved cursor. No stream may be running.
// Unlike a gap, it drops no change, so it needs no recovery and refuses no request.
func (h *History) ReplaceGenerations() error {
	h.discardIndex = h.store.GetDiscardIndex(nil)
	for _, t := range h.trackers {
		if t.status == statusReadable {
			h.lastEpoch++
			t.epoch, t.horizon = h.lastEpoch, PruneHorizon{}
			t.generation = Generation{BaseIndex: h.discardIndex, Start: h.savedCursor.Anchor.Sequence}
		}
	}
	h.PublishFamilies()
	return h.saveDiscard(nil)
}

// HasFollowedGap reports whether a discard preceded the generation of f.
func (f *Family) HasFollowedGap() bool { return f.generation.BaseIndex > 0 }

// AppliedMarker is a marker that a stream has passed. Each transaction that has ended in its Snapshot is applied or in the backlog.
// It is valid during Stream.HandleMarker.
type AppliedMarker struct {
	ID       uint64
	Snapshot Snapshot
	Sequence Sequence
	// RestartSequence is where a stream would start that replaced this one now.
	RestartSequence Sequence

	history    *History
	backlog    backlog
	markers    *markerQueue
	hasStarted bool
}

// IsLagging reports whether a transaction in the backlog has changed the family.
func (m *AppliedMarker) IsLagging(family string) bool { return m.backlog.hasFamily(family) }

// HasBacklog reports whether any transaction is in the backlog.
func (m *AppliedMarker) HasBacklog() bool { return len(m.backlog) > 0 }

// RequestMarker returns the ID of a marker whose transaction starts after the call.
func (m *AppliedMarker) RequestMarker() uint64 { return m.markers.requestMarker().id }

// StartGeneration makes a family readable after a gap. The stream must send each change of it that is not visible in the marker's Snapshot.
// It returns false if the family is readable already, if the marker may precede the gap, or if the family lags:
// the backlog's changes may precede some that were dropped.
func (m *AppliedMarker) StartGeneration(family string) bool {
	h, t := m.history, m.history.findTracker(family)
	if t.status != statusDiscarded || t.recoveryStart == nil || m.ID < t.recoveryStart.id || m.IsLagging(family) {
		return false
	}
	t.status, t.generation = statusReadable, Generation{BaseIndex: h.discardIndex, Start: m.Sequence}
	h.hasBeenReadable, m.hasStarted = true, true
	return true
}

// requestRecoveryMarkers is called at each marker. A stream can be far behind the snapshot that showed a gap, so only a later marker is past the gap.
func (h *History) requestRecoveryMarkers(markers *markerQueue) {
	for _, t := range h.trackers {
		if t.status == statusDiscarded && t.recoveryStart == nil {
			t.recoveryStart = markers.requestMarker()
		}
	}
}

// forgetRecoveryMarkers precedes a session, whose markers have new IDs.
func (h *History) forgetRecoveryMarkers() {
	for _, t := range h.trackers {
		t.recoveryStart = nil
	}
}

// listVersionFloors returns the least version of each family's current or next generation. The lowest is given once, for all families.
func (h *History) listVersionFloors() (floors wire.VersionFloors) {
	for _, t := range h.trackers {
		current := t.generation
		if t.status != statusReadable {
			current = Generation{BaseIndex: h.discardIndex}
		}
		floors = append(floors, wire.VersionFloor{Family: t.name, Version: current.buildBaseRow(&origin.Write{IsDelete: true}).Version})
	}
	if len(floors) == 0 {
		return nil
	}
	lowest := slices.MinFunc(floors, func(first, second wire.VersionFloor) int { return cmp.Compare(first.Version, second.Version) }).Version
	floors = slices.DeleteFunc(floors, func(floor wire.VersionFloor) bool { return floor.Version == lowest })
	return append(floors, wire.VersionFloor{Version: lowest})
}
