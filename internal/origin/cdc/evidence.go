package cdc

import (
	"context"
	"errors"
	"slices"
	"time"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/task"
)

// Each proof, fill, acknowledgement and export passes awaitProgress. docs/concepts/guarantees.md lists the facts that it establishes.

// EvidenceTimeout is the age from which evidence proves nothing.
const EvidenceTimeout = 2 * time.Second

// ErrBehind means that a marker was not confirmed and applied within EvidenceTimeout.
var ErrBehind = errors.New("decoding of the database's changes is behind")

// awaitProgress returns a published index, once it is known that:
//   - the session's server had not been replaced at the time of the call;
//   - each commit that was visible before the call has its records, or a discard of its family, up to that index.
//     Of the lagging families, that holds only for keys. Of the suspended ones, it holds once their generations continue.
func (s *session) awaitProgress(keys ...[]byte) (markerProgress, error) {
	startedAt := s.scheduler.Now()
	hasTimeLeft := func() bool { return s.scheduler.Now().Sub(startedAt) < s.limits.Load().raiseTimeout(EvidenceTimeout) }
	for hasTimeLeft() {
		requestedAt := s.scheduler.Now()
		m, firstIndex := s.markers.requestMarkerForKeys(keys)
		if err := s.awaitMarker(m); err != nil {
			s.markers.withdrawKeys(m, firstIndex, len(keys))
			if s.scheduler.Now().Sub(requestedAt) >= EvidenceTimeout && hasTimeLeft() {
				continue
			}
			return markerProgress{}, err
		}
		if keys = slices.DeleteFunc(slices.Clone(keys), func(key []byte) bool { return !m.deferredKeys[string(key)] }); len(keys) == 0 {
			return m.progress, nil
		}
	}
	return markerProgress{}, errLagging
}

// awaitMarker takes a marker that the caller has just requested.
func (s *session) awaitMarker(m *marker) error {
	deadline, confirm := s.scheduler.Now().Add(EvidenceTimeout), s.source.BeginConfirmation()
	if err := AwaitEvent(s.ctx, s.scheduler, m.committed, deadline); err != nil {
		return err
	}
	if err := confirm(m.seen, deadline); err != nil {
		return err
	}
	return AwaitEvent(s.ctx, s.scheduler, m.applied, deadline)
}

// awaitEvidence is awaitProgress that also waits until no family lags.
func (s *session) awaitEvidence() (keyspace.Index, error) {
	for {
		if progress, err := s.awaitProgress(); err != nil || len(progress.LaggingFamilies) == 0 {
			return progress.Index, err
		}
	}
}

// AwaitEvent returns nil once event is closed, ErrBehind at deadline, or ErrDisconnected when ctx, which is a session's, ends.
func AwaitEvent(ctx context.Context, scheduler task.Scheduler, event <-chan struct{}, deadline time.Time) error {
	switch scheduler.Wait(deadline.Sub(scheduler.Now()), event, ctx.Done()) {
	case 0:
		return nil
	case task.TimedOut:
		return ErrBehind
	default:
		return ErrDisconnected
	}
}
