package postgres

import (
	"context"
	"fmt"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"

	"example.com/lodestar/internal/config"
)

// failoverSlotVersion is the first major version whose logical slots can survive a failover.
const failoverSlotVersion = 17

const slotQuery = `
SELECT (SELECT coalesce(confirmed_flush_lsn - '0/0', 0) FROM pg_replication_slots WHERE slot_name = $1) AS confirmedLSN,
	pg_current_wal_flush_lsn() - '0/0' AS flushedLSN`

type slotFacts struct {
	// ConfirmedLSN is nil if there is no slot.
	ConfirmedLSN *pglogrepl.LSN
	FlushedLSN   pglogrepl.LSN
}

// findDiscontinuity returns why no stream can continue resumed, or "" if one may.
func (f *slotFacts) findDiscontinuity(resumed *cursor) string {
	switch {
	case resumed.anchor == position{}:
		return "the origin has no position in the database's history"
	case f.ConfirmedLSN == nil:
		return "the replication slot does not exist"
	case *f.ConfirmedLSN > resumed.getStartLSN():
		return "the replication slot was advanced or recreated"
	case f.FlushedLSN <= resumed.anchor.commitLSN:
		return "the database is behind the origin, as after a restore or a failover"
	default:
		return ""
	}
}

// prepareSlot returns the LSN from which to decode. It creates and drops the slot as the login, which alone needs REPLICATION.
func (s *session) prepareSlot(control *pgconn.PgConn) (pglogrepl.LSN, error) {
	a, slot := s.applier, s.config.GetSlot()
	var facts slotFacts
	if err := queryObject(s.ctx, control, &facts, slotQuery, slot); err != nil {
		return 0, err
	}
	if err := a.recordUpgrade(); err != nil {
		return 0, err
	}
	if err := a.restoreCursor(&facts); err != nil {
		return 0, err
	}
	cause := facts.findDiscontinuity(&a.savedCursor)
	if cause == "" {
		return a.savedCursor.getStartLSN(), nil
	}
	if err := a.abandonHistory(cause); err != nil {
		return 0, err
	}
	if facts.ConfirmedLSN != nil && a.isSlotUnusable {
		if _, err := queryText(s.ctx, control, "SELECT pg_drop_replication_slot($1) WHERE "+resetRoleCondition, slot); err != nil {
			return 0, fmt.Errorf("drop the unusable replication slot: %w", err)
		}
		facts.ConfirmedLSN = nil
	}
	a.isSlotUnusable = false
	if facts.ConfirmedLSN == nil {
		s.logger.Info("creating the replication slot, which waits for PostgreSQL's open transactions", "slot", slot)
		s.failure.Store(&errRecovering)
		if _, err := control.ExecParams(s.ctx, "SELECT pg_create_logical_replication_slot($1, 'pgoutput') WHERE "+resetRoleCondition, encodeArguments(slot), nil, nil, nil).Close(); err != nil {
			return 0, fmt.Errorf("create the replication slot: %w", err)
		}
	}
	return facts.FlushedLSN, nil
}

// restoreCursor resumes at the anchor from before create-log, if only a stream can tell the server from a former primary.
// create-log deleted the families' state too, so each of them still has a gap.
func (a *applier) restoreCursor(facts *slotFacts) error {
	return a.lineage.applyChange(func(l *lineage) {
		former := cursor{anchor: l.formerAnchor}
		if former.anchor == (position{}) || a.savedCursor.anchor != (position{}) && a.savedCursor.anchor != former.anchor {
			return
		}
		if a.server.serverIdentity != l.surveyed || facts.findDiscontinuity(&former) != "" {
			former = cursor{}
		}
		a.state.cursor, a.savedCursor = former, former
	})
}

// recordFollowed commits a record at each change of the timeline, so that the log exposes a copy of the directory from before it.
func (a *applier) recordFollowed() error {
	var previous serverIdentity
	if err := a.lineage.applyChange(func(l *lineage) { previous = l.followed }); err != nil {
		return err
	}
	if previous != (serverIdentity{}) && !previous.hasSameTimeline(a.server.serverIdentity) {
		if err := a.publishCommit(a.CommitNoOp()); err != nil {
			return err
		}
	}
	return a.lineage.applyChange(func(l *lineage) { l.recordFollowed(&a.server) })
}

// DropSlot drops the origin's replication slot, if it exists. The next origin that starts, of any fleet, creates another after a gap.
func DropSlot(ctx context.Context, settings *config.Postgres) error {
	conn, err := connectToPrimary(ctx, settings, setupApplicationName, querySettings)
	if err != nil {
		return err
	}
	defer closeConnection(conn)
	const dropQuery = "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = $1 AND database = current_database() AND plugin = 'pgoutput' AND " + resetRoleCondition
	if _, err = queryText(ctx, conn, dropQuery, settings.GetSlot()); hasCode(err, codeObjectInUse) {
		return fmt.Errorf("%w: stop the origin first", err)
	} else if err != nil {
		return err
	}
	database, err := queryText(ctx, conn, "SELECT database FROM pg_replication_slots WHERE slot_name = $1", settings.GetSlot())
	if database != "" {
		return fmt.Errorf("slot %s was not dropped: it is in database %q, expected a pgoutput slot in the database of url", settings.GetSlot(), database)
	}
	if err != nil {
		return err
	}
	return releaseSlot(ctx, conn, settings.GetSlot())
}
