package changelog

import (
	"cmp"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"example.com/lodestar/internal/changelog/storage"
	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
)

// recoveryPhase is how far a replica trusts its disk. It cannot tell whether that is
// old (I8), so every start passes through all the phases, in order.
type recoveryPhase uint8

const (
	// phaseUnverified takes no part in Raft: even an acknowledgement could give a deposed
	// leader a quorum. The replica learns the highest term and log position that it could
	// have promised, from every other replica, from a leader that commits without it,
	// or from the record of a stop that a witness confirms.
	phaseUnverified recoveryPhase = iota
	// phaseVerified follows leaders of that term or later. It does not campaign, and it
	// votes only for a candidate whose log reaches that position.
	phaseVerified
	// In phaseCaughtUp the replica's own log reaches that position, so Raft's rules suffice.
	phaseCaughtUp
)

// recovery enforces I8.
type recovery struct {
	phase recoveryPhase
	// runID tells this run's confirmations and reads from those of earlier runs.
	runID     uint64
	startedAt clock.Instant
	// endedStopID is that of a stop whose witness was an earlier run that has exited, or 0.
	endedStopID uint64
	// confirmedPosition is the leader's last position in a Confirmation, that of a witnessed stop, the last one that statuses showed, or nil.
	confirmedPosition *storage.LogPosition
	// isListAnnounced is true once the operator has confirmed Options.Replicas in this run (SetLogReplicas).
	isListAnnounced bool
	// stopRecord is that of the previous run, or nil. It is nil once this run is verified, or no witness can hold that stop.
	stopRecord *storage.StopRecord
}

func (r *recovery) isVerified() bool { return r.phase != phaseUnverified }

func (r *recovery) isCaughtUp() bool { return r.phase == phaseCaughtUp }

// getRequiredPosition returns a position that covers every committed entry that
// this replica may have acknowledged before it started, if one is known. The
// position falls when a peer turns out to have lost entries that were never
// durable, since no log could reach it otherwise.
func (r *raftDriver) getRequiredPosition() (required storage.LogPosition, isKnown bool) {
	confirmed, needsSpare := r.recovery.confirmedPosition, r.needsStatusOfSpare()
	for _, p := range r.peers {
		if p.leastPosition.Compare(required) > 0 && (needsSpare || !r.isSpare(p.rank)) {
			required = p.leastPosition
		}
	}
	isKnown = r.hasHeardAllVoters() && r.doPeersShareList() && r.findReplacedPeer() == nil && r.recovery.stopRecord == nil
	if confirmed != nil && (!isKnown || confirmed.Compare(required) < 0) {
		return *confirmed, true
	}
	return required, isKnown
}

// hasHeardAllVoters reports whether every replica that any known log allows in a quorum has sent a status, and most
// of them hold this log. No other can have become a voter: a quorum of these would have logged that, on two disks.
func (r *raftDriver) hasHeardAllVoters() bool {
	ranks := r.getRequiredRanks()
	for _, p := range r.peers {
		if p.status != nil && p.status.LogID == r.storage.LogID {
			ranks |= cmp.Or(rankSet(p.status.RequiredRanks), r.getRegularRanks())
		}
	}
	if !r.needsStatusOfSpare() {
		ranks &= r.getRegularRanks()
	}
	heard := rankSet(1) << r.options.ReplicaIndex
	sameLog, needsSpare := heard, ranks&^r.getRegularRanks() != 0
	for _, p := range r.peers {
		if p.status == nil || p.status.IsAwaitingWitness || isHoldingStop(p.status.Witnessed, r.options.ReplicaIndex) || needsSpare && p.status.SpareHostPort != r.getSpareHostPort() {
			continue
		}
		if heard |= 1 << p.rank; p.status.LogID == r.storage.LogID {
			sameLog |= 1 << p.rank
		}
	}
	return r.storage.LogID != 0 && ranks&^heard == 0 && (sameLog&ranks).count() > ranks.count()/2
}

func (r *raftDriver) advanceRecovery() {
	if r.recovery.isCaughtUp() || r.stop != nil {
		return
	}
	required, isKnown := r.getRequiredPosition()
	if !isKnown {
		return
	}
	r.recovery.confirmedPosition = &required // A later membership may need a status that never comes.
	if !r.recovery.isVerified() {
		var term uint64
		for _, p := range r.peers {
			if p.status != nil && p.status.LogID == r.storage.LogID {
				term = max(term, p.status.Term)
			}
		}
		r.finishVerification(term)
	}
	if r.storage.GetLastPosition().Compare(required) >= 0 {
		r.recovery.phase = phaseCaughtUp
		r.options.Logger.Info("caught up", "term", r.storage.CurrentTerm, "head", r.storage.Applied.Head)
	}
}

