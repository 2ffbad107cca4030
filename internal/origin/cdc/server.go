package cdc

import (
	"context"
	"time"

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
	host      *host.Host
}

// publishCommit calls onPublish, unless it is nil, in the same turn.
func (s *server) publishCommit(batches []origin.Batch, onPublish func()) {
	s.env.Do(func() {
		if s.host.PublishCommit(batches); onPublish != nil {
			onPublish()
		}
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
