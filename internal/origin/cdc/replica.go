package cdc

import (
	"context"
	"errors"
	"fmt"
	"time"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/task"
)

const (
	// maxContactDelay is how long a marker's statement may take before the active replica offers to hand over.
	maxContactDelay = 500 * time.Millisecond
	// handoverTimeout is how long queries stay suspended for a handover that does not happen.
	handoverTimeout = 2 * time.Second
)

var errNoContact = fmt.Errorf("the database has not answered for %v", maxContactDelay)

var (
	_ origin.Replicated       = (*Backend)(nil)
	_ origin.HandoverPreparer = (*Backend)(nil)
)

// activation is the time for which a replica is the active one.
type activation struct {
	ctx   context.Context
	stop  context.CancelFunc
	tasks task.Group
}

// IsActive reports whether the replica is the one that commits.
func (b *Backend) IsActive() bool { return b.activation.Load() != nil }

// Follow implements origin.Replicated.
func (b *Backend) Follow(state []byte) { b.preparer.followState(b.ctx, state) }

// CheckEligible implements origin.Replicated. The active replica does not count a slow stream or applier: a successor would repeat that work.
func (b *Backend) CheckEligible() error {
	if !b.IsActive() {
		return b.preparer.checkEligible()
	}
	switch s := b.sessions.current.Load(); {
	case s == nil:
		return errors.Join(ErrDisconnected, b.sessions.getFailure())
	case s.markers.getStatementAge() > maxContactDelay:
		return errNoContact
	default:
		return nil
	}
}

// Activate implements origin.Replicated. An active replica continues, and its next session has the new epoch.
func (b *Backend) Activate(wire.OriginEpoch) error {
	if b.IsActive() {
		return nil
	}
	prepared := b.preparer.stopPreparing()
	state, err := b.history.loadState()
	if err != nil {
		prepared.close(err)
		return fmt.Errorf("load the position in the changes of %s: %w", b.sessions.DatabaseName, err)
	}
	b.Permits.resetUsedCount(state.UsedPermitCount)
	b.sessions.prepared, b.sessions.hasResumed = prepared.keepIfCurrent(&state, b.sessions.Logger), false
	b.sessions.failure.Store(nil)
	a, scheduler := new(activation), b.history.scheduler
	a.ctx, a.stop = context.WithCancel(b.ctx)
	b.activation.Store(a)
	a.tasks.Go(scheduler, func() error {
		b.NewPruner().runPasses(a.ctx)
		return nil
	})
	a.tasks.Go(scheduler, func() error {
		b.runSessions(a.ctx)
		return nil
	})
	return nil
}

func (b *Backend) runSessions(ctx context.Context) {
	defer func() { b.sessions.prepared.close(ErrDisconnected) }()
	if b.history.scheduler.Wait(task.Forever, b.server.started, ctx.Done()) != 0 {
		return
	}
	if err := b.sessions.runSessions(ctx); errors.Is(err, ErrStore) {
		b.server.env.Do(func() { b.server.host.Fail(err) })
	} else if b.ctx.Err() != nil {
		if err := b.sessions.saveUsedPermits(); err != nil {
			b.sessions.Logger.Warn("cannot record the clean shutdown; the next start delays its first queries by a second", "error", err)
		}
	}
}

// Deactivate implements origin.Replicated.
func (b *Backend) Deactivate() {
	a, scheduler := b.activation.Swap(nil), b.history.scheduler
	if a == nil {
		return
	}
	a.stop()
	_ = a.tasks.Wait(scheduler) // They return no error.
	b.sessions.failure.Store(&origin.ErrStandby)
	b.commands.clearCommands()
	for b.history.exportCount.Load() > 0 {
		scheduler.Wait(pollInterval)
	}
}

// PrepareHandover implements origin.HandoverPreparer. It ends the session's queries, so that the successor may use the other permits at once.
func (b *Backend) PrepareHandover() {
	s, scheduler := b.sessions.current.Load(), b.history.scheduler
	if s == nil {
		return
	}
	saved := b.commands.addCommand(func(a *applier) error {
		if a.session != s || !s.mayQuery.Load() {
			return nil // Queries of a predecessor may be running.
		}
		b.history.usedPermitCount = b.Permits.suspendQueries()
		scheduler.Go(func() {
			scheduler.Wait(handoverTimeout, s.ctx.Done())
			s.fail(errors.New("a handover was prepared, but has not happened"))
		})
		return a.saveBatch()
	})
	scheduler.Wait(maxContactDelay, saved.done, s.ctx.Done())
}

// limitToActivation returns a context that also ends with the current activation.
func (b *Backend) limitToActivation(parent context.Context) (context.Context, context.CancelCauseFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	a, scheduler := b.activation.Load(), b.history.scheduler
	if a == nil {
		cancel(origin.ErrStandby)
		return ctx, cancel
	}
	scheduler.Go(func() {
		scheduler.Wait(task.Forever, a.ctx.Done(), ctx.Done())
		cancel(origin.ErrStandby)
	})
	return ctx, cancel
}
