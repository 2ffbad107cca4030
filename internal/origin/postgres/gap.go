package postgres

import (
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pglogrepl"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/origin/postgres/mapping"
)

// writersQuery lists, oldest first, the open transactions that may have changed a table in $1 or, if that is empty, any table of the database.
const writersQuery = `
WITH locks AS MATERIALIZED (SELECT * FROM pg_locks WHERE granted)
SELECT string_agg(transactionid::text, ',' ORDER BY age(transactionid) DESC) FROM locks WHERE mode = 'ExclusiveLock' AND virtualtransaction IN (
	SELECT virtualtransaction FROM locks WHERE database = (SELECT oid FROM pg_database WHERE datname = current_database())
	AND mode NOT IN ('AccessShareLock', 'RowShareLock', 'SIReadLock') AND (cardinality($1::oid[]) = 0 OR relation = ANY ($1::oid[])))`

// transientStreamCodes are the SQLSTATEs after which the same stream may succeed.
var transientStreamCodes = []string{"08", "28", "53", "57", codeObjectInUse, codeLockNotAvailable, codeInsufficientPrivilege}

// gap is an event that may have changed a family's keys without a decoded change (I7).
type gap struct {
	family *tracker
	scope  gapScope
	cause  string
}

func (a *applier) findTracker(name string) *tracker {
	index := slices.IndexFunc(a.trackers, func(t *tracker) bool { return t.name == name })
	if index < 0 {
		return nil
	}
	return a.trackers[index]
}

// checkCatalogs compares each family with a.latest.
func (a *applier) checkCatalogs() error {
	var gaps []gap
	hasChanged := false
	families := a.latest.mappings.families
	for index := range families {
		settings := &families[index]
		t := a.findTracker(settings.GetFamily())
		if t == nil {
			t = &tracker{name: settings.GetFamily()}
			a.trackers = append(a.trackers, t)
		}
		previous := t.family
		if found := t.checkTable(settings, a.latest.tables[settings.Table], a.config.GetSlot()); found != nil {
			gaps = append(gaps, *found)
		} else if t.family != previous && t.deferredProblem != nil {
			a.logger.Warn("a write to a new partition will discard and refuse a family, unless its table is repaired first", "family", t.name, "error", t.deferredProblem)
		}
		hasChanged = hasChanged || t.family != previous
	}
	a.trackers = slices.DeleteFunc(a.trackers, func(t *tracker) bool {
		isRemoved := !slices.ContainsFunc(families, func(settings config.PostgresTable) bool { return settings.GetFamily() == t.name })
		if isRemoved {
			gaps = append(gaps, gap{t, scopePublication, "the family is no longer mapped"})
		}
		return isRemoved
	})
	if !hasChanged && len(gaps) == 0 {
		return nil
	}
	return a.handleGaps(gaps)
}

// handleGaps restarts the families of gaps, and saves the state together with the discard of their entries.
func (a *applier) handleGaps(gaps []gap) error {
	var discarded []string
	for _, current := range gaps {
		t := current.family
		if t.mayBeCached() && (a.state.hasBeenReadable || a.GetCommitted() > 0) {
			discarded = append(discarded, t.name)
		}
		if t.phase == phaseReadable {
			a.logger.Warn("found a gap in PostgreSQL's changes; the family's cached entries are discarded", "family", t.name, "cause", current.cause)
		}
		a.lastEpoch++
		if t.restart(current.scope, a.lastEpoch); t.problem != nil {
			a.logger.Error("reads and writes of a family are refused until its table is repaired", "family", t.name, "error", t.problem)
		}
	}
	a.publishViews()
	if len(discarded) == 0 {
		return a.saveGroup()
	}
	a.metrics.gaps.Inc()
	if !slices.ContainsFunc(a.trackers, (*tracker).mayBeCached) {
		discarded = nil
	}
	a.state.discardIndex = a.GetDiscardIndex(discarded)
	return a.publishCommit(a.Discard(discarded, a.encodeState()))
}

