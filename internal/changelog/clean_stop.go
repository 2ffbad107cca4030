package changelog

import (
	"go.etcd.io/raft/v3"

	"example.com/lodestar/internal/changelog/storage"
	"example.com/lodestar/internal/format/wire"
)

// While one of three replicas is down, no leader has a quorum without a second one, so
// nothing could verify that one after a restart (I8). A clean stop avoids this. The replica
// leaves Raft and sends a final status to the remaining one, its witness, which
// confirms the next run if no run in between can have been verified.
//
// Any such run needs the witness: either its status, over a new connection, or its part in
// a ReadIndex with the third replica. peer.contactNumber counts both kinds of event.
// The final status echoes it, so that a delayed one hides none.
type cleanStop struct {
	// witness is nil until the replica has left Raft.
	witness *peer
	// contactNumber is the witness's at that time.
	contactNumber uint64
}

func (s *cleanStop) hasLeftRaft() bool { return s.witness != nil }

// findWitness returns the only responsive peer among three replicas if this one is caught up and does not lead, or nil.
func (r *raftDriver) findWitness() *peer {
	if len(r.peers) != 2 || !r.recovery.isCaughtUp() || r.node.BasicStatus().RaftState == raft.StateLeader {
		return nil
	}
	for index, p := range r.peers {
		if p.isResponsive() && p.status.ContactNumber != 0 && !r.peers[1-index].isResponsive() {
			return p
		}
	}
	return nil
}

// leaveRaft sends the final status once a draining replica has handed over, if it needs a witness.
func (r *raftDriver) leaveRaft() {
	if !r.isDraining || r.cleanStop.hasLeftRaft() || !r.hasHandedOver() {
		return
	}
	if witness := r.findWitness(); witness != nil {
		r.cleanStop = cleanStop{witness: witness, contactNumber: witness.status.ContactNumber}
		r.broadcastStatus()
	}
}

// isWaitingForWitness reports whether a final status is still to be sent or acknowledged.
func (r *raftDriver) isWaitingForWitness() bool {
	if witness := r.cleanStop.witness; witness != nil {
		return witness.isResponsive() && witness.status.ContactNumber == r.cleanStop.contactNumber
	}
	return r.findWitness() != nil
}

// recordRaftContact counts a Raft message from the replica at senderRank for each other peer.
func (r *raftDriver) recordRaftContact(senderRank int) {
	for _, p := range r.peers {
		if p.rank != senderRank {
			p.contactNumber++
		}
	}
}

// witnessCleanStop stores p's status if it is final, or confirms the run that follows a final one.
func (r *raftDriver) witnessCleanStop(p *peer) {
	if p.status.FinalContactNumber != 0 && p.status.FinalContactNumber == p.contactNumber {
		p.finalStatus = p.status
		p.contactNumber++ // acknowledges it
		r.broadcastStatus()
	}
	const expectedContactCount = 2 // the acknowledgement, and the connection to the next run
	final, last := p.finalStatus, r.storage.GetLastPosition()
	if final == nil || p.status.IsVerified || p.contactNumber != final.FinalContactNumber+expectedContactCount {
		return
	}
	// A Confirmation must cover the stopped run's votes and acknowledgements.
	if final.LogID == r.storage.LogID && final.Term <= last.Term && last.Compare(storage.LogPosition{Term: final.LastTerm, Index: final.LastIndex}) >= 0 {
		r.sendConfirmation(p, p.status.RunID)
	}
}

// addContactNumbers returns the copy of status for p.
func (r *raftDriver) addContactNumbers(status wire.ReplicaStatus, p *peer) *wire.ReplicaStatus {
	status.ContactNumber = p.contactNumber
	if p == r.cleanStop.witness {
		status.FinalContactNumber = r.cleanStop.contactNumber
	}
	return &status
}
