package cdc

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/task"
)

const (
	// MarkerInterval is the least time between markers. Each costs the database a durable commit.
	MarkerInterval = 10 * time.Millisecond
	// IdleMarkerInterval is the longest. Markers advance the cursor while the tables are idle.
	IdleMarkerInterval = 500 * time.Millisecond
	// maxOutstandingMarkers paces markers by the applier, to which each can cost a sync.
	// A long queue of them would keep itself, and every later marker, behind.
	maxOutstandingMarkers = 2
	// laggingMarkerInterval applies instead while the server is behind. The time between markers adds to the age of proofs.
	laggingMarkerInterval = 100 * time.Millisecond
	// A stream may have skipped those, which only a later marker can show. One more follows each EvidenceTimeout, up to maxOverdueMarkers.
	maxOverdueMarkers = 256
)

// marker is one call of Session.EmitMarker. The callers that wait for one share it.
type marker struct {
	id        uint64
	startedAt time.Time
	// committed is closed once seen is set, and applied once progress is.
	committed, applied chan struct{}
	seen               Snapshot
	progress           markerProgress
	// progress covers keys even if their families lag. A withdrawn key is nil, or among the first trimmedCount, which keys no longer has.
	keys         [][]byte
	trimmedCount int
	// isReceived is set once keys belongs to the applier.
	isReceived bool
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
	scheduler task.Scheduler
	demand    task.Notifier
	// receivedID is that of the last marker that a stream has sent.
	receivedID atomic.Uint64
	// statementStartedAt is nil unless the database has yet to answer a marker or a check of its connection.
	statementStartedAt atomic.Pointer[time.Time]

	mutex       sync.Mutex // guards the fields below
	next        *marker
	outstanding []*marker
	takenAt     time.Time
}

func newMarkerQueue(scheduler task.Scheduler) *markerQueue {
	return &markerQueue{scheduler: scheduler, demand: task.NewNotifier(), next: newMarker(1)}
}

// requestMarker returns a marker whose transaction starts after the call.
func (q *markerQueue) requestMarker() *marker {
	m, _ := q.requestMarkerForKeys(nil)
	return m
}

// requestMarkerForKeys is requestMarker that adds keys to the marker, from firstIndex on.
func (q *markerQueue) requestMarkerForKeys(keys [][]byte) (m *marker, firstIndex int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.demand.Notify()
	m = q.next
	firstIndex = m.trimmedCount + len(m.keys)
	m.keys = append(m.keys, keys...)
	return m, firstIndex
}

// withdrawKeys frees the keyCount keys of a request that no longer waits for m. A stream that is behind may take hours to reach m.
func (q *markerQueue) withdrawKeys(m *marker, firstIndex, keyCount int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if m.isReceived {
		return
	}
	for index := max(firstIndex, m.trimmedCount); index < firstIndex+keyCount; index++ {
		m.keys[index-m.trimmedCount] = nil
	}
	for len(m.keys) > 0 && m.keys[0] == nil {
		m.keys, m.trimmedCount = m.keys[1:], m.trimmedCount+1
	}
	if len(m.keys) == 0 {
		m.keys = nil
	}
}

// getInterval returns the least time between the last marker and the next.
func (q *markerQueue) getInterval() time.Duration {
	switch count := len(q.outstanding); {
	case count < maxOutstandingMarkers:
		return 0
	case q.outstanding[0].id > q.receivedID.Load() && count < int(EvidenceTimeout/laggingMarkerInterval):
		return laggingMarkerInterval
	default:
		return EvidenceTimeout
	}
}

// takeNext returns the marker to emit now, or nil if too many are outstanding.
func (q *markerQueue) takeNext() *marker {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	now := q.scheduler.Now()
	if now.Sub(q.takenAt) < q.getInterval() || len(q.outstanding) >= maxOverdueMarkers {
		return nil
	}
	q.takenAt = now
	taken := q.next
	taken.startedAt = now
	q.outstanding = append(q.outstanding, taken)
	q.next = newMarker(taken.id + 1)
	return taken
}

// takeReceived removes the marker id. It returns nil if a new stream has repeated the marker.
// A stream that skips one may have skipped changes too.
func (q *markerQueue) takeReceived(id uint64) (*marker, error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.outstanding) == 0 || id < q.outstanding[0].id {
		return nil, nil
	}
	taken := q.outstanding[0]
	if id != taken.id {
		return nil, fmt.Errorf("%w: the stream has marker %d, expected %d", ErrDiscontinuous, id, taken.id)
	}
	q.outstanding, taken.isReceived = q.outstanding[1:], true
	return taken, nil
}

// emitMarkers returns what ended the session.
func (q *markerQueue) emitMarkers(ctx context.Context, source Session) error {
	for {
		startedAt := q.scheduler.Now()
		q.statementStartedAt.Store(&startedAt)
		if err := q.emitNextMarker(source); err != nil {
			return fmt.Errorf("commit a marker: %w", err)
		}
		q.statementStartedAt.Store(nil)
		if err := task.Sleep(ctx, q.scheduler, MarkerInterval-q.scheduler.Now().Sub(startedAt)); err != nil {
			return err
		}
		if q.scheduler.Wait(IdleMarkerInterval, q.demand, ctx.Done()) == 1 {
			return nil
		}
	}
}

func (q *markerQueue) getStatementAge() time.Duration {
	if startedAt := q.statementStartedAt.Load(); startedAt != nil {
		return q.scheduler.Now().Sub(*startedAt)
	}
	return 0
}

func (q *markerQueue) emitNextMarker(source Session) (err error) {
	next := q.takeNext()
	if next == nil {
		q.requestMarker()
		return source.CheckMarkerConnection()
	}
	if next.seen, err = source.EmitMarker(next.id); err == nil {
		close(next.committed)
	}
	return err
}
