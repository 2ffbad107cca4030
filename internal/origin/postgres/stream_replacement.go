package postgres

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

// A new stream first reads the WAL that the slot retains, and passes no marker meanwhile. So it waits until
// that is at most maxRereadBytes. PostgreSQL advances a slot in steps of 15 s, two of which fit in maxReplacementDelay.
const (
	maxRereadBytes      = 64 << 20
	maxReplacementDelay = 40 * time.Second
)

const rereadQuery = "SELECT pg_current_wal_lsn() - restart_lsn > $2::int8 FROM pg_replication_slots WHERE slot_name = $1"

// errStreamOutdated ends a stream so that a new one replaces it.
var errStreamOutdated = errors.New("the stream lacks a table that has joined the publication, or has the wrong format")

// isStreamOutdated reports whether a stream that started now would let a family recover, or could use the text format again.
func (a *applier) isStreamOutdated() bool {
	startLSN := a.state.cursor.getStartLSN()
	isAwaited := func(t *tracker) bool { return t.phase == phaseAwaitingStream && startLSN >= t.writersEndLSN }
	return len(a.backlog) == 0 && (a.unprintable.precedes(startLSN) || slices.ContainsFunc(a.trackers, isAwaited))
}

// shouldReplaceStream is called at each marker.
func (a *applier) shouldReplaceStream(s *session) (bool, error) {
	if !a.isStreamOutdated() {
		a.streamUsableAt = time.Now()
		return false, nil
	}
	if s.areLoginsRejected() {
		return false, nil // The new stream's login would fail, and end the session.
	}
	if !slices.ContainsFunc(a.trackers, (*tracker).mayBeCached) || time.Since(a.streamUsableAt) >= maxReplacementDelay {
		return true, nil
	}
	isCostly, err := queryText(s.ctx, a.catalog.conn, rereadQuery, a.config.GetSlot(), fmt.Sprint(maxRereadBytes))
	if err != nil {
		return false, fmt.Errorf("read the slot's restart_lsn: %w", err)
	}
	return isCostly != "t", nil
}
