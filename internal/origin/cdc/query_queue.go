package cdc

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/task"
)

const (
	// readTimeout bounds the wait for a connection and for permits.
	readTimeout = 1500 * time.Millisecond
	// MaxQueryKeys bounds the keys of one query.
	MaxQueryKeys = 512
)

var errReadTimeout = errors.New("the database's read connections are busy")

// keyRead is one key's query.
type keyRead struct {
	family *Family
	// texts holds the key columns.
	texts    []string
	reserve  origin.ReserveFunc
	deadline time.Time
	// state is that of an absent key until the query finds its row.
	state origin.Write
	// snapshot is that of the query, or nil.
	snapshot Snapshot
	// rowCount is the number of permits that the queries of a list have used.
	rowCount int
	// hasOversizedValue is set if a list's elements alone exceed its limits.
	hasOversizedValue bool
	err               error
}

func failReads(reads []*keyRead, cause error) {
	for _, read := range reads {
		read.err = cause
	}
}

// queryRequest holds the keys, the page or the sample that one caller needs from the database.
type queryRequest struct {
	reads  []*keyRead
	page   *pageRead
	sample *keySampleQuery
	// done is closed once each read has a result or an error.
	done chan struct{}
}

// queryQueue holds the requests of one session until a Reader is free. The server bounds their number.
type queryQueue struct {
	scheduler task.Scheduler
	added     task.Notifier
	mutex     sync.Mutex // guards requests
	requests  []*queryRequest
}

func newQueryQueue(scheduler task.Scheduler) *queryQueue {
	return &queryQueue{scheduler: scheduler, added: task.NewNotifier()}
}

// submitRequest waits for the answer. It returns an error if no Reader took request within timeout, or before the session's ctx ended.
func (q *queryQueue) submitRequest(ctx context.Context, request *queryRequest, timeout time.Duration) error {
	request.done = make(chan struct{})
	q.mutex.Lock()
	q.requests = append(q.requests, request)
	q.mutex.Unlock()
	q.added.Notify()
	switch result := q.scheduler.Wait(timeout, request.done, ctx.Done()); {
	case result == 0:
	case !q.removeRequest(request):
		q.scheduler.Wait(task.Forever, request.done)
	case result == task.TimedOut:
		return errReadTimeout
	default:
		return ErrDisconnected
	}
	return nil
}

func (q *queryQueue) removeRequest(request *queryRequest) (isFound bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	index := slices.Index(q.requests, request)
	if index >= 0 {
		q.requests = slices.Delete(q.requests, index, index+1)
	}
	return index >= 0
}

// takeRequests returns one request for a page or a sample, or the requests for keys that share the next queries.
func (q *queryQueue) takeRequests() []*queryRequest {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	count := min(len(q.requests), 1)
	if count > 0 && q.requests[0].reads != nil {
		for keyCount := len(q.requests[0].reads); keyCount < MaxQueryKeys && count < len(q.requests) && q.requests[count].reads != nil; count++ {
			keyCount += len(q.requests[count].reads)
		}
	}
	taken := slices.Clone(q.requests[:count])
	if q.requests = slices.Delete(q.requests, 0, count); len(q.requests) > 0 {
		q.added.Notify()
	}
	return taken
}
