package changelog

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"example.com/lodestar/internal/format/wire"
)

// recovery enforces I8. A replica cannot tell whether its disk is old, so every
// start passes through three phases:
//
//  1. Unverified: it takes no part in Raft. Even an acknowledgement could give a
//     deposed leader a quorum. It learns the highest term and log position that
//     it could have promised, from every other replica or from a leader that
//     has a quorum without it.
//  2. Verified: it follows leaders of that term or later. It does not campaign,
//     and it votes only for a candidate whose log reaches that position.
//  3. Caught up: its own log reaches that position, so Raft's rules suffice.
type recovery struct {
	// runID tells this run's confirmations and reads from those of earlier runs.
	runID uint64
	// confirmedPosition is the leader's last position in a Confirmation, or nil.
	confirmedPosition *logPosition
	isCaughtUp        bool
}

// getRequiredPosition returns a position that covers every committed entry that
// this replica may have acknowledged before it started, if one is known. The
// position falls when a peer turns out to have lost entries that were never
// durable, since no log could reach it otherwise.
func (r *Replica) getRequiredPosition() (required logPosition, isKnown bool) {
	confirmed := r.recovery.confirmedPosition
	sameLogCount := 1
	isKnown = r.storage.logID != 0
	for _, p := range r.peers {
		if p.status == nil {
			isKnown = false
		} else if p.status.LogID == r.storage.logID {
			sameLogCount++
		}
		if p.leastPosition.compare(required) > 0 {
			required = p.leastPosition
		}
	}
	isKnown = isKnown && sameLogCount > len(r.options.Replicas)/2 && r.doPeersShareList() && r.findReplacedPeer() == nil
	if confirmed != nil && (!isKnown || confirmed.compare(required) < 0) {
		return *confirmed, true
	}
	return required, isKnown
}

func (r *Replica) advanceRecovery() {
	if r.recovery.isCaughtUp {
		return
	}
	required, isKnown := r.getRequiredPosition()
	if !isKnown {
		return
	}
	if r.node == nil {
		var term uint64
		for _, p := range r.peers {
			if p.status.LogID == r.storage.logID {
				term = max(term, p.status.Term)
			}
		}
		r.finishVerification(term)
	}
	if r.storage.getLastPosition().compare(required) >= 0 {
		r.recovery.isCaughtUp = true
		r.options.Logger.Info("caught up", "term", r.storage.term, "head", r.storage.applied.head)
	}
}

// finishVerification starts Raft. The replica may have lost a vote in any term
// through highestTerm, so it treats its vote in that term as cast.
func (r *Replica) finishVerification(highestTerm uint64) {
	r.storage.term = max(r.storage.term, highestTerm)
	r.storage.vote = uint64(r.storage.memberID)
	r.storage.saveHardState()
	r.startNode()
	r.broadcastStatus()
	r.delivery.request()
}

func (r *Replica) canVoteFor(request *raftpb.Message) bool {
	if r.recovery.isCaughtUp {
		return true
	}
	required, isKnown := r.getRequiredPosition()
	return isKnown && logPosition{term: request.GetLogTerm(), index: request.GetIndex()}.compare(required) >= 0
}

// confirmLeadership runs a ReadIndex round for an unverified peer, which takes no part in it.
func (r *Replica) confirmLeadership(p *peer, runID uint64) {
	r.awaitHead(func() {
		if last := r.storage.getLastPosition(); r.isServingLeader() {
			sendIfWritable(p.controlLink, &wire.Confirmation{
				RunID: runID, LogID: r.storage.logID, PartitionCount: r.storage.partitionCount, Term: last.term, LastIndex: last.index,
			})
		}
	})
}

func (r *Replica) handleConfirmation(confirmation *wire.Confirmation) error {
	if r.node != nil || confirmation.RunID != r.recovery.runID {
		return nil
	}
	if err := confirmation.PartitionCount.Validate(); err != nil {
		return err
	}
	if confirmation.LogID != r.storage.logID {
		r.storage.identity = identity{logID: confirmation.LogID, partitionCount: confirmation.PartitionCount}
		r.storage.term, r.storage.vote = 0, 0
		r.storage.resetTo(appliedState{members: make(membership, len(r.options.Replicas))})
		r.replaceMemberID("the directory does not hold the leader's log")
		for _, p := range r.peers {
			p.status = nil // its position was judged against another log
		}
	}
	r.recovery.confirmedPosition = &logPosition{term: confirmation.Term, index: confirmation.LastIndex}
	r.finishVerification(confirmation.Term)
	return nil
}

// replaceMemberID makes the leader replace this replica's member (repairMembership).
func (r *Replica) replaceMemberID(reason string) {
	rank := r.options.ReplicaIndex
	r.storage.memberID = newRejoinedMemberID(rank, r.options.Replicas[rank].HostPort, r.env.Random().Uint32())
	r.storage.saveCheckpoint()
	r.metrics.rejoins.Inc()
	r.options.Logger.Warn("rejoining as a new member", "reason", reason, "member", fmt.Sprintf("%x", r.storage.memberID))
}

// addAcknowledgedPosition puts the last entry that the recipient acknowledged
// into two fields that a heartbeat does not use. LogTerm is 0 if it is trimmed.
func (r *Replica) addAcknowledgedPosition(heartbeat *raftpb.Message) {
	index := r.getProgress(memberID(heartbeat.GetTo())).Match
	term, _ := r.storage.Term(index)
	heartbeat.Index, heartbeat.LogTerm = new(index), new(term)
}

// checkAcknowledgedEntries reports whether Raft may receive heartbeat. If the
// replica has lost an entry that it acknowledged, the heartbeat would commit a
// missing or different entry and the leader would never send the right one, so
// the replica rejoins. It keeps its log, which the leader then extends or corrects.
func (r *Replica) checkAcknowledgedEntries(heartbeat *raftpb.Message) bool {
	r.processReadyStates() // brings the storage up to date with this turn's messages
	index := heartbeat.GetIndex()
	if heartbeat.GetTerm() < r.storage.term || max(index, heartbeat.GetCommit()) <= r.storage.commit {
		return true
	}
	term, err := r.storage.Term(index)
	switch {
	case index <= r.storage.commit || err == nil && heartbeat.GetLogTerm() == 0:
		heartbeat.Commit = nil // the entries that it would commit cannot be checked
	case err != nil || term != heartbeat.GetLogTerm():
		r.replaceMemberID(fmt.Sprintf("acknowledged entry %d is missing", index))
		r.startNode()
		r.broadcastStatus()
		return false
	}
	return true
}