// finishVerification starts Raft. The replica may have lost a vote in any term
// through highestTerm, so it treats its vote in that term as cast.
func (r *raftDriver) finishVerification(highestTerm uint64) {
	r.storage.CurrentTerm = max(r.storage.CurrentTerm, highestTerm)
	r.storage.Vote = uint64(r.storage.MemberID)
	r.storage.SaveHardState()
	r.recovery.phase = phaseVerified
	if r.recovery.stopRecord != nil {
		r.recovery.stopRecord = nil
		r.storage.RemoveStopRecord()
	}
	r.startNode()
	r.broadcastStatus()
	r.listener.requestDelivery()
}

func (r *raftDriver) canVoteFor(request *raftpb.Message) bool {
	if r.recovery.isCaughtUp() {
		return true
	}
	required, isKnown := r.getRequiredPosition()
	return isKnown && storage.LogPosition{Term: request.GetLogTerm(), Index: request.GetIndex()}.Compare(required) >= 0
}

func (r *raftDriver) handleConfirmation(confirmation *wire.Confirmation) error {
	if r.recovery.isVerified() || r.stop != nil || confirmation.RunID != r.recovery.runID {
		return nil
	}
	if err := cmp.Or(confirmation.PartitionCount.Validate(), confirmation.LogID.CheckShard(r.options.Shard)); err != nil {
		return err
	}
	if confirmation.LogID != r.storage.LogID {
		r.storage.Identity = storage.Identity{LogID: confirmation.LogID, PartitionCount: confirmation.PartitionCount}
		r.storage.CurrentTerm, r.storage.Vote = 0, 0
		r.storage.ResetTo(storage.AppliedState{Members: make(storage.Membership, r.options.countRegularReplicas())})
		r.discardIncarnationsOfFormerLog()
		r.replaceMemberID("the directory does not hold the leader's log")
		for _, p := range r.peers {
			p.status = nil // its position was judged against another log
		}
	}
	r.recovery.confirmedPosition = &storage.LogPosition{Term: confirmation.Term, Index: confirmation.LastIndex}
	r.finishVerification(confirmation.Term)
	return nil
}

// replaceMemberID makes the leader replace this replica's member (repairMembership).
func (r *raftDriver) replaceMemberID(reason string) {
	rank := r.options.ReplicaIndex
	r.storage.MemberID = storage.NewRejoinedMemberID(rank, r.options.Replicas[rank].HostPort, r.env.Random().Uint32())
	r.storage.SaveCheckpoint()
	r.metrics.rejoins.Inc()
	r.options.Logger.Warn("rejoining as a new member", "reason", reason, "member", fmt.Sprintf("%x", r.storage.MemberID))
}

// addAcknowledgedPosition puts the last entry that the recipient acknowledged
// into two fields that a heartbeat does not use. LogTerm is 0 if it is trimmed.
func (r *raftDriver) addAcknowledgedPosition(heartbeat *raftpb.Message) {
	index := r.getProgress(storage.MemberID(heartbeat.GetTo())).Match
	term, _ := r.storage.Term(index)
	heartbeat.Index, heartbeat.LogTerm = new(index), new(term)
}

// checkAcknowledgedEntries reports whether Raft may receive heartbeat. If the
// replica has lost an entry that it acknowledged, the heartbeat would commit a
// missing or different entry and the leader would never send the right one, so
// the replica rejoins. It keeps its log, which the leader then extends or corrects.
func (r *raftDriver) checkAcknowledgedEntries(heartbeat *raftpb.Message) bool {
	r.processReadyStates() // brings the storage up to date with this turn's messages
	index := heartbeat.GetIndex()
	if heartbeat.GetTerm() < r.storage.CurrentTerm || max(index, heartbeat.GetCommit()) <= r.storage.Commit {
		return true
	}
	term, err := r.storage.Term(index)
	switch {
	case index <= r.storage.Commit || err == nil && heartbeat.GetLogTerm() == 0:
		heartbeat.Commit = nil // the entries that it would commit cannot be checked
	case err != nil || term != heartbeat.GetLogTerm():
		r.replaceMemberID(fmt.Sprintf("acknowledged entry %d is missing", index))
		r.startNode()
		r.broadcastStatus()
		return false
	}
	return true
}
