package cdc

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"example.com/lodestar/internal/task"
)

const (
	// advanceInterval is the period at which a prepared session gets the log's cursor.
	advanceInterval = 100 * time.Millisecond
	// maxPrepareDelay is the longest time between two attempts to prepare a session.
	maxPrepareDelay = 2 * time.Second
)

var (
	errNotPrepared   = errors.New("the replica is opening its connections to the database")
	errNoCursor      = errors.New("the log has no position in the database's changes")
	errNewGeneration = errors.New("a family's generation has ended or started, and a stream from before that may not serve the next")
)

// preparation is one call of Connector.PrepareSession.
type preparation struct {
	// ctx becomes that of the session.
	ctx    context.Context
	fail   context.CancelCauseFunc
	source PreparedSession
	// initial is the state at whose cursor the stream started.
	initial State
}

// advanceTo passes the cursor of state to the session. It returns an error if that cannot continue state.
func (p *preparation) advanceTo(state *State) error {
	if state.Cursor.Anchor.IsZero() {
		return errNoCursor
	}
	// The replica may not have seen a generation that has started and ended since.
	if state.DiscardIndex != p.initial.DiscardIndex {
		return errNewGeneration
	}
	for _, family := range state.Families {
		isSame := func(earlier FamilyState) bool {
			return earlier.Name == family.Name && earlier.IsReadable && earlier.Generation == family.Generation
		}
		if family.IsReadable && !slices.ContainsFunc(p.initial.Families, isSame) {
			return errNewGeneration
		}
	}
	if err := context.Cause(p.ctx); err != nil {
		return err
	}
	return p.source.Advance(state.Cursor)
}

// keepIfCurrent returns p if it can continue state. Otherwise it closes p, which may be nil, and returns nil.
func (p *preparation) keepIfCurrent(state *State, logger *slog.Logger) *preparation {
	if p == nil {
		return nil
	}
	if err := p.advanceTo(state); err != nil {
		logger.Warn("the takeover needs new connections to the database", "cause", err)
		p.close(err)
		return nil
	}
	return p
}

// close does nothing if p is nil.
func (p *preparation) close(cause error) {
	if p != nil {
		p.fail(cause)
		p.source.Close()
	}
}

// preparer keeps a session prepared while the replica is inactive, so that a takeover needs neither a connection nor a new stream.
type preparer struct {
	*Options
	// state is the last one that the log has committed.
	state atomic.Pointer[[]byte]
	// current is nil unless a session is prepared, and failure then says why.
	current atomic.Pointer[preparation]
	failure atomic.Pointer[error]

	// stop is nil unless the task runs.
	stop  context.CancelFunc
	tasks task.Group
}

// followState starts the task unless it runs. The sessions end with ctx.
func (p *preparer) followState(ctx context.Context, state []byte) {
	if p.state.Store(&state); p.stop != nil {
		return
	}
	running, stop := context.WithCancel(ctx)
	p.stop = stop
	p.failure.Store(nil)
	p.tasks.Go(p.Scheduler, func() error {
		p.keepSessionPrepared(ctx, running)
		return nil
	})
}

// stopPreparing passes the prepared session, or nil, to the caller.
func (p *preparer) stopPreparing() *preparation {
	if p.stop != nil {
		p.stop()
		_ = p.tasks.Wait(p.Scheduler) // It returns no error.
		p.stop = nil
	}
	return p.current.Swap(nil)
}

func (p *preparer) checkEligible() error {
	if current := p.current.Load(); current != nil {
		if err := context.Cause(current.ctx); err != nil {
			return err
		}
		return current.source.CheckEligible()
	}
	if err := loadError(&p.failure); err != nil {
		return fmt.Errorf("cannot follow %s: %w", p.DatabaseName, err)
	}
	return errNotPrepared
}

// keepSessionPrepared returns when running ends, and leaves the session in p.current.
func (p *preparer) keepSessionPrepared(ctx, running context.Context) {
	for delay := minRetryDelay; running.Err() == nil; delay = min(2*delay, maxPrepareDelay) {
		startedAt := p.Scheduler.Now()
		prepared, err := p.prepareSession(ctx, running)
		if err == nil {
			p.current.Store(prepared)
			if err = p.advanceSession(running, prepared); err == nil {
				return
			}
			p.current.Store(nil)
			prepared.close(err)
		}
		if previous := p.failure.Swap(&err); running.Err() == nil && (previous == nil || (*previous).Error() != err.Error()) {
			p.Logger.Info("the replica is not prepared for a takeover", "cause", err)
		}
		// Without a cursor, an attempt costs the database nothing.
		if errors.Is(err, errNoCursor) || p.Scheduler.Now().Sub(startedAt) > maxPrepareDelay {
			delay = advanceInterval
		}
		p.Scheduler.Wait(delay, running.Done())
	}
}

func (p *preparer) loadState() (State, error) {
	state, err := p.Connector.DecodeState(*p.state.Load())
	if err == nil && state.Cursor.Anchor.IsZero() {
		err = errNoCursor
	}
	return state, err
}

// prepareSession is interrupted when running ends, but its result lasts until ctx does.
func (p *preparer) prepareSession(ctx, running context.Context) (_ *preparation, err error) {
	if _, err := p.loadState(); err != nil {
		return nil, err
	}
	prepared, finished := new(preparation), make(chan struct{})
	prepared.ctx, prepared.fail = context.WithCancelCause(ctx)
	var isFinished atomic.Bool
	defer close(finished)
	defer isFinished.Store(true)
	p.Scheduler.Go(func() {
		if p.Scheduler.Wait(task.Forever, finished, running.Done()) == 1 && !isFinished.Load() {
			prepared.fail(errNotPrepared)
		}
	})
	loadCursor := func() (Cursor, error) {
		state, err := p.loadState()
		prepared.initial = state
		return state.Cursor, err
	}
	if prepared.source, err = p.Connector.PrepareSession(prepared.ctx, PrepareOptions{Fail: prepared.fail, LoadCursor: loadCursor}); err != nil {
		prepared.fail(err)
		return nil, err
	}
	return prepared, nil
}

// advanceSession returns nil when running ends.
func (p *preparer) advanceSession(running context.Context, prepared *preparation) error {
	for running.Err() == nil {
		state, err := p.loadState()
		if err == nil {
			err = prepared.advanceTo(&state)
		}
		if err != nil {
			return err
		}
		p.Scheduler.Wait(advanceInterval, running.Done(), prepared.ctx.Done())
	}
	return nil
}