// abandonHistory is a gap of all families, after which decoding starts at the end of the WAL.
func (a *applier) abandonHistory(cause string) error {
	if err := a.lineage.runTransaction(func(l *lineage) error {
		if !a.state.hasBeenReadable && !l.hasEarlierHistory() {
			l.acceptServer(&a.server) // A new fleet has served nothing.
		}
		return l.recordDiscontinuity(&a.server, cause, a.config.GetSlot())
	}); err != nil {
		return err
	}
	a.state.cursor, a.savedCursor = cursor{}, cursor{}
	a.unprintable = nil
	gaps := make([]gap, len(a.trackers))
	for index, t := range a.trackers {
		gaps[index] = gap{t, scopePublication, cause}
	}
	return a.handleGaps(gaps)
}

func isLastingStreamError(err error) bool {
	return getStatementError(err) != nil && !hasCode(err, transientStreamCodes...)
}

// handleStreamError abandons the history unless retrying the stream may succeed.
func (a *applier) handleStreamError(err error) error {
	if !errors.Is(err, errDiscontinuous) && !isLastingStreamError(err) {
		return nil
	}
	a.isSlotUnusable = hasCode(err, codeSlotInvalidated, codeWALRemoved)
	return a.abandonHistory(err.Error())
}

// advanceRecoveries is called at the marker m, once every transaction that has ended in its snapshot is applied or in the backlog.
// It reports whether a family's view has changed.
func (a *applier) advanceRecoveries(s *session, m *marker, markerLSN pglogrepl.LSN) (hasChanged bool, _ error) {
	for _, t := range a.trackers {
		if t.phase == phaseRestarted {
			if err := a.listWriters(s, t); err != nil {
				return hasChanged, fmt.Errorf("list the open write transactions: %w", err)
			}
			a.publishViews()
		}
		areLabelsSettled, err := a.advanceNewLabels(s, t, m)
		if hasChanged = hasChanged || areLabelsSettled; err != nil {
			return hasChanged, fmt.Errorf("list the open write transactions: %w", err)
		}
	}
	for _, t := range a.trackers {
		// The backlog's changes may precede some that were dropped. After a gap of scopePublication,
		// a new stream may find changes of the family in a transaction that now has none.
		if a.isLagging(t.name) || len(a.backlog) > 0 && t.scope == scopePublication {
			continue
		}
		previous := t.phase
		if t.advanceRecovery(m, markerLSN, a.streamLSN) {
			t.phase, t.generation = phaseReadable, generation{baseIndex: a.state.discardIndex, startLSN: markerLSN}
			a.state.hasBeenReadable = true
			a.logger.Info("following a table", "family", t.name, "table", t.family.TableName, "lsn", markerLSN)
		}
		hasChanged = hasChanged || t.phase != previous
	}
	return hasChanged, nil
}

// listWriters runs after the decoder has got the family's definition. Any change that was
// decoded without it is thus from a transaction that has ended, or that is listed.
func (a *applier) listWriters(s *session, t *tracker) error {
	tableIDs := "{}"
	if t.scope == scopeTable {
		tableIDs = mapping.FormatNumbers(t.table.ListMemberIDs())
	}
	writers, err := a.queryWriters(s, tableIDs)
	if err != nil {
		return err
	}
	t.phase, t.writers, t.firstMarkerID = phaseAwaitingWriters, writers, s.markers.requestMarker().id
	return nil
}

func (a *applier) queryWriters(s *session, tableIDs string) ([]transactionID, error) {
	list, err := queryText(s.ctx, a.catalog.conn, writersQuery, tableIDs)
	if err != nil {
		return nil, err
	}
	return parseIDs(list)
}

func (a *applier) publishViews() {
	views := make(familyViews, len(a.trackers))
	for _, t := range a.trackers {
		views[t.name] = t.buildView()
	}
	a.views.Store(&views)
}
