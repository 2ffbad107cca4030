package postgres

import (
	"errors"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pglogrepl"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/postgres/mapping"
)

const (
	// markerInterval is the least time between markers. Each costs a transaction ID and a WAL flush.
	markerInterval = 10 * time.Millisecond
	// idleMarkerInterval is the longest. Markers advance the slot while the tables are idle.
	idleMarkerInterval = 500 * time.Millisecond
	// maxUndecodedMarkers paces markers by the applier, to which each can cost a sync.
	// A long queue of them would keep itself, and every later marker, behind.
	maxUndecodedMarkers = 2
	// laggingMarkerInterval applies instead while the server is behind. The time between markers adds to the age of proofs.
	laggingMarkerInterval = 100 * time.Millisecond
	// A stream may have skipped those, which only a later marker can show. One more follows each evidenceTimeout, up to maxOverdueMarkers.
	maxOverdueMarkers = 256
)

// anyStandbyCondition is true if the origin's stream could count as a synchronous standby.
const anyStandbyCondition = "strpos(current_setting('synchronous_standby_names'), '*') > 0"

// markerQuery commits a message with the prefix $1 and the ID $2. It is transactional,
// so it is decoded after every transaction that committed before it started.
const markerQuery = "SELECT pg_logical_emit_message(true, $1::text, 'marker ' || $2::text) WHERE NOT (" + readOnlyCondition + " OR " + anyStandbyCondition + ")"

var errSettingsChanged = errors.New("default_transaction_read_only or synchronous_standby_names changed")

// marker is a transaction that observes the server and then emits a logical message. The callers that wait for one share it.
type marker struct {
	id uint64
	// committed is closed once seen and lsn are set, and applied once progress is.
	committed, applied chan struct{}
	seen               *observation
	lsn                pglogrepl.LSN
	progress           markerProgress
	// progress covers keys even if their families lag.
	keys [][]byte
	// deferredKeys is set with progress, and holds the exceptions.
	deferredKeys map[string]bool
}

// markerProgress is the Progress of the backlog, and the families that are suspended instead of lagging.
type markerProgress struct {
	origin.Progress
	suspendedFamilies []string
}

func newMarker(id uint64) *marker {
	return &marker{id: id, committed: make(chan struct{}), applied: make(chan struct{})}
}

// markerQueue holds the markers of one session from their request until they are applied.
type markerQueue struct {
	demand chan struct{}
	// receivedID is that of the last marker that the decoder has seen.
	receivedID atomic.Uint64

	mutex     sync.Mutex // guards the fields below
	next      *marker
	undecoded []*marker
	takenAt   time.Time
}

func newMarkerQueue() *markerQueue {
	return &markerQueue{demand: make(chan struct{}, 1), next: newMarker(1)}
}

// requestMarker returns a marker whose transaction starts after the call.
func (q *markerQueue) requestMarker(keys ...[]byte) *marker {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	select {
	case q.demand <- struct{}{}:
	default:
	}
	q.next.keys = append(q.next.keys, keys...)
	return q.next
}

// getInterval returns the least time between the last marker and the next.
func (q *markerQueue) getInterval() time.Duration {
	switch count := len(q.undecoded); {
	case count < maxUndecodedMarkers:
		return 0
	case q.undecoded[0].id > q.receivedID.Load() && count < int(evidenceTimeout/laggingMarkerInterval):
		return laggingMarkerInterval
	default:
		return evidenceTimeout
	}
}

// takeNext returns the marker to emit now, or nil if too many are undecoded.
func (q *markerQueue) takeNext() *marker {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if time.Since(q.takenAt) < q.getInterval() || len(q.undecoded) >= maxOverdueMarkers {
		return nil
	}
	q.takenAt = time.Now()
	taken := q.next
	q.undecoded = append(q.undecoded, taken)
	q.next = newMarker(taken.id + 1)
	return taken
}

// takeDecoded removes the marker id. It returns nil if a new stream has repeated the marker. A stream
// that skips one, as that of a restored slot does until it is consistent, may have skipped changes too.
func (q *markerQueue) takeDecoded(id uint64) (*marker, error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.undecoded) == 0 || id < q.undecoded[0].id {
		return nil, nil
	}
	taken := q.undecoded[0]
	if id != taken.id {
		return nil, fmt.Errorf("%w: the stream has marker %d, expected %d", errDiscontinuous, id, taken.id)
	}
	q.undecoded = q.undecoded[1:]
	return taken, nil
}

func (s *session) emitMarkers(catalog *catalogReader) error {
	for {
		startedAt := time.Now()
		if err := s.emitNextMarker(catalog); err != nil {
			return fmt.Errorf("commit a marker: %w", err)
		}
		if err := clock.Sleep(s.ctx, markerInterval-time.Since(startedAt)); err != nil {
			return err
		}
		select {
		case <-s.markers.demand:
		case <-time.After(idleMarkerInterval):
		case <-s.ctx.Done():
			return nil
		}
	}
}

func (s *session) emitNextMarker(catalog *catalogReader) error {
	next := s.markers.takeNext()
	if next == nil {
		s.markers.requestMarker()
		// A server that shuts down waits for the stream to end, and only this connection shows the shutdown.
		_, err := queryText(s.ctx, catalog.conn, "SELECT 'marker'")
		return err
	}
	statement := &mapping.Statement{Text: markerQuery, Arguments: encodeArguments(s.token, strconv.FormatUint(next.id, 10))}
	seen, rows, err := catalog.observeTables(s.ctx, s.mappings.Load(), statement)
	if err != nil {
		return err
	}
	if len(rows) == 0 {
		return errSettingsChanged
	}
	if next.lsn, err = pglogrepl.ParseLSN(string(rows[0][0])); err != nil {
		return err
	}
	next.seen = seen
	close(next.committed)
	return nil
}
