package postgres

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"

	"github.com/jackc/pglogrepl"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/connector/postgres/mapping"
	"example.com/lodestar/internal/origin/cdc"
)

// writersQuery lists, oldest first, the open transactions that may have changed a table in $1 or, if that is empty, any table of the database.
const writersQuery = `
WITH locks AS MATERIALIZED (SELECT * FROM pg_locks WHERE granted)
SELECT string_agg(transactionid::text, ',' ORDER BY age(transactionid) DESC) FROM locks WHERE mode = 'ExclusiveLock' AND virtualtransaction IN (
	SELECT virtualtransaction FROM locks WHERE database = (SELECT oid FROM pg_database WHERE datname = current_database())
	AND mode NOT IN ('AccessShareLock', 'RowShareLock', 'SIReadLock') AND (cardinality($1::oid[]) = 0 OR relation = ANY ($1::oid[])))`

// gap is an event that may have changed a family's keys without a decoded change (I7).
type gap struct {
	family *tableTracker
	scope  gapScope
	cause  string
}

// catalogWatcher compares the catalogs of one session with the families, and reports their gaps and recoveries to the core.
// The applier's task uses it.
type catalogWatcher struct {
	ctx         context.Context
	history     *cdc.History
	families    *trackerSet
	logger      *slog.Logger
	publication string
	mappings    *atomic.Pointer[mappingSet]
	catalog     *catalogReader
	// latest is what the trackers have been checked against.
	latest *observation
	// lockedTableIDs is sorted. It lists the tables for which the backend of catalog holds an advisory lock.
	lockedTableIDs []uint32
}

// beginSession checks the families against the catalogs before the session serves any request.
func (w *catalogWatcher) beginSession(isUpgrade bool) error {
	for _, t := range w.families.trackers {
		if t.phase == phaseAwaitingWriters || t.phase == phaseAwaitingStream {
			t.phase = phaseRestarted // Its marker IDs are those of another session.
		}
		if t.newLabels != nil {
			t.newLabels.firstMarkerID = 0
		}
	}
	if err := w.observeCatalogs(); err != nil || !isUpgrade {
		return err
	}
	return w.discardAfterUpgrade()
}

func (w *catalogWatcher) observeCatalogs() error {
	seen, err := w.catalog.observeTablesAndTypes(w.ctx, w.mappings.Load())
	if err != nil {
		return fmt.Errorf("read the catalogs: %w", err)
	}
	w.latest = seen
	return w.checkCatalogs()
}

// adoptObservation checks the families against seen, unless they have been checked against a later observation.
func (w *catalogWatcher) adoptObservation(seen *observation) error {
	if seen.mappings != w.latest.mappings {
		return w.observeCatalogs()
	}
	if !w.latest.snapshot.precedes(&seen.snapshot) {
		return nil
	}
	w.latest = seen
	return w.checkCatalogs()
}

// checkCatalogs compares each family with w.latest.
func (w *catalogWatcher) checkCatalogs() error {
	if err := w.lockMappedTables(w.latest); err != nil {
		return err
	}
	var gaps []gap
	hasChanged := false
	families := w.latest.mappings.families
	for index := range families {
		settings := &families[index]
		t := w.families.ensureTracker(settings.GetFamily())
		previous := t.family
		if found := t.checkTable(settings, w.latest.tables[settings.Table], w.publication); found != nil {
			gaps = append(gaps, *found)
		} else if t.family != previous && t.deferredProblem != nil {
			w.logger.Warn("a write to a new partition will discard and refuse a family, unless its table is repaired first", "family", t.name, "error", t.deferredProblem)
		}
		hasChanged = hasChanged || t.family != previous
	}
	w.families.trackers = slices.DeleteFunc(w.families.trackers, func(t *tableTracker) bool {
		isRemoved := !slices.ContainsFunc(families, func(settings config.PostgresTable) bool { return settings.GetFamily() == t.name })
		hasChanged = hasChanged || isRemoved
		return isRemoved
	})
	if !hasChanged && len(gaps) == 0 {
		return nil
	}
	return w.reportGaps(gaps)
}

// checkTransactions compares what the stream showed of the tables with w.latest.
func (w *catalogWatcher) checkTransactions(transactions []*cdc.Transaction) error {
	var gaps []gap
	families := w.history.GetFamilies()
	for _, t := range transactions {
		gaps = t.Details.(*rowObservations).appendGaps(gaps, transactionID(t.ID), w.families.trackers, &w.latest.snapshot, families)
	}
	if len(gaps) == 0 {
		return nil
	}
	return w.reportGaps(gaps)
}

func (w *catalogWatcher) reportGaps(gaps []gap) error {
	reported := make([]cdc.Gap, len(gaps))
	for index, current := range gaps {
		w.families.restartFamily(current.family, current.scope)
		reported[index] = cdc.Gap{Family: current.family.name, Cause: current.cause}
	}
	return w.history.ReportGaps(reported)
}

// advanceFamilies takes a marker of a stream that started at streamLSN, and reports whether a family's description or saved state has changed.
func (w *catalogWatcher) advanceFamilies(m *cdc.AppliedMarker, streamLSN pglogrepl.LSN) (hasChanged bool, _ error) {
	for _, t := range w.families.trackers {
		if t.phase == phaseRestarted {
			if err := w.listWriters(t, m); err != nil {
				return hasChanged, fmt.Errorf("list the open write transactions: %w", err)
			}
			w.history.PublishFamilies()
		}
		areLabelsSettled, err := w.advanceNewLabels(t, m)
		if hasChanged = hasChanged || areLabelsSettled; err != nil {
			return hasChanged, fmt.Errorf("list the open write transactions: %w", err)
		}
	}
	for _, t := range w.families.trackers {
		if m.IsLagging(t.name) {
			continue
		}
		// After a gap of scopePublication, a new stream may find changes of the family in a transaction that now has none.
		previous, isDelayed := t.phase, m.HasBacklog() && t.scope == scopePublication
		if !isDelayed && t.advanceRecovery(m, streamLSN) && m.StartGeneration(t.name) {
			t.phase = phaseReadable
			w.logger.Info("following a table", "family", t.name, "table", t.family.TableName, "lsn", pglogrepl.LSN(m.Sequence))
		}
		hasChanged = t.advanceLayout(m.Snapshot.(*observation)) || hasChanged || t.phase != previous
	}
	return hasChanged, nil
}

// listWriters runs after the decoder has got the family's definition. Any change that was
// decoded without it is thus from a transaction that has ended, or that is listed.
func (w *catalogWatcher) listWriters(t *tableTracker, m *cdc.AppliedMarker) error {
	tableIDs := "{}"
	if t.scope == scopeTable {
		tableIDs = mapping.FormatNumbers(t.table.ListMemberIDs())
	}
	writers, err := w.queryWriters(tableIDs)
	if err != nil {
		return err
	}
	t.phase, t.writers, t.firstMarkerID = phaseAwaitingWriters, writers, m.RequestMarker()
	return nil
}

func (w *catalogWatcher) queryWriters(tableIDs string) ([]transactionID, error) {
	list, err := queryText(w.ctx, w.catalog.conn, writersQuery, tableIDs)
	if err != nil {
		return nil, err
	}
	return parseIDs(list)
}
