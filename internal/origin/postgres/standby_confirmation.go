package postgres

import (
	"context"
	"crypto/sha256"
	"fmt"

	"github.com/jackc/pgx/v5/pgconn"

	"example.com/lodestar/internal/origin/host"
)

// standbyRunQuery identifies a standby's run and its replication connection. Any role can read the pid.
const standbyRunQuery = "SELECT concat_ws(' ', extract(epoch FROM pg_postmaster_start_time()), (SELECT pid FROM pg_stat_wal_receiver))"

// checkStandbyConfirmed returns nil if the operator has confirmed that the standby on conn is a copy of the primary's present history.
//
// A standby that outlives a restore on the same timeline can replay the new WAL, markers included, over the rows of the lost history.
// Neither server keeps a record of that. A restore of either ends its run or the connection between them, and so the confirmation.
func (s *session) checkStandbyConfirmed(ctx context.Context, conn *pgconn.PgConn) error {
	standbyRun, err := queryText(ctx, conn, standbyRunQuery)
	if err != nil {
		return err
	}
	var token string
	if err := s.lineage.applyChange(func(l *lineage) { token = l.token }); err != nil {
		return err
	}
	digest := sha256.Sum256(fmt.Appendln(nil, s.server.serverIdentity, standbyRun, token))
	expected := fmt.Sprintf("standby confirmed %x", digest[:12])
	switch primary := probeEndpoint(ctx, s.config, s.server.endpoint); {
	case primary.err != nil:
		return fmt.Errorf("%w: %w", host.ErrUnavailable, primary.err)
	case primary.serverIdentity != s.server.serverIdentity:
		return fmt.Errorf("%w: %w", host.ErrUnavailable, errOtherServer)
	case primary.publicationComment != expected:
		return fmt.Errorf("%w: the primary may have been restored on its own timeline since the standby's base backup, so the standby may hold rows of a lost history: "+
			"if it was, rebuild the standby from a new backup and repeat the export; otherwise run on the primary: %s", host.ErrUnavailable, formatCommentStatement(s.config.GetSlot(), expected))
	default:
		return nil
	}
}
