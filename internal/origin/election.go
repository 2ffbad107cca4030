package origin

import (
	"cmp"
	"errors"
	"slices"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/network/rpc"
)

// Timers, in ticks of tickInterval.
const (
	// diskStallTickCount is the time without the end of any write after which the disk counts as stalled.
	diskStallTickCount = 7
	// fallbackTickCount is the vacancy after which any complete store may claim, although it does not follow the database.
	fallbackTickCount = 100
	// vacancyTickCount is for how long a leader's report of a vacancy is used.
	vacancyTickCount = 2
	// claimDelayTickCount is the vacancy for which a successor without clients waits. It may be the former process of a moved replica, whose name it shares.
	claimDelayTickCount = 5
)

var errDiskStalled = errors.New("a write to the origin's disk has not ended for 700 ms")

// election decides when a standby claims the epoch. The replicas hear of each other only through the log's
// leader, so each that is considered can publish. Nothing here bears on safety, which rests on the claim (I10).
type election struct {
	server *Server
	// holder is the last that the log has reported.
	holder wire.EpochHolder
	// peers holds the leader's last reports of the other replicas, peerTickCount ticks ago.
	peers         []wire.OriginReplica
	peerTickCount int
	// vacancy is the leader's last reply, if that reported one. vacantTickCount is the age of the first.
	vacancy         *wire.EpochReply
	vacantTickCount int

	acceptsCommits, isReplicating, isApplyingEdit bool
	// endedWriteCount has not changed for stalledTickCount ticks with a write in progress.
	endedWriteCount  uint64
	stalledTickCount int

	handover
}

func (e *election) getOwnName() string {
	return e.server.options.Replicas[e.server.options.ReplicaIndex].Name
}

func (e *election) findReplica(name string) int {
	return slices.IndexFunc(e.server.options.Replicas, func(r ReplicaAddress) bool { return r.Name == name })
}

// findHolder returns the address of the holder, if it is another configured replica.
func (e *election) findHolder() (_ rpc.Address, isFound bool) {
	for index, r := range e.server.options.Replicas {
		if r.Address.HostPort == e.holder.Address && index != e.server.options.ReplicaIndex {
			return r.Address, true
		}
	}
	return rpc.Address{}, false
}

// getPreferred returns the last promoted replica, or else the first.
func (e *election) getPreferred() string {
	return e.server.options.Replicas[max(e.findReplica(e.server.follower.state.Preferred), 0)].Name
}

func (e *election) getOwnRank() int {
	if e.getOwnName() == e.getPreferred() {
		return 0
	}
	return 1 + e.server.options.ReplicaIndex
}

// compareCandidates orders the better candidate first. It uses only the reports: replicas whose outboxes or
// config files disagree on the order would otherwise wait for each other.
func compareCandidates(first, second wire.OriginReplica) int {
	clientOrder := 0
	if first.HasClientCount && second.HasClientCount {
		clientOrder = cmp.Compare(min(second.ClientCount, 1), min(first.ClientCount, 1))
	}
	return cmp.Or(cmp.Compare(second.Eligibility, first.Eligibility), clientOrder, cmp.Compare(first.Rank, second.Rank), cmp.Compare(first.Name, second.Name))
}

func (e *election) checkDisk() error {
	if e.stalledTickCount >= diskStallTickCount {
		return errDiskStalled
	}
	if check := e.server.options.CheckDisk; check != nil {
		return check()
	}
	return nil
}

// checkStandby returns why the replica is not wire.Eligible, or not yet ready.
func (e *election) checkStandby() error {
	s := e.server
	if s.drain.isStarted || s.env.hasEnded {
		return errors.New("the origin is becoming a standby")
	}
	if err := cmp.Or(e.checkDisk(), s.follower.checkCaughtUp()); err != nil {
		return err
	}
	if e.findUnanimousEdit() != 0 { // A rolling restart ends with its edit in force.
		return errApplyingEdit
	}
	return s.getReplicated().CheckEligible()
}

// getEligibility takes whether the store is current.
func (e *election) getEligibility(isCurrent bool) wire.Eligibility {
	s := e.server
	switch {
	case !isCurrent || s.isExiting || s.drain.isStarted || e.checkDisk() != nil:
		return wire.Ineligible
	case s.getReplicated().CheckEligible() == nil:
		return wire.Eligible
	// Another replica would have to reopen its stream, and might find a gap.
	case e.holder.Epoch == 0 || e.holder.Address == s.options.Address || e.vacantTickCount >= fallbackTickCount:
		return wire.EligibleAsFallback
	default:
		return wire.Ineligible
	}
}

