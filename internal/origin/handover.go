package origin

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
)

// Timers, in ticks of tickInterval.
const (
	// minSteadyTickCount is for how long a standby must have been eligible to replace an active replica that is not.
	minSteadyTickCount = 10
	// ineligibleTickCount is the time without progress at the database after which the active replica hands over.
	ineligibleTickCount = 5
	// startTickCount replaces it until the first progress of a run.
	startTickCount = 100
	// unreachableTickCount is the time without any client after which the active replica hands over to one that has some.
	unreachableTickCount = 30
	// The origin returns to the preferred replica once that has been eligible for minReturnTickCount.
	// Each return that lasts less than stableReturnDuration doubles that, up to maxReturnTickCount.
	minReturnTickCount   = 100
	maxReturnTickCount   = 3200
	stableReturnDuration = time.Minute
	// maxPeerTickCount is the age past which the reports of the other replicas are not used.
	maxPeerTickCount = 5
)

const promotionTimeout = 5 * time.Second

// handover is the active replica's part of an election.
type handover struct {
	// steadyTickCounts has the time for which each standby has been eligible.
	steadyTickCounts map[string]int
	// stuckTickCount is the time since the backend's last progress, and hasProgressed is set from its first.
	stuckTickCount int
	hasProgressed  bool
	// clientlessTickCount is the time for which lacksClients has held.
	clientlessTickCount int
	// promotion is nil unless one is in progress.
	promotion *promotion
}

type promotion struct {
	name string
	// isSaved is set once the store has name as the preferred replica.
	isSaved bool
	done    func(error)
}

// returnDelay keeps a preferred replica that fails repeatedly from interrupting the writes each time.
type returnDelay struct {
	tickCount   int
	hasReturned bool
	returnedAt  clock.Instant
}

func (e *election) handleActivation() {
	s, delay := e.server, &e.server.returnDelay
	if delay.hasReturned && s.env.Now().Sub(delay.returnedAt) < stableReturnDuration {
		*delay = returnDelay{tickCount: min(2*delay.tickCount, maxReturnTickCount)}
	} else {
		*delay = returnDelay{tickCount: minReturnTickCount}
	}
	s.closeRetiredConns()
	for _, r := range s.publisher.replicas {
		// The leader may be a round trip away, and held writes have deadlines.
		r.isLeader, r.sent = r.reportsLeader, s.publisher.sequenced
		s.publisher.handleConnect(r)
		s.publisher.sendBatches(r)
	}
	e.startReplicating()
	s.writer.handleTick()
}

// findSuccessor returns the best standby that has been eligible for minTickCount, or the empty string.
func (e *election) findSuccessor(minTickCount int) string {
	candidates := slices.DeleteFunc(slices.Clone(e.peers), func(peer wire.OriginReplica) bool {
		return peer.Eligibility != wire.Eligible || e.steadyTickCounts[peer.Name] < minTickCount
	})
	if len(candidates) == 0 || e.peerTickCount > maxPeerTickCount {
		return ""
	}
	slices.SortFunc(candidates, compareCandidates)
	return candidates[max(slices.IndexFunc(candidates, e.isReachable), 0)].Name
}

// isReachable reports whether peer has as many clients as this replica. One that has restarted at a new address
// reaches the log at once, but its clients reach it only after their DNS records have expired.
func (e *election) isReachable(peer wire.OriginReplica) bool {
	return !peer.HasClientCount || peer.ClientCount >= e.server.announcer.GetClientCount()
}

// lacksClients reports whether no client is connected to this replica, although some are to another.
func (e *election) lacksClients() bool {
	return e.server.announcer.GetClientCount() == 0 && slices.ContainsFunc(e.peers, func(peer wire.OriginReplica) bool { return peer.ClientCount > 0 })
}

func (e *election) isEligible(name string) bool {
	return e.peerTickCount <= maxPeerTickCount &&
		slices.ContainsFunc(e.peers, func(peer wire.OriginReplica) bool { return peer.Name == name && peer.Eligibility == wire.Eligible })
}

