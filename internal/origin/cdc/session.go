package cdc

import (
	"cmp"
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
	limits    *limitHolder
	source    Session
	// prepared is nil unless source is from it.
	prepared *preparation
	markers  *markerQueue
	queries  *queryQueue
	writes   writeTable
	// confirmed is closed once the session's connections may read and write rows.
	confirmed chan struct{}
	// mayQuery is set later, once the session is granted permits.
	mayQuery atomic.Bool
	// lag is the result of describeLag at the last marker.
	lag atomic.Pointer[error]
	// lastMarker is nil until one has been applied.
	lastMarker atomic.Pointer[marker]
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
	// prepared is nil, or becomes the next session.
	prepared *preparation
	// hasResumed is set once any session has replaced the stored count of permits.
	hasResumed bool
}

func (r *sessionRunner) getFailure() error { return loadError(&r.failure) }

func (r *sessionRunner) raiseTimeout(timeout time.Duration) time.Duration {
	return r.limits.Load().raiseTimeout(timeout)
}

// awaitSession returns the current session. It waits for one unless the last attempt has failed.
func (r *sessionRunner) awaitSession() (*session, error) {
	for startedAt := r.Scheduler.Now(); ; r.Scheduler.Wait(pollInterval) {
		if s := r.current.Load(); s != nil {
			return s, nil
		}
		if r.failure.Load() != nil || r.Scheduler.Now().Sub(startedAt) > r.raiseTimeout(sessionTimeout) {
			return nil, ErrDisconnected
		}
	}
}

// awaitConfirmedSession is awaitSession for a caller that uses the session's connections itself.
func (r *sessionRunner) awaitConfirmedSession() (*session, error) {
	s, err := r.awaitSession()
	if err == nil && r.Scheduler.Wait(r.raiseTimeout(sessionTimeout), s.confirmed, s.ctx.Done()) != 0 {
		return nil, ErrDisconnected
	}
	return s, err
}

// runSessions runs until ctx ends or the store fails.
func (r *sessionRunner) runSessions(ctx context.Context) error {
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		// An old copy of the data directory must not commit before the log has exposed it,
		// and a superseded origin must not end its successor's session (I10).
		if err := r.server.pollUntil(ctx, r.server.isConfirmed); err != nil {
			return err
		}
		if err := r.history.CommitRequests(); err != nil {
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
		// A successor may have ended the session. The next would find that its cursor has been passed, and replace the slot.
		if err := cmp.Or(task.Sleep(ctx, r.Scheduler, delay), r.server.confirmEpoch(ctx)); err != nil {
			return err
		}
	}
}

// runSession returns what ended the session.
func (r *sessionRunner) runSession(ctx context.Context) (err error) {
	s := &session{scheduler: r.Scheduler, limits: r.limits, markers: newMarkerQueue(r.Scheduler), queries: newQueryQueue(r.Scheduler), confirmed: make(chan struct{})}
	if s.prepared, r.prepared = r.prepared, nil; s.prepared != nil {
		s.ctx, s.fail = s.prepared.ctx, s.prepared.fail
		r.Scheduler.Go(func() {
			r.Scheduler.Wait(task.Forever, ctx.Done(), s.ctx.Done())
			s.fail(context.Cause(ctx))
		})
	} else {
		s.ctx, s.fail = context.WithCancelCause(ctx)
	}
	defer s.fail(nil)
	closeSession, err := r.openSession(s)
	if err != nil {
		return err
	}
	defer closeSession()
	var confirming task.Group
	defer func() {
		s.fail(err)
		_ = confirming.Wait(r.Scheduler) // Its error has ended the session.
	}()
	if s.prepared != nil {
		r.startConfirmation(s, &confirming)
	}
	r.history.forgetRecoveryMarkers()
	if err = s.source.Resume(); err == nil {
		r.hasResumed, r.history.usedPermitCount = true, AllPermits
		err = r.history.saveState() // The count of permits from a clean shutdown or a handover is now outdated.
	}
	if err != nil {
		return err
	}
	if s.prepared == nil {
		r.startConfirmation(s, &confirming)
	}
	return r.serveSession(s)
}

// openSession sets s.source.
func (r *sessionRunner) openSession(s *session) (closeSession func(), err error) {
	options := SessionOptions{
		History: r.history, Epoch: Epoch{r.history.store.GetLogID(), r.server.getEpoch()}, ConfirmEpoch: r.server.confirmEpoch,
		Fail: s.fail, RunInTurn: r.server.runInTurn, RaiseTimeout: r.raiseTimeout,
		RequestMarker: func() { s.markers.requestMarker() }, ReportUnavailable: func(cause error) { r.failure.Store(&cause) },
	}
	if s.prepared != nil {
		if s.source, err = s.prepared.source.Activate(options); err != nil {
			s.prepared.close(err)
		}
		return s.prepared.source.Close, err
	}
	if s.source, err = r.Connector.OpenSession(s.ctx, options); err != nil {
		return nil, err
	}
	r.queries.permits.releaseAll()
	return s.source.Close, nil
}

// startConfirmation closes s.confirmed once its connections, which must be open, may be used (I6, I10).
func (r *sessionRunner) startConfirmation(s *session, tasks *task.Group) {
	tasks.Go(r.Scheduler, func() error {
		var steps task.Group
		if s.prepared != nil {
			steps.Go(r.Scheduler, func() error { return r.fencePredecessors(s) })
		}
		if err := cmp.Or(r.server.confirmEpoch(s.ctx), steps.Wait(r.Scheduler)); err != nil {
			return err
		}
		close(s.confirmed)
		return nil
	})
}

func (r *sessionRunner) fencePredecessors(s *session) error {
	if err := s.prepared.source.Fence(); err != nil {
		s.fail(err)
		return err
	}
	r.queries.permits.releaseAll()
	return nil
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
	// Until the log has the state that the session has saved, a successor would trust an earlier count of permits (I6).
	resumedIndex := r.history.store.GetCommitted()
	tasks.Go(r.Scheduler, func() error {
		if r.server.awaitSequenced(s.ctx, resumedIndex) == nil && r.Scheduler.Wait(task.Forever, s.confirmed, s.ctx.Done()) == 0 {
			r.queries.permits.resumeQueries()
			s.mayQuery.Store(true)
		}
		return nil
	})
	for _, reader := range s.source.ListReaders() {
		startTask(func() error {
			if r.Scheduler.Wait(task.Forever, s.confirmed, s.ctx.Done()) != 0 {
				return nil
			}
			return r.queries.serveQueries(s.ctx, s.queries, reader)
		})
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
