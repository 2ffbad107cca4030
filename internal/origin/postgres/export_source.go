package postgres

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/origin/host"
)

const (
	exportApplicationName = "lodestar-export"
	// exportEvidenceTimeout is how long a finished scan waits for decoding or a session.
	exportEvidenceTimeout = time.Minute
)

// connectToStandby returns a connection to a standby that has replayed past startLSN.
func (b *backend) connectToStandby(ctx context.Context, startLSN pglogrepl.LSN) (*pgconn.PgConn, error) {
	if b.config.StandbyURL == "" {
		return nil, errors.New("origin.postgres.standby_url is not set")
	}
	s, err := b.awaitSession()
	if err != nil {
		return nil, fmt.Errorf("%w: %w", host.ErrUnavailable, err)
	}
	primary, primaryErr := b.identifyServer(ctx, b.config.URL, s.server.endpoint.restrictOptions, requirePrimary)
	standby, standbyErr := b.identifyServer(ctx, b.config.StandbyURL)
	switch {
	case primaryErr != nil || standbyErr != nil:
		return nil, errors.Join(primaryErr, standbyErr)
	case standby.SystemID != primary.SystemID || standby.Timeline != primary.Timeline || standby.DBName != primary.DBName:
		return nil, fmt.Errorf("the standby has database %s of system %s on timeline %d, expected the primary's %s, %s and %d",
			standby.DBName, standby.SystemID, standby.Timeline, primary.DBName, primary.SystemID, primary.Timeline)
	}
	conn, err := connect(ctx, b.config, b.config.StandbyURL, exportApplicationName, rowSettings)
	if err != nil {
		return nil, err
	}
	isCurrent, err := queryText(ctx, conn, "SELECT pg_is_in_recovery() AND pg_last_wal_replay_lsn() > $1::pg_lsn", startLSN.String())
	if err == nil && isCurrent != "t" {
		err = fmt.Errorf("%w: standby_url is not a standby that has replayed past %v", host.ErrUnavailable, startLSN)
	}
	if err != nil {
		closeConnection(conn)
		return nil, err
	}
	return conn, nil
}

func (b *backend) identifyServer(ctx context.Context, serverURL string, adjustments ...func(*pgconn.Config)) (pglogrepl.IdentifySystemResult, error) {
	conn, err := connect(ctx, b.config, serverURL, exportApplicationName, replicationSettings, adjustments...)
	if err != nil {
		return pglogrepl.IdentifySystemResult{}, err
	}
	defer closeConnection(conn)
	return pglogrepl.IdentifySystem(ctx, conn)
}

// awaitEvidenceAfterScan returns nil once the store has every change that a scan on conn can have seen.
func (b *backend) awaitEvidenceAfterScan(ctx context.Context, conn *pgconn.PgConn) error {
	ctx, cancel := context.WithTimeout(ctx, exportEvidenceTimeout)
	defer cancel()
	for {
		s, err := b.awaitSession()
		if err == nil {
			_, err = s.awaitEvidence()
		}
		switch {
		case err == nil:
			// A crash could have erased commits that the scan saw before any marker flushed them. It would have ended conn.
			return s.checkSameServer(ctx, conn)
		case clock.Sleep(ctx, minRetryDelay) != nil:
			return err
		}
	}
}
