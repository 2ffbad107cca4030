package cdc

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"example.com/lodestar/internal/task"
)

const (
	minRetryDelay = 20 * time.Millisecond
	maxRetryDelay = 500 * time.Millisecond
	// sessionTimeout is how long a request waits for the first session of the process.
	sessionTimeout = time.Second
)

// session holds the requests that are in progress on one Session.
type session struct {
	// ctx ends with the session.
	ctx       context.Context
	fail      context.CancelCauseFunc
	scheduler task.Scheduler
	source    Session
	markers   *markerQueue
	queries   *queryQueue
	writes    writeTable
	// lag is the result of describeLag at the last marker.
	lag atomic.Pointer[error]
}

func (s *session) getLag() error { return loadError(&s.lag) }

func loadError(holder *atomic.Pointer[error]) error {
	if err := holder.Load(); err != nil {
		return *err
	}
	return nil
}

// sessionRunner runs one session after another, and the streams of each.
type sessionRunner struct {
	*Options
	history  *History
	server   *server
	limits   *limitHolder
	scratch  *scratchDirectory
	commands *commandQueue
	watches  *keyWatches
	queries  *queryRunner

	// current is nil while there is no session.
	current atomic.Pointer[session]
	// failure is why there is none.
	failure atomic.Pointer[error]
	// hasResumed is set once any session has replaced the stored count of permits.
	hasResumed bool
}

func (r *sessionRunner) getFailure() error { return loadError(&r.failure) }

// awaitSession returns the current session. It waits for one unless the last attempt has failed.
func (r *sessionRunner) awaitSession() (*session, error) {
	for deadline := r.Scheduler.Now().Add(sessionTimeout); ; r.Scheduler.Wait(pollInterval) {
		if s := r.current.Load(); s != nil {
			return s, nil
		}
		if r.failure.Load() != nil || r.Scheduler.Now().After(deadline) {
			return nil, ErrDisconnected
		}
	}
}

// runSessions runs until ctx ends or the store fails.
func (r *sessionRunner) runSessions(ctx context.Context) error {
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		// An old copy of the data directory must not commit before the log has exposed it,
		// and a superseded origin must not end its successor's session (I10).
		if err := r.server.pollUntil(ctx, r.server.isConfirmed); err != nil {
			return err
		}
		if err := r.history.commitRequestedNoOp(); err != nil {
			return err
		}
		startedAt := r.Scheduler.Now()
		err := r.runSession(ctx)
		if errors.Is(err, ErrStore) || ctx.Err() != nil {
			return err
		}
		if previous := r.failure.Swap(&err); previous == nil || (*previous).Error() != err.Error() {
			r.Logger.Error("cannot follow "+r.DatabaseName+"; reads and writes are refused until it is possible", "error", err)
		}
		if r.Scheduler.Now().Sub(startedAt) > time.Second {
			delay = minRetryDelay
		}
		if err := task.Sleep(ctx, r.Scheduler, delay); err != nil {
			return err
		}
	}
}

// runSession returns what ended the session.
func (r *sessionRunner) runSession(ctx context.Context) (err error) {
	s := &session{scheduler: r.Scheduler, markers: newMarkerQueue(r.Scheduler), queries: newQueryQueue(r.Scheduler)}
	s.ctx, s.fail = context.WithCancelCause(ctx)
	defer s.fail(nil)
	options := SessionOptions{
		History: r.history, Fail: s.fail, RunInTurn: r.server.runInTurn,
		RequestMarker: func() { s.markers.requestMarker() }, ReportUnavailable: func(cause error) { r.failure.Store(&cause) },
	}
	if s.source, err = r.Connector.OpenSession(s.ctx, options); err != nil {
		return err
	}
	defer s.source.Close()
	r.queries.permits.releaseAll()
	r.history.forgetRecoveryMarkers()
	if err = s.source.Resume(); err == nil {
		r.hasResumed = true
		err = r.history.saveState() // The count of permits from a clean shutdown is now outdated.
	}
	if err != nil {
		s.fail(err)
		return err
	}
	return r.serveSession(s)
}

func (r *sessionRunner) serveSession(s *session) error {
	var tasks task.Group
	startTask := func(run func() error) {
		tasks.Go(r.Scheduler, func() error {
			s.fail(run())
			return nil
		})
	}
	startTask(func() error { return s.markers.emitMarkers(s.ctx, s.source) })
	for _, reader := range s.source.ListReaders() {
		startTask(func() error { return r.queries.serveQueries(s.ctx, s.queries, reader) })
	}
	r.current.Store(s)
	err := ErrStreamOutdated
	for errors.Is(err, ErrStreamOutdated) && s.ctx.Err() == nil {
		err = r.followStream(s)
	}
	r.current.Store(nil)
	s.fail(err)
	if _ = tasks.Wait(r.Scheduler); errors.Is(err, ErrStore) {
		return err
	}
	return context.Cause(s.ctx)
}

// followStream receives and applies the transactions of one stream.
func (r *sessionRunner) followStream(s *session) error {
	stream, err := s.source.OpenStream()
	if err != nil {
		return err
	}
	ctx, stop := context.WithCancelCause(s.ctx)
	sink := &Sink{scheduler: r.Scheduler, limits: r.limits, scratch: r.scratch, session: s, queue: newTransactionQueue(r.Scheduler), resumed: r.history.savedCursor}
	var receiving task.Group
	receiving.Go(r.Scheduler, func() error {
		stop(stream.Receive(ctx, sink))
		return nil
	})
	a := &applier{
		scheduler: r.Scheduler, limits: r.limits, server: r.server, history: r.history, watches: r.watches, commands: r.commands,
		session: s, stream: stream, queue: sink.queue, onMarker: r.recordMarker,
	}
	applyErr := a.run(ctx)
	stop(applyErr)
	_ = receiving.Wait(r.Scheduler)
	sink.release()
	cause := context.Cause(ctx)
	if errors.Is(applyErr, ErrStore) || errors.Is(applyErr, ErrDiscontinuous) {
		cause = applyErr // Neither may be lost to an earlier failure of the connection.
	}
	if err := stream.Close(cause); !errors.Is(cause, ErrStore) {
		return err
	}
	return cause
}

// recordMarker is called before the callers that wait for the marker id continue.
func (r *sessionRunner) recordMarker(id uint64, committed Position) {
	if r.failure.Swap(nil) != nil || id == 1 {
		r.Logger.Info("following "+r.DatabaseName, "position", committed.Sequence, "index", r.history.store.GetCommitted())
	}
	r.queries.metrics.recordMarker()
}

// saveUsedPermits lets the next process use the other permits at once. It is called after the last session.
func (r *sessionRunner) saveUsedPermits() error {
	if !r.hasResumed {
		return nil // The stored state still holds.
	}
	r.history.usedPermitCount = r.queries.permits.GetUsedCount()
	return r.history.saveState()
}
