package origin

import (
	"fmt"
	"slices"
	"time"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/network/rpc"
)

// run is the state of one attempt at one epoch. A single origin's process has one run. A replica that loses
// its epoch starts another from its store, exactly as a new process would, so nothing of an epoch outlives it (I10).
type run struct {
	env *runEnv
	// runID is random, and not 0.
	runID uint64

	publisher   *publisher
	writer      writePath
	reader      *reader
	shares      *shareTable
	budget      budgetState
	exchange    *budgetExchange
	drain       drain
	writerConns connSet
	// election and follower are nil without standbys.
	election *election
	follower *follower
	// isBackendActive is set once the run has begun to activate the backend.
	isBackendActive bool
	// pendingReplies answer the operators' requests that the end of the run interrupts.
	pendingReplies []*func(error)
}

// runEnv runs no callback once its run has ended.
type runEnv struct {
	rpc.Env
	hasEnded bool
	// workCount counts the calls of Go whose work may be in progress.
	workCount int
}

func (e *runEnv) guardCallback(callback func()) func() {
	return func() {
		if !e.hasEnded {
			callback()
		}
	}
}

// After implements rpc.Env.
func (e *runEnv) After(delay time.Duration, callback func()) {
	e.Env.After(delay, e.guardCallback(callback))
}

// Defer implements rpc.Env.
func (e *runEnv) Defer(callback func()) { e.Env.Defer(e.guardCallback(callback)) }

// Go implements rpc.Env.
func (e *runEnv) Go(work, done func()) {
	if e.hasEnded {
		return
	}
	e.workCount++
	e.Env.Go(work, func() {
		if e.workCount--; !e.hasEnded {
			done()
		}
	})
}

// beginRun reads the store, which blocks.
func (s *Server) beginRun() error {
	outbox, err := s.outbox.LoadOutbox()
	if err != nil {
		return fmt.Errorf("load the outbox: %w", err)
	}
	logID := outbox.TrimPoint.LogID
	if err := logID.CheckShard(s.options.Shard); err != nil && logID != 0 {
		return fmt.Errorf("the origin's data is not this shard's: %w", err)
	}
	storedEpoch, _, err := s.options.Epochs.LoadEpoch()
	if err != nil {
		return fmt.Errorf("load the origin's epoch: %w", err)
	}
	s.run = run{env: &runEnv{Env: s.processEnv}, runID: s.processEnv.Random().Uint64() | 1, reader: &reader{server: s}}
	if err := s.setBackend(s.outbox, logID); err != nil {
		return err
	}
	s.shares = &shareTable{shares: make([]share, shareCount), logger: s.options.Logger, metrics: s.metrics}
	s.exchange = newBudgetExchange(s)
	if err := s.loadBudget(); err != nil {
		return err
	}
	s.publisher = newPublisher(s, outbox, storedEpoch)
	if s.options.HasStandbys() {
		s.election = &election{server: s, handover: handover{steadyTickCounts: map[string]int{}}}
		if s.follower, err = newFollower(s); err != nil {
			return fmt.Errorf("load the replica's state: %w", err)
		}
	}
	rpc.Repeat(s.env, tickInterval, s.handleTick)
	return nil
}

func (s *Server) loadBudget() (err error) {
	if s.shares.resumableRunID, err = s.startRun(); err != nil {
		return fmt.Errorf("load the origin's settings: %w", err)
	}
	return nil
}

// endRun makes an origin with standbys one of them, and ends any other.
func (s *Server) endRun(cause error) {
	if s.election == nil {
		s.fail(cause)
		return
	}
	s.options.Logger.Warn("the origin becomes a standby", "cause", cause)
	s.election.finishPromotion()
	for _, reply := range slices.Clone(s.pendingReplies) {
		(*reply)(cause)
	}
	s.closeLinks()
	s.env.hasEnded, s.publisher.batches = true, nil
	s.announceRole()
	s.scanner.Reset()
	s.retireClients(replyLinger)
	backend, isBackendActive := s.getReplicated(), s.isBackendActive
	// An activation may be in progress, and it must precede the deactivation. Requests that wait for the database need the latter.
	s.awaitCondition(func() bool { return !s.publisher.isActivating || s.env.workCount == 0 }, func() {
		s.processEnv.Go(func() {
			if isBackendActive {
				backend.Deactivate()
			}
		}, func() {
			s.awaitCondition(func() bool { return s.env.workCount == 0 && !s.scanner.IsReading() }, s.beginNextRun)
		})
	})
}

func (s *Server) awaitCondition(condition func() bool, next func()) {
	if condition() {
		next()
	} else {
		s.processEnv.After(drainPollInterval, func() { s.awaitCondition(condition, next) })
	}
}

func (s *Server) beginNextRun() {
	if s.isExiting {
		return
	}
	var err error
	sequenced, isWritable := s.publisher.sequenced, s.publisher.isVerified
	s.processEnv.Go(func() {
		if isWritable {
			err = s.outbox.TrimOutbox(sequenced)
		}
	}, func() {
		if err == nil && !s.isExiting && s.failure == nil {
			holder := s.election.holder
			if err = s.beginRun(); err == nil {
				s.election.holder = holder
			}
		}
		if err != nil {
			s.fail(err)
		}
	})
}

// failAtEndOfRun returns a function that calls done once: at its first call, or with an error if the run ends before.
func (s *Server) failAtEndOfRun(done func(error)) func(error) {
	reply := new(func(error))
	*reply = func(err error) {
		if index := slices.Index(s.pendingReplies, reply); index >= 0 {
			s.pendingReplies = slices.Delete(s.pendingReplies, index, index+1)
			done(err)
		}
	}
	s.pendingReplies = append(s.pendingReplies, reply)
	return *reply
}

func (s *Server) retireClients(linger time.Duration) {
	for _, conn := range s.writerConns.listConns() {
		s.retireConn(conn, linger)
	}
	for _, holder := range s.shares.sessions {
		s.retireConn(holder.conn, linger)
	}
}

// retireConn closes conn after linger, within which its last replies arrive. Its writes without one are unknown.
func (s *Server) retireConn(conn rpc.Conn, linger time.Duration) {
	if s.retiredConns.ranks[conn] == 0 {
		s.retiredConns.add(conn)
		s.processEnv.After(linger, func() { s.closeRetiredConn(conn) })
	}
}

func (s *Server) closeRetiredConn(conn rpc.Conn) {
	if s.retiredConns.ranks[conn] != 0 {
		conn.Close()
		s.HandleClose(conn, nil)
	}
}

// closeRetiredConns precedes an activation, so that no write is applied after a refusal with IsClosing.
func (s *Server) closeRetiredConns() {
	for _, conn := range s.retiredConns.listConns() {
		s.closeRetiredConn(conn)
	}
}

func (s *Server) closeLinks() {
	if s.publisher != nil {
		s.publisher.closeLinks()
	}
	for _, peer := range s.exchange.peers {
		peer.link.Close()
	}
	if s.follower != nil {
		s.follower.stop()
	}
}

func (s *Server) announceRole() {
	var activation wire.Activation
	isActive := 0.0
	if s.CheckReady() == nil {
		activation, isActive = wire.Activation{IsActive: true, Epoch: s.publisher.epoch.held}, 1
	}
	s.announcer.Announce(activation)
	s.metrics.isActive.Set(isActive)
	s.metrics.epoch.Set(float64(activation.Epoch))
}
