package postgres

import "slices"

// recordUpgrade sets a.isUpgrade, before the session's server is judged. A release without a lineage may have left any history.
func (a *applier) recordUpgrade() error {
	return a.lineage.applyChange(func(l *lineage) {
		if a.isUpgrade = l.followed == (serverIdentity{}) && a.savedCursor.anchor != (position{}); a.isUpgrade {
			l.excludeEarlierPromotions(a.savedCursor.anchor.commitUnixMicro)
		}
	})
}

// discardAfterUpgrade ends every generation of a release without a lineage. Such a release can have stored a wrong value,
// here or in a cache node's files, and its cause may have left no trace in the database.
func (a *applier) discardAfterUpgrade() error {
	var gaps []gap
	for _, t := range a.trackers {
		// The earlier release's recovery did not wait for every writer, so one that is still open could affect the next stream too.
		if t.phase == phaseReadable && t.generation.baseIndex > 0 && t.family.HasAlterableType() {
			gaps = append(gaps, gap{t, scopePublication, "an earlier release may have stored the former text of an altered type"})
		}
	}
	if err := a.handleGaps(gaps); err != nil || !slices.ContainsFunc(a.trackers, (*tracker).mayBeCached) {
		return err
	}
	a.logger.Warn("the origin's state is from a release that may have stored wrong values; all cached entries are discarded")
	return a.replaceGenerations()
}

// replaceGenerations discards all entries, and starts each readable family's next generation at the saved cursor. It precedes a stream.
// Unlike a gap, it drops no change, so it needs no recovery and refuses no request.
func (a *applier) replaceGenerations() error {
	a.state.discardIndex = a.GetDiscardIndex(nil)
	for _, t := range a.trackers {
		if t.phase == phaseReadable {
			a.lastEpoch++
			t.epoch, t.horizon = a.lastEpoch, pruneHorizon{}
			t.generation = generation{baseIndex: a.state.discardIndex, startLSN: a.savedCursor.anchor.commitLSN}
		}
	}
	a.publishViews()
	a.metrics.gaps.Inc()
	return a.publishCommit(a.Discard(nil, a.encodeState()))
}
