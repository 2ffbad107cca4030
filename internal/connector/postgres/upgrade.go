package postgres

import "slices"

// recordUpgrade reports whether the origin has a position, but no server that it has followed. It is called before
// the session's server is judged. A release without a lineage may have left any history.
func (s *session) recordUpgrade() (isUpgrade bool, _ error) {
	anchor := s.core.History.GetCursor().Anchor
	err := s.lineage.applyChange(func(l *lineage) {
		if isUpgrade = l.followed == (serverIdentity{}) && !anchor.IsZero(); isUpgrade {
			l.excludeEarlierPromotions(anchor.Stamp)
		}
	})
	return isUpgrade, err
}

// discardAfterUpgrade ends every generation of a release without a lineage. Such a release can have stored a wrong value,
// here or in a cache node's files, and its cause may have left no trace in the database.
func (w *catalogWatcher) discardAfterUpgrade() error {
	var gaps []gap
	for _, t := range w.families.trackers {
		// The earlier release's recovery did not wait for every writer, so one that is still open could affect the next stream too.
		if t.phase == phaseReadable && w.history.GetFamilies()[t.name].HasFollowedGap() && t.family.HasAlterableType() {
			gaps = append(gaps, gap{t, scopePublication, "an earlier release may have stored the former text of an altered type"})
		}
	}
	if err := w.reportGaps(gaps); err != nil || !slices.ContainsFunc(w.families.trackers, (*tableTracker).mayBeCached) {
		return err
	}
	w.logger.Warn("the origin's state is from a release that may have stored wrong values; all cached entries are discarded")
	return w.history.ReplaceGenerations()
}
