package origin

import (
	"errors"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
)

const (
	drainPollInterval = 5 * time.Millisecond
	// writeDrainTimeout bounds the wait for accepted writes.
	writeDrainTimeout = 2 * time.Second
	// replyLinger lets the last acknowledgements reach distant regions.
	replyLinger = 150 * time.Millisecond
	// readDrainTimeout bounds the wait for reads, during which new misses wait.
	readDrainTimeout = 200 * time.Millisecond
	// lastCommitTimeout bounds the wait for a HandoverPreparer and its commit.
	lastCommitTimeout = 300 * time.Millisecond
	// successorTimeout bounds the wait for another replica's claim, after which this one may claim again.
	successorTimeout = time.Second
)

var (
	errDraining    = errors.New("the origin is shutting down or handing over")
	errNoSuccessor = errors.New("the origin has resigned, and no replica has claimed the next epoch")
)

// drain is the state of a shutdown or a handover. The origin first refuses writes and finishes those that it has,
// while reads continue. It then suspends the sessions, so that admission keeps its permits and its waiters for
// the next run. An origin with standbys finally resigns, so that its successor need not wait for its silence.
type drain struct {
	isStarted, isFinished bool
	startedAt, lastBusyAt clock.Instant
	suspendedAt           clock.Instant
	// successor is empty unless a standby is known to be eligible.
	successor   string
	hasResigned bool
	resignedAt  clock.Instant
}

// BeginDrain starts a shutdown.
func (s *Server) BeginDrain() {
	s.isExiting = true
	switch {
	case s.election == nil:
		s.startDrain("")
	case s.publisher.epoch.granted > 0 || s.publisher.isVerified:
		s.startDrain(s.election.findSuccessor(0))
	}
}

func (s *Server) startDrain(successor string) {
	if !s.drain.isStarted {
		s.drain = drain{isStarted: true, startedAt: s.env.Now(), lastBusyAt: s.env.Now(), successor: successor}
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
func (s *Server) IsDrained() bool {
	d, now := &s.drain, s.env.Now()
	switch {
	case !s.isExiting:
		return false
	case s.election == nil:
		return d.isFinished
	case d.hasResigned: // The last replies, and the resignation, are on their way.
		return now.Sub(d.resignedAt) >= replyLinger/2 && now.Sub(d.lastBusyAt) >= replyLinger
	default:
		return !d.isStarted || s.env.hasEnded
	}
}

func (s *Server) advanceDrain() {
	d, now := &s.drain, s.env.Now()
	isWriting := s.writer.hasPendingWrites()
	if isWriting {
		d.lastBusyAt = now
	}
	switch {
	case s.shares.suspendedRunID != 0:
		d.isFinished = s.shares.isIdle() && s.reader.pendingCount == 0 || now.Sub(d.suspendedAt) >= readDrainTimeout
	// An origin with standbys keeps its connections open after its resignation.
	case (isWriting || s.election == nil && now.Sub(d.lastBusyAt) < replyLinger) && now.Sub(d.startedAt) < writeDrainTimeout:
	default:
		d.suspendedAt = now
		s.shares.suspendSessions(s.runID)
	}
	switch {
	case !d.isFinished:
		s.env.After(drainPollInterval, s.advanceDrain)
	case s.election != nil:
		s.prepareResignation()
	}
}

// prepareResignation resigns once the backend's last commit is sequenced.
func (s *Server) prepareResignation() {
	preparer, isPreparer := s.outbox.(HandoverPreparer)
	if !isPreparer || s.CheckReady() != nil {
		s.resignEpoch(s.drain.successor)
		return
	}
	s.env.After(lastCommitTimeout, func() { s.resignEpoch(s.drain.successor) })
	s.env.Go(preparer.PrepareHandover, func() { s.resignOnceSequenced(s.publisher.committed) })
}

func (s *Server) resignOnceSequenced(index keyspace.Index) {
	if s.publisher.sequenced >= index {
		s.resignEpoch(s.drain.successor)
	} else if !s.drain.hasResigned {
		s.env.After(drainPollInterval, func() { s.resignOnceSequenced(index) })
	}
}

// resignEpoch ends all reads and publishing. Without a drain before it, the accepted writes are unknown.
func (s *Server) resignEpoch(successor string) {
	d := &s.drain
	if d.hasResigned {
		return
	}
	d.isStarted, d.hasResigned, d.resignedAt, d.successor = true, true, s.env.Now(), successor
	if s.announceRole(); d.isFinished { // Clients turn to the successor once their connections close.
		s.retireClients(max(d.lastBusyAt.Add(replyLinger).Sub(d.resignedAt), replyLinger/4))
	}
	s.publisher.queryReplicas()
	s.env.After(successorTimeout, func() { s.endRun(errNoSuccessor) })
}

// checkWritable returns an error unless the server accepts writes.
func (s *Server) checkWritable() error {
	if s.drain.isStarted {
		return errDraining
	}
	return s.CheckReady()
}