// checkProgress runs once a tick, and returns an error if a standby should replace this replica at once.
func (e *election) checkProgress() error {
	err := e.server.getReplicated().CheckEligible()
	if e.stuckTickCount++; err == nil {
		e.stuckTickCount, e.hasProgressed = 0, e.hasProgressed || e.server.publisher.isVerified
	}
	if e.stuckTickCount < ineligibleTickCount || !e.hasProgressed && e.stuckTickCount < startTickCount {
		err = nil
	}
	return cmp.Or(e.checkDisk(), err)
}

func (e *election) advanceHandover() {
	s := e.server
	for _, r := range s.options.Replicas {
		if e.steadyTickCounts[r.Name]++; !e.isEligible(r.Name) {
			e.steadyTickCounts[r.Name] = 0
		}
	}
	if e.clientlessTickCount++; !e.lacksClients() {
		e.clientlessTickCount = 0
	}
	cause, successor, preferred := e.checkProgress(), e.findSuccessor(minSteadyTickCount), e.getPreferred()
	switch {
	case cause != nil && successor != "":
		s.options.Logger.Error("handing over to a standby, because this replica makes no progress", "successor", successor, "cause", cause)
		s.shares.suspendSessions(s.runID)
		s.resignEpoch(successor)
	case s.drain.isStarted || !s.publisher.isVerified:
	case e.promotion != nil:
		e.advancePromotion()
	case e.clientlessTickCount >= unreachableTickCount &&
		slices.ContainsFunc(e.peers, func(peer wire.OriginReplica) bool { return peer.Name == successor && peer.ClientCount > 0 }):
		s.options.Logger.Warn("handing over to a standby, because no client reaches this replica", "successor", successor)
		s.startDrain(successor)
	case e.steadyTickCounts[preferred] >= s.returnDelay.tickCount &&
		slices.ContainsFunc(e.peers, func(peer wire.OriginReplica) bool { return peer.Name == preferred && e.isReachable(peer) }):
		s.options.Logger.Info("handing over to the preferred replica", "successor", preferred)
		s.returnDelay.hasReturned, s.returnDelay.returnedAt = true, s.env.Now()
		s.startDrain(preferred)
	}
}

// Promote makes the replica name the active and the preferred one, and then calls done in a turn. It needs the active replica.
func (s *Server) Promote(name string, done func(error)) {
	e := s.election
	if err := s.checkPromotion(name); err != nil {
		done(err)
		return
	}
	current := &promotion{name: name}
	e.promotion, current.done = current, s.failAtEndOfRun(func(err error) {
		e.promotion = nil
		done(err)
	})
	s.env.After(promotionTimeout, func() {
		current.done(fmt.Errorf("%s is not active after %v; if the log has committed it as the preferred replica, the origin moves there once it is ready", name, promotionTimeout))
	})
	var err error
	s.env.Go(func() { err = s.options.ReplicaStore.SavePreferredReplica(name) }, func() {
		if err != nil {
			s.fail(fmt.Errorf("save the preferred replica: %w", err))
			return
		}
		s.follower.state.Preferred, current.isSaved = name, true
		s.requestBudgetRecord()
	})
}

func (s *Server) checkPromotion(name string) error {
	switch e := s.election; {
	case e == nil:
		return errors.New("the origin has no standby: list its replicas in origin.replicas")
	case e.findReplica(name) < 0:
		return fmt.Errorf("%q is not a replica of this shard's origin", name)
	case s.checkWritable() != nil:
		return s.checkWritable()
	case e.promotion != nil:
		return fmt.Errorf("the promotion of %s is in progress", e.promotion.name)
	case name != e.getOwnName() && !e.isEligible(name):
		return fmt.Errorf("%s is not ready to take over: its /readyz gives the cause", name)
	default:
		return nil
	}
}

// advancePromotion hands over once the log has the preference. The successor would otherwise hand back.
func (e *election) advancePromotion() {
	switch current := e.promotion; {
	case !current.isSaved || e.server.isBudgetAwaitingLog():
	case current.name == e.getOwnName():
		current.done(nil)
	case e.isEligible(current.name):
		e.server.options.Logger.Info("handing over to a promoted replica", "successor", current.name)
		e.server.startDrain(current.name)
	}
}

// finishPromotion runs at the end of the run.
func (e *election) finishPromotion() {
	if current := e.promotion; current != nil && current.isSaved && e.server.options.Replicas[e.findReplica(current.name)].Address.HostPort == e.holder.Address {
		current.done(nil)
	}
}
