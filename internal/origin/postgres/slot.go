package postgres

import (
	"fmt"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"

	"example.com/lodestar/internal/clock"
)

// prepareSlot returns the LSN from which to decode. Without a gap, that is the
// commit of the last applied transaction, which the decoder requires first.
func (s *session) prepareSlot(control *pgconn.PgConn) (pglogrepl.LSN, error) {
	var facts struct {
		HasSlot bool
		WALEnd  string
	}
	const query = "SELECT EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = $1) AS hasSlot, pg_current_wal_flush_lsn() AS walEnd"
	if _, err := queryObject(s.ctx, control, &facts, query, s.config.GetSlot()); err != nil {
		return 0, err
	}
	walEnd, err := pglogrepl.ParseLSN(facts.WALEnd)
	a := s.applier
	switch {
	case err != nil:
	case !facts.HasSlot:
		err = a.beginGap("the replication slot does not exist")
	case walEnd <= a.state.applied.commitLSN:
		err = a.beginGap("the database is behind the origin, as after a restore or a failover")
	case a.state.fingerprint != s.schema.fingerprint:
		err = a.beginGap("the schema or the mapping changed")
	default:
		return a.state.applied.commitLSN, nil
	}
	a.visibility = visibility{} // Transactions are about to be skipped.
	if err != nil {
		return 0, err
	}
	if facts.HasSlot && a.isSlotUnusable {
		if _, err := queryText(s.ctx, control, "SELECT pg_drop_replication_slot($1)", s.config.GetSlot()); err != nil {
			return 0, fmt.Errorf("drop the unusable replication slot: %w", err)
		}
	}
	if !facts.HasSlot || a.isSlotUnusable {
		s.logger.Info("creating the replication slot, which waits for PostgreSQL's open transactions", "slot", s.config.GetSlot())
		s.failure.Store(&errRecovering)
		arguments := encodeArguments([]string{s.config.GetSlot()})
		if _, err := control.ExecParams(s.ctx, "SELECT pg_create_logical_replication_slot($1, 'pgoutput')", arguments, nil, nil, nil).Close(); err != nil {
			return 0, fmt.Errorf("create the replication slot: %w", err)
		}
	}
	a.isSlotUnusable = false
	return s.awaitOpenTransactions(control)
}

// awaitOpenTransactions returns an LSN past the end of every transaction that is
// open now. Those may have seen other definitions than the session's. Some releases
// of PostgreSQL that decode one go on omitting a table that was published meanwhile.
func (s *session) awaitOpenTransactions(control *pgconn.PgConn) (pglogrepl.LSN, error) {
	const query = "SELECT pg_current_wal_insert_lsn() WHERE pg_snapshot_xmin(pg_current_snapshot()) > $1::xid8"
	id, err := queryText(s.ctx, control, "SELECT pg_current_xact_id()")
	for attempt := 0; err == nil; attempt++ {
		var end string
		if end, err = queryText(s.ctx, control, query, id); end != "" {
			return pglogrepl.ParseLSN(end)
		}
		if attempt == 0 {
			s.logger.Info("waiting for PostgreSQL's open write transactions to end", "before_xid", id)
			s.failure.Store(&errRecovering)
		}
		if err == nil {
			err = clock.Sleep(s.ctx, minRetryDelay)
		}
	}
	return 0, err
}
