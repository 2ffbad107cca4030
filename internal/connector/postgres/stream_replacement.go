package postgres

import (
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pglogrepl"

	"example.com/lodestar/internal/origin/cdc"
)

// A new stream first reads the WAL that the slot retains, and passes no marker meanwhile. So it waits until
// that is at most maxRereadBytes. PostgreSQL advances a slot in steps of 15 s, two of which fit in maxReplacementDelay.
const (
	maxRereadBytes      = 64 << 20
	maxReplacementDelay = 40 * time.Second
)

const rereadQuery = "SELECT pg_current_wal_lsn() - restart_lsn > $2::int8 FROM pg_replication_slots WHERE slot_name = $1"

// isOutdated reports whether a stream that started now would let a family recover, or could use the text format again.
func (s *stream) isOutdated(m *cdc.AppliedMarker) bool {
	startLSN := pglogrepl.LSN(m.RestartSequence)
	isAwaited := func(t *tableTracker) bool { return t.phase == phaseAwaitingStream && startLSN >= t.writersEndLSN }
	return !m.HasBacklog() && (s.session.streams.unprintable.precedes(startLSN) || slices.ContainsFunc(s.watcher.families.trackers, isAwaited))
}

// shouldBeReplaced is called at each marker.
func (s *stream) shouldBeReplaced(m *cdc.AppliedMarker) (bool, error) {
	if !s.isOutdated(m) {
		s.session.streams.usableAt = time.Now()
		return false, nil
	}
	if slices.ContainsFunc(s.watcher.families.trackers, (*tableTracker).mayBeCached) && time.Since(s.session.streams.usableAt) < maxReplacementDelay {
		isCostly, err := queryText(s.session.ctx, s.watcher.catalog.conn, rereadQuery, s.session.getOwnSlot(), fmt.Sprint(maxRereadBytes))
		if err != nil {
			return false, fmt.Errorf("read the slot's restart_lsn: %w", err)
		}
		if isCostly == "t" {
			return false, nil
		}
	}
	return !s.session.areLoginsRejected(), nil // A rejected login of the new stream would end the session.
}
