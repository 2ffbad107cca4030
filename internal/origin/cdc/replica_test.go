package cdc

import (
	"context"
	"errors"
	"testing"

	"example.com/lodestar/internal/task"
)

// savingStream calls onSave before a batch would be saved, and then ends the stream.
type savingStream struct {
	Stream
	onSave func()
}

func (s savingStream) AwaitReplicated(_, _ Sequence) error {
	s.onSave()
	return ErrDisconnected
}

// The successor uses the other permits at once.
func TestHandoverSavesThePermitsInUse(t *testing.T) {
	const usedCount = 7
	scheduler := task.System{}
	b := &Backend{
		history: &History{scheduler: scheduler}, sessions: new(sessionRunner), commands: newCommandQueue(scheduler), Permits: &PermitGate{scheduler: scheduler, budget: 100},
	}
	s := &session{ctx: t.Context(), fail: func(error) {}}
	s.mayQuery.Store(true)
	b.sessions.current.Store(s)
	b.Permits.TakePermits(usedCount)
	b.PrepareHandover() // No applier runs, so it leaves its command in the queue.

	savedCount := 0
	a := &applier{session: s, history: b.history, stream: savingStream{onSave: func() { savedCount = b.history.usedPermitCount }}}
	if err := b.commands.runCommand(a); !errors.Is(err, ErrDisconnected) || savedCount != usedCount {
		t.Errorf("the saved count is %d with error %v, expected %d and the stream's error", savedCount, err, usedCount)
	}
	if count := b.Permits.TakePermits(1); count != 0 {
		t.Errorf("TakePermits = %d after the count was saved, expected 0", count)
	}
}

type emptyStateConnector struct{ Connector }

func (emptyStateConnector) DecodeState([]byte) (State, error) { return State{}, nil }

func (emptyStateConnector) DescribeFamilies() []FamilyDescription { return nil }

// A store without a state has no count of them, so all may be in use.
func TestActivationKeepsThePredecessorsPermitsInUse(t *testing.T) {
	a, sink := newTestApplier(t)
	a.history.connector, a.history.scheduler = emptyStateConnector{}, task.System{}
	ctx, cancel := context.WithCancel(t.Context())
	cancel() // The activation's tasks end at once.
	b := &Backend{
		ctx: ctx, history: a.history, limits: sink.limits, sessions: &sessionRunner{Options: new(Options)}, preparer: new(preparer), server: new(server),
		Permits: &PermitGate{scheduler: task.System{}, budget: 100},
	}
	requireNoError(t, b.Activate(1))
	requireNoError(t, b.activation.Load().tasks.Wait(task.System{}))
	b.Permits.resumeQueries()
	if count := b.Permits.TakePermits(1); count != 0 {
		t.Errorf("TakePermits = %d after the activation, expected 0", count)
	}
}
