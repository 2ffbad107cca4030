package postgres

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pglogrepl"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/origin/cdc"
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
func (f *slotFacts) findDiscontinuity(resumed cdc.Cursor) string {
	switch {
	case resumed.Anchor.IsZero():
		return "the origin has no position in the database's history"
	case f.ConfirmedLSN == nil:
		return "the replication slot does not exist"
	case *f.ConfirmedLSN > pglogrepl.LSN(resumed.GetStart()):
		return "the replication slot was advanced or recreated"
	case f.FlushedLSN <= pglogrepl.LSN(resumed.Anchor.Sequence):
		return "the database is behind the origin, as after a restore or a failover"
	default:
		return ""
	}
}

// prepareSlot makes the slot continue the cursor, or else abandons the history and sets startLSN. It creates and drops the slot as the login, which alone needs REPLICATION.
func (s *session) prepareSlot() error {
	control, history, slot := s.control, s.core.History, s.getOwnSlot()
	if start := history.GetCursor().GetStart(); start != 0 {
		if err := s.adoptSlot(pglogrepl.LSN(start)); err != nil {
			return err
		}
	}
	var facts slotFacts
	if err := queryObject(s.ctx, control, &facts, slotQuery, slot); err != nil {
		return err
	}
	if err := s.lineage.applyChange(func(l *lineage) { history.ReplaceCursor(l.restoreCursor(history.GetCursor(), &s.server, &facts)) }); err != nil {
		return err
	}
	cause := facts.findDiscontinuity(history.GetCursor())
	if cause == "" {
		return nil
	}
	if err := s.abandonHistory(cause); err != nil {
		return err
	}
	if facts.ConfirmedLSN != nil && s.streams.isSlotUnusable {
		if _, err := queryText(s.ctx, control, "SELECT pg_drop_replication_slot($1) WHERE "+resetRoleCondition, slot); err != nil {
			return fmt.Errorf("drop the unusable replication slot: %w", err)
		}
		facts.ConfirmedLSN = nil
	}
	s.streams.isSlotUnusable = false
	if facts.ConfirmedLSN == nil {
		s.logger.Info("creating the replication slot, which waits for PostgreSQL's open transactions", "slot", slot)
		s.core.ReportUnavailable(errRecovering)
		if err := s.createSlot(slot); err != nil {
			return fmt.Errorf("create the replication slot: %w", err)
		}
	}
	s.startLSN = facts.FlushedLSN
	return nil
}

// restoreCursor resumes at the anchor from before create-log, if only a stream can tell the server from a former primary.
// create-log deleted the families' state too, so each of them still has a gap.
func (l *lineage) restoreCursor(saved cdc.Cursor, server *probeResult, facts *slotFacts) cdc.Cursor {
	former := cdc.Cursor{Anchor: l.formerAnchor}
	switch {
	case former.Anchor.IsZero() || !saved.Anchor.IsZero() && saved.Anchor != former.Anchor:
		return saved
	case server.serverIdentity != l.probed || facts.findDiscontinuity(former) != "":
		return cdc.Cursor{}
	default:
		return former
	}
}

// RecordContinuity implements cdc.Stream.
func (s *stream) RecordContinuity() error {
	isRecorded := s.session.hasContinuity || s.session.prepared != nil // The lineage has the server of a prepared session.
	if s.session.hasContinuity = true; isRecorded {
		return nil
	}
	return s.session.recordFollowed()
}

// recordFollowed is called once the session's server is known to continue the history.
// It commits a record at each change of the timeline, so that the log exposes a copy of the directory from before it.
func (s *session) recordFollowed() error {
	stored, server := s.lineage, &s.server
	var previous serverIdentity
	if err := stored.applyChange(func(l *lineage) { previous = l.followed }); err != nil {
		return err
	}
	if previous != (serverIdentity{}) && !previous.hasSameTimeline(server.serverIdentity) {
		if err := s.core.History.CommitNoOp(); err != nil {
			return err
		}
	}
	return stored.applyChange(func(l *lineage) { l.recordFollowed(server) })
}

// abandonHistory is a gap of all families, after which decoding starts at the end of the WAL.
func (s *session) abandonHistory(cause string) error {
	if err := s.lineage.runTransaction(func(l *lineage) error {
		if !s.core.History.HasBeenReadable() && !l.hasEarlierHistory() {
			l.acceptServer(&s.server) // A new fleet has served nothing.
		}
		return l.recordDiscontinuity(&s.server, cause, s.config.GetSlot())
	}); err != nil {
		return err
	}
	s.streams.unprintable = nil
	for _, t := range s.families.trackers {
		s.families.restartFamily(t, scopePublication)
	}
	return s.core.History.Abandon(cause)
}

// transientStreamCodes are the SQLSTATEs after which the same stream may succeed.
var transientStreamCodes = []string{"08", "28", "53", "57", codeObjectInUse, codeLockNotAvailable, codeInsufficientPrivilege}

func isLastingStreamError(err error) bool {
	return getStatementError(err) != nil && !hasCode(err, transientStreamCodes...)
}

// handleStreamError abandons the history unless retrying the stream may succeed.
func (s *session) handleStreamError(err error) error {
	if !errors.Is(err, cdc.ErrDiscontinuous) && !isLastingStreamError(err) {
		return nil
	}
	s.streams.isSlotUnusable = hasCode(err, codeSlotInvalidated, codeWALRemoved)
	return s.abandonHistory(err.Error())
}

// DropSlot drops the replication slots of all of the origin's replicas. The next origin that starts, of any fleet, creates another after a gap.
func DropSlot(ctx context.Context, settings *config.Postgres) error {
	conn, err := connectToPrimary(ctx, settings, setupApplicationName, querySettings)
	if err != nil {
		return err
	}
	defer closeConnection(conn)
	// A slot that is in use fails the statement before any is dropped.
	const dropQuery = "SELECT count(pg_drop_replication_slot(slot_name)::text) FROM (SELECT slot_name FROM " + fleetSlotsView + " ORDER BY active DESC) ordered WHERE " + resetRoleCondition
	if _, err = queryText(ctx, conn, dropQuery, settings.GetSlot()); hasCode(err, codeObjectInUse) {
		return fmt.Errorf("%w: stop the origin first, with all of its replicas", err)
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
