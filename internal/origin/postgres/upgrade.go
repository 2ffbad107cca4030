package postgres

import (
	"fmt"
	"slices"

	"example.com/lodestar/internal/origin/postgres/mapping"
)

const loginTriggerQuery = "SELECT min(evtname::text) FROM pg_event_trigger WHERE evtevent = 'login' AND evtenabled <> 'D'"

// recordUpgrade sets a.isUpgrade, before the session's server is judged. A release without a lineage may have left any history.
func (a *applier) recordUpgrade() error {
	return a.lineage.applyChange(func(l *lineage) {
		if a.isUpgrade = l.followed == (serverIdentity{}) && a.savedCursor.anchor != (position{}); a.isUpgrade {
			l.excludeEarlierPromotions(a.savedCursor.anchor.commitUnixMicro)
		}
	})
}

// isLastDiscardPartial reports whether any generation has outlasted the last discard.
func (s *state) isLastDiscardPartial() bool {
	return slices.ContainsFunc(s.families, func(family savedFamily) bool {
		return family.isReadable && family.generation.baseIndex < s.discardIndex
	})
}

// discardAfterUpgrade ends the generations in which a release without a lineage can have stored a wrong value, here or in a cache node's files.
func (a *applier) discardAfterUpgrade(s *session) error {
	loginTrigger, err := queryText(s.ctx, a.catalog.conn, loginTriggerQuery)
	if err != nil {
		return fmt.Errorf("look for a login trigger: %w", err)
	}
	var gaps []gap
	var replaced []string
	for _, t := range a.trackers {
		if t.phase != phaseReadable {
			continue
		}
		if t.generation.baseIndex > 0 && t.family.HasAlterableType() {
			// The earlier release's recovery did not wait for every writer, so one that is still open could affect the next stream too.
			gaps = append(gaps, gap{t, scopePublication, "an earlier release may have stored the former text of an altered type"})
		} else if cause := a.findUpgradeDiscardCause(t, loginTrigger); cause != "" {
			a.logger.Warn("an earlier release may have stored wrong values; the family's cached entries are discarded", "family", t.name, "cause", cause)
			replaced = append(replaced, t.name)
		}
	}
	if err := a.handleGaps(gaps); err != nil || len(replaced) == 0 {
		return err
	}
	return a.replaceGenerations(replaced)
}

// findUpgradeDiscardCause returns the precondition of an earlier release's fault that the generation of t meets, or "".
func (a *applier) findUpgradeDiscardCause(t *tracker, loginTrigger string) string {
	switch followsGap := t.generation.baseIndex > 0; {
	case followsGap && a.startedAfterPartialDiscard:
		return "a cache node's files may hold entries from before the family's last gap"
	case followsGap && a.config.StandbyURL != "":
		return "an export from standby_url may have held rows from before a restore"
	case slices.ContainsFunc(t.family.Fields, func(field mapping.Field) bool { return field.HasAddedDefault }):
		// The present server_version is no evidence, because a minor upgrade is no gap.
		return "PostgreSQL may have sent an added column's default as NULL"
	case loginTrigger != "":
		return fmt.Sprintf("the login trigger %q may have changed the text of values", loginTrigger)
	default:
		return ""
	}
}

// replaceGenerations discards the entries of families, and starts their next generations at the saved cursor. It precedes a stream.
// Unlike a gap, it drops no change, so it needs no recovery and refuses no request.
func (a *applier) replaceGenerations(families []string) error {
	a.state.discardIndex = a.GetDiscardIndex(families)
	for _, name := range families {
		t := a.findTracker(name)
		a.lastEpoch++
		t.epoch, t.horizon = a.lastEpoch, pruneHorizon{}
		t.generation = generation{baseIndex: a.state.discardIndex, startLSN: a.savedCursor.anchor.commitLSN}
	}
	a.publishViews()
	a.metrics.gaps.Inc()
	return a.publishCommit(a.Discard(families, a.encodeState()))
}
