package origin

import (
	"errors"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
)

const (
	drainPollInterval = 5 * time.Millisecond
	// writeDrainTimeout bounds the wait for accepted writes.
	writeDrainTimeout = 2 * time.Second
	// replyLinger lets the last acknowledgements reach distant regions.
	replyLinger = 150 * time.Millisecond
	// readDrainTimeout bounds the wait for reads, during which new misses wait.
	readDrainTimeout = 200 * time.Millisecond
)

var errDraining = errors.New("the origin is shutting down")

// drain is the state of a shutdown. The origin first refuses writes and finishes
// those that it has, while reads continue. It then suspends the sessions, so that
// admission keeps its permits and its waiters for the next run.
type drain struct {
	isStarted, isFinished bool
	startedAt, lastBusyAt clock.Instant
	suspendedAt           clock.Instant
}

// BeginDrain starts a shutdown.
func (s *Server) BeginDrain() {
	if !s.drain.isStarted {
		s.drain = drain{isStarted: true, startedAt: s.env.Now(), lastBusyAt: s.env.Now()}
		s.announceExit()
		s.advanceDrain()
	}
}

// announceExit stops the writers that are idle now. A write that they sent just before the exit would be unknown.
func (s *Server) announceExit() {
	for _, conn := range s.writerConns.listConns() {
		conn.Send(&wire.WriteReply{ID: wire.NoWriteID, Status: wire.WriteRefused, IsClosing: true})
	}
}

// IsDrained reports whether the process should exit now.
func (s *Server) IsDrained() bool { return s.drain.isFinished }

func (s *Server) advanceDrain() {
	d, now := &s.drain, s.env.Now()
	if s.writer.hasPendingWrites() {
		d.lastBusyAt = now
	}
	switch {
	case s.shares.suspendedRunID != 0:
		d.isFinished = s.shares.isIdle() && s.reader.pendingCount == 0 || now.Sub(d.suspendedAt) >= readDrainTimeout
	case now.Sub(d.lastBusyAt) < replyLinger && now.Sub(d.startedAt) < writeDrainTimeout:
	default:
		d.suspendedAt = now
		s.shares.suspendSessions(s.budget.settings.runID)
	}
	if !d.isFinished {
		s.env.After(drainPollInterval, s.advanceDrain)
	}
}

// checkWritable returns an error unless the server accepts writes.
func (s *Server) checkWritable() error {
	if s.drain.isStarted {
		return errDraining
	}
	return s.CheckReady()
}
