package postgres

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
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
	// standbyMarkerTimeout is how long a standby may take to show a marker as its last commit.
	standbyMarkerTimeout = 15 * time.Second
	// maxHistoryMarkers covers at least 10 minutes.
	maxHistoryMarkers = 1 << 16
)

// markerHistory holds the commit times of the latest markers in the history that the origin follows.
type markerHistory struct {
	mutex            sync.Mutex // guards commitUnixMicros
	commitUnixMicros []int64
}

func (h *markerHistory) addMarker(committed position) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	excessCount := max(len(h.commitUnixMicros)+1-maxHistoryMarkers, 0)
	h.commitUnixMicros = append(h.commitUnixMicros[excessCount:], committed.commitUnixMicro)
}

func (h *markerHistory) clear() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.commitUnixMicros = nil
}

func (h *markerHistory) hasAny(commitUnixMicros map[int64]bool) bool {
	h.mutex.Lock()
	recorded := h.commitUnixMicros // Its elements never change.
	h.mutex.Unlock()
	return slices.ContainsFunc(recorded, func(committed int64) bool { return commitUnixMicros[committed] })
}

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
	conn, err := connect(ctx, b.config, b.config.StandbyURL, exportApplicationName, exportSettings)
	if err != nil {
		return nil, err
	}
	isCurrent, err := queryText(ctx, conn, "SELECT pg_is_in_recovery() AND pg_last_wal_replay_lsn() > $1::pg_lsn", startLSN.String())
	if err == nil && isCurrent != "t" {
		err = fmt.Errorf("%w: standby_url is not a standby that has replayed past %v", host.ErrUnavailable, startLSN)
	}
	if err == nil {
		err = s.checkStandbyConfirmed(ctx, conn)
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

// checkStandbyHistory returns nil once the last commit that the standby has replayed is one
// of the origin's markers.
func (b *backend) checkStandbyHistory(ctx context.Context, conn *pgconn.PgConn) error {
	const query = "SELECT (extract(epoch FROM pg_last_xact_replay_timestamp()) * 1000000)::int8 WHERE pg_is_in_recovery()"
	// The standby may replay a marker before the origin has applied it.
	samples := map[int64]bool{}
	for deadline := time.Now().Add(standbyMarkerTimeout); !b.history.hasAny(samples); {
		if time.Now().After(deadline) {
			return fmt.Errorf("the standby replayed none of the origin's markers within %v, so it may have another history than the primary", standbyMarkerTimeout)
		}
		if s := b.session.Load(); s != nil {
			s.markers.requestMarker()
		}
		text, err := queryText(ctx, conn, query)
		if err != nil {
			return err
		}
		if commitUnixMicro, err := strconv.ParseInt(text, 10, 64); err == nil {
			samples[commitUnixMicro] = true
		}
		if err := clock.Sleep(ctx, time.Millisecond); err != nil {
			return err
		}
	}
	return nil
}

// awaitEvidenceAfterScan returns nil once the store has every change that a scan on conn can have seen.
func (b *backend) awaitEvidenceAfterScan(ctx context.Context, conn *pgconn.PgConn, server string) error {
	ctx, cancel := context.WithTimeout(ctx, exportEvidenceTimeout)
	defer cancel()
	if server == host.ServerStandby {
		if err := b.checkStandbyHistory(ctx, conn); err != nil {
			return err
		}
	}
	for {
		s, err := b.awaitSession()
		if err == nil {
			_, err = s.awaitEvidence()
		}
		switch {
		case err == nil && server == host.ServerStandby:
			if err := s.checkStandbyConfirmed(ctx, conn); err != nil {
				return err
			}
			return b.awaitAppliedThrough(ctx, conn)
		case err == nil:
			// A crash could have erased commits that the scan saw before any marker flushed them. It would have ended conn.
			return s.checkSameServer(ctx, conn)
		case clock.Sleep(ctx, minRetryDelay) != nil:
			return err
		}
	}
}

// awaitAppliedThrough waits for the commits that the standby on conn shows, which on the primary may still wait for another standby.
func (b *backend) awaitAppliedThrough(ctx context.Context, conn *pgconn.PgConn) error {
	text, err := queryText(ctx, conn, "SELECT pg_last_wal_replay_lsn()")
	if err != nil {
		return err
	}
	replayedLSN, err := pglogrepl.ParseLSN(text)
	for err == nil && b.applier.confirmedLSN.Load() < uint64(replayedLSN) {
		err = clock.Sleep(ctx, minRetryDelay)
	}
	if err != nil {
		return fmt.Errorf("wait until the primary shows each commit that the standby has replayed: %w", err)
	}
	return nil
}
