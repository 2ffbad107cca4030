package postgres

import (
	"slices"

	"example.com/lodestar/internal/origin/postgres/mapping"
)

// recordUpgrade sets a.isUpgrade, before the session's server is judged. A release without a lineage may have left any slot.
func (a *applier) recordUpgrade() error {
	return a.lineage.applyChange(func(l *lineage) {
		if a.isUpgrade = l.followed == (serverIdentity{}) && a.savedCursor.anchor != (position{}); a.isUpgrade {
			l.recordUnknownForks(a.server.SystemID, a.server.Timeline)
		}
	})
}

// discardAfterUpgrade ends the generations in which a release without a lineage can have stored a wrong value, here or in a cache node's files.
func (a *applier) discardAfterUpgrade() error {
	var gaps []gap
	for _, t := range a.trackers {
		switch {
		case t.phase != phaseReadable:
		case slices.ContainsFunc(t.family.ListTypes(), func(used *mapping.Type) bool { return len(used.Labels) > 0 }):
			gaps = append(gaps, gap{t, scopePublication, "an earlier release may have stored an enum label under its former name"})
		case slices.ContainsFunc(t.family.Fields, func(field mapping.Field) bool { return field.HasAddedDefault }):
			gaps = append(gaps, gap{t, scopeTable, "an earlier release may have stored an added column's default as NULL"})
		case t.generation.baseIndex > 0:
			gaps = append(gaps, gap{t, scopeTable, "an earlier release may have kept entries from before the family's last gap"})
		}
	}
	return a.handleGaps(gaps)
}
