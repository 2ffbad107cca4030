package cdc

import (
	"context"
	"time"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/host"
	"example.com/lodestar/internal/task"
)

// pollInterval is the period of each wait that no signal ends.
const pollInterval = 5 * time.Millisecond

// server is the origin's state machine as a task reaches it, which is in turns.
type server struct {
	env       rpc.Env
	scheduler task.Scheduler
	// started is closed once host is set.
	started chan struct{}
	host    *host.Host
}

// publishCommit calls onPublish, unless it is nil, in the same turn. It returns the last sequenced index.
func (s *server) publishCommit(batches []origin.Batch, onPublish func()) (sequenced keyspace.Index) {
	s.env.Do(func() {
		if len(batches) > 0 {
			s.host.PublishCommit(batches)
		}
		if sequenced = s.host.GetSequenced(); onPublish != nil {
			onPublish()
		}
	})
	return sequenced
}

func (s *server) awaitSequenced(ctx context.Context, index keyspace.Index) error {
	return s.pollUntil(ctx, func() (isSequenced bool) {
		s.env.Do(func() { isSequenced = s.host.GetSequenced() >= index })
		return isSequenced
	})
}

// hasLogRoom reports whether the unsequenced records have less than maxBytes.
func (s *server) hasLogRoom(maxBytes int) (hasRoom bool) {
	s.env.Do(func() { hasRoom = s.host.GetUnsequencedBytes() < maxBytes })
	return hasRoom
}

func (s *server) runInTurn(callback func(*host.Host)) {
	s.env.Do(func() { callback(s.host) })
}

func (s *server) isConfirmed() (isConfirmed bool) {
	s.env.Do(func() { isConfirmed = s.host.CheckConfirmed() == nil })
	return isConfirmed
}

func (s *server) getEpoch() (epoch wire.OriginEpoch) {
	s.env.Do(func() { epoch = s.host.GetEpoch() })
	return epoch
}

// confirmEpoch implements SessionOptions.ConfirmEpoch.
func (s *server) confirmEpoch(ctx context.Context) error {
	var checkInTurn func() bool
	s.env.Do(func() { checkInTurn = s.host.RequestConfirmation() })
	return s.pollUntil(ctx, func() (isConfirmed bool) {
		s.env.Do(func() { isConfirmed = checkInTurn != nil && checkInTurn() })
		return isConfirmed
	})
}

// awaitLog waits while the log is far behind.
func (s *server) awaitLog(ctx context.Context) error {
	return s.pollUntil(ctx, func() bool { return s.hasLogRoom(MaxUnsequencedBytes) })
}

func (s *server) pollUntil(ctx context.Context, condition func() bool) error {
	for !condition() {
		if err := task.Sleep(ctx, s.scheduler, pollInterval); err != nil {
			return err
		}
	}
	return nil
}
