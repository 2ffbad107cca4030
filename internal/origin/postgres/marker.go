package postgres

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/keyspace"
)

const (
	// markerInterval is the least time between markers. Each costs a transaction ID and a WAL flush.
	markerInterval = 10 * time.Millisecond
	// idleMarkerInterval is the longest. Markers advance the slot while the tables are idle.
	idleMarkerInterval = 500 * time.Millisecond
	// markerTimeout is the age from which a marker proves nothing.
	markerTimeout = 2 * time.Second
	// maxUndecodedMarkers paces markers by the applier, to which each can cost a sync.
	// A long queue of them would keep itself, and every later marker, behind.
	maxUndecodedMarkers = 2
)

// markerStatement commits a message whose prefix is $7. It is transactional, so it
// is decoded after every transaction that committed before it started.
const markerStatement = `SELECT pg_logical_emit_message(true, $7::text, concat_ws(' ', 'marker', $8::text, pg_current_snapshot(), (` + fingerprintQuery + `)))`

var errBehind = errors.New("decoding of PostgreSQL's changes is behind")

// marker is the content of one marker's message.
type marker struct {
	id          uint64
	snapshot    transactionSnapshot
	fingerprint string
}

func parseMarker(fields []string) (_ *marker, err error) {
	if len(fields) != 3 {
		return nil, fmt.Errorf("marker is %q, expected an ID, a snapshot and a fingerprint", strings.Join(fields, " "))
	}
	m := &marker{fingerprint: fields[2]}
	if m.id, err = strconv.ParseUint(fields[0], 10, 64); err == nil {
		m.snapshot, err = parseSnapshot(fields[1])
	}
	return m, err
}

// barrier is shared by the callers that wait for one marker.
type barrier struct {
	id uint64
	// committed is closed when the marker's statement has returned, so that
	// synchronous standbys have it too. applied is closed after index is set.
	committed, applied chan struct{}
	index              keyspace.Index
}

func newBarrier(id uint64) *barrier {
	return &barrier{id: id, committed: make(chan struct{}), applied: make(chan struct{})}
}

// markerQueue shares markers among callers. Each gets one whose statement starts after its call.
type markerQueue struct {
	demand chan struct{}

	mutex     sync.Mutex // guards the fields below
	next      *barrier
	undecoded []*barrier
}

func newMarkerQueue() *markerQueue {
	return &markerQueue{demand: make(chan struct{}, 1), next: newBarrier(1)}
}

func (q *markerQueue) requestMarker() *barrier {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	select {
	case q.demand <- struct{}{}:
	default:
	}
	return q.next
}

// awaitMarker returns a published index that covers every transaction that committed before the call.
func (q *markerQueue) awaitMarker(ctx context.Context) (keyspace.Index, error) {
	awaited := q.requestMarker()
	timeout := time.NewTimer(markerTimeout)
	defer timeout.Stop()
	for _, event := range []chan struct{}{awaited.committed, awaited.applied} {
		select {
		case <-event:
		case <-timeout.C:
			return 0, errBehind
		case <-ctx.Done():
			return 0, errDisconnected
		}
	}
	return awaited.index, nil
}

// takeNext returns the barrier of the marker to emit now, or nil if too many are undecoded.
func (q *markerQueue) takeNext() *barrier {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.undecoded) >= maxUndecodedMarkers {
		return nil
	}
	taken := q.next
	q.undecoded, q.next = append(q.undecoded, taken), newBarrier(taken.id+1)
	return taken
}

// removeThrough removes and returns the barriers up to the marker id.
func (q *markerQueue) removeThrough(id uint64) []*barrier {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	count := 0
	for count < len(q.undecoded) && q.undecoded[count].id <= id {
		count++
	}
	removed := q.undecoded[:count]
	q.undecoded = q.undecoded[count:]
	return removed
}

func (s *session) emitMarkers(conn *pgconn.PgConn) error {
	const name = "marker"
	if _, err := conn.Prepare(s.ctx, name, markerStatement, nil); err != nil {
		return fmt.Errorf("prepare the marker: %w", err)
	}
	for {
		startedAt := time.Now()
		if next := s.markers.takeNext(); next != nil {
			arguments := slices.Concat(s.schema.fingerprintArguments, []string{s.token, strconv.FormatUint(next.id, 10)})
			ctx, cancel := context.WithTimeout(s.ctx, statementTimeout)
			_, err := conn.ExecPrepared(ctx, name, encodeArguments(arguments), nil, nil).Close()
			if cancel(); err != nil {
				return fmt.Errorf("commit a marker: %w", err)
			}
			close(next.committed)
		} else {
			s.markers.requestMarker()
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