// buildReport returns the zero value without standbys.
func (s *Server) buildReport() wire.OriginReplica {
	e := s.election
	if e == nil {
		return wire.OriginReplica{}
	}
	isCurrent := s.publisher.epoch.granted > 0 || s.follower.checkCaughtUp() == nil
	return wire.OriginReplica{
		Name: e.getOwnName(), Eligibility: e.getEligibility(isCurrent), Rank: e.getOwnRank(), Stored: s.publisher.sequenced,
		HasResigned: s.drain.hasResigned, Successor: s.drain.successor, HasClientCount: true, ClientCount: s.announcer.GetClientCount(),
		PendingEdit: s.getPendingEdit(),
	}
}

func (e *election) handleReply(r *replica, reply *wire.EpochReply) {
	s := e.server
	if e.acceptsCommits = e.acceptsCommits || reply.AcceptsCommits; s.publisher.isVerified {
		e.startReplicating()
	} else {
		s.follower.handleHead(reply)
	}
	if isFromLeader := reply.IsProvisional || len(reply.Replicas) > 0; !isFromLeader || reply.Holder.Epoch < e.holder.Epoch {
		return
	}
	e.peers, e.peerTickCount = slices.DeleteFunc(reply.Replicas, func(peer wire.OriginReplica) bool {
		return peer.Name == e.getOwnName() || e.findReplica(peer.Name) < 0
	}), 0
	// A leader of an earlier release reports no vacancy, and ignores a claim while the holder runs.
	if reply.IsVacant || r.link.GetVersion() < wire.Version5 {
		e.vacancy = reply
	} else {
		e.vacancy, e.vacantTickCount = nil, 0
	}
}

// startReplicating does so once the log can take replicated commits in this run's epoch.
func (e *election) startReplicating() {
	s, p := e.server, e.server.publisher
	if !e.isReplicating && e.acceptsCommits && p.epoch.granted > 0 && (p.epoch.held > 0 || !p.isVerified) {
		e.isReplicating = true
		s.options.ReplicaStore.StartReplicating()
		s.requestBudgetRecord() // It makes a deposed origin drop its outbox.
	}
}

// tryClaim claims the epoch if it is vacant, and this replica is the one that should.
func (e *election) tryClaim() {
	s, vacancy := e.server, e.vacancy
	if vacancy == nil || vacancy.Holder.Epoch < e.holder.Epoch || e.peerTickCount > vacancyTickCount || s.publisher.epoch.granted > 0 {
		return
	}
	isCurrent := s.follower.isIdleAndComplete() && s.publisher.hasRecordsThrough(vacancy.Head.Index, vacancy.HeadEpoch)
	own := wire.OriginReplica{Name: e.getOwnName(), Eligibility: e.getEligibility(isCurrent), Rank: e.getOwnRank(), HasClientCount: true, ClientCount: s.announcer.GetClientCount()}
	isBest := !slices.ContainsFunc(e.peers, func(peer wire.OriginReplica) bool { return compareCandidates(peer, own) < 0 })
	isSuccessor := vacancy.Successor == own.Name && (!e.lacksClients() || e.vacantTickCount >= claimDelayTickCount)
	if own.Eligibility != wire.Ineligible && (isSuccessor || vacancy.Successor == "" && isBest) &&
		s.publisher.verifyHead(vacancy.Head, vacancy.HeadEpoch, vacancy.Holder) {
		s.publisher.epoch.confirmedAt = max(s.publisher.epoch.confirmedAt, clock.Instant(vacancy.SentAt))
		s.publisher.claimEpoch(vacancy)
	}
}

func (e *election) handleTick() {
	s := e.server
	startedCount, endedCount := s.options.ReplicaStore.GetWriteCounts()
	if e.stalledTickCount++; startedCount == endedCount || endedCount != e.endedWriteCount {
		e.endedWriteCount, e.stalledTickCount = endedCount, 0
	}
	if e.peerTickCount++; e.vacancy != nil {
		e.vacantTickCount++
	}
	s.announcer.HandleTick()
	s.follower.handleTick()
	if s.publisher.epoch.granted > 0 && !s.drain.hasResigned {
		e.advanceHandover()
		e.applyUnanimousEdit()
	}
}
