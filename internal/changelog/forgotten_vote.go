package changelog

import (
	"go.etcd.io/raft/v3/raftpb"

	"example.com/lodestar/internal/format/wire"
)

// A replica on an old disk may have forgotten a vote that its candidate still counts. Unless the replica hears that
// candidate's term, the candidacy must be unable to gain further votes before the replica takes part in Raft again (I8):
//
//   - A leader first commits a new entry without the replica. The candidate lacks it, so that quorum refuses it.
//   - A status comes with a new vote nonce. A request from before has an earlier one, so the status's sender refuses it.
//
// testdata/model checks both rules.

// pendingConfirmation is a leader's progress in confirming one run of a peer.
type pendingConfirmation struct {
	runID uint64
	// index is that of an entry that was appended after the run had started.
	index uint64
	// isRequested is set by each status of the run, and cleared by the reply.
	isRequested bool
}

// proposeEmptyEntry returns an index that no entry has had in this term.
func (r *raftDriver) proposeEmptyEntry() uint64 {
	r.processReadyStates() // brings the storage up to date with this turn's messages
	r.leadership.proposals = append(r.leadership.proposals, new(raftpb.Entry))
	r.scheduleFlush()
	return r.storage.GetLastIndex() + 1
}

// requestConfirmation takes a status of an unverified peer, which has no part in the commit that confirms it.
func (r *raftDriver) requestConfirmation(p *peer) {
	pending := &r.leadership.confirmations[p.rank]
	if pending.index == 0 || pending.runID != p.status.RunID {
		*pending = pendingConfirmation{runID: p.status.RunID, index: r.proposeEmptyEntry()}
	}
	pending.isRequested = true
	r.scheduleFlush()
}

// sendConfirmations must follow updateLeadership, so that the applied entry is this leader's.
func (r *raftDriver) sendConfirmations() {
	for rank := range r.leadership.confirmations {
		if pending := &r.leadership.confirmations[rank]; pending.isRequested && r.storage.Applied.Index >= pending.index {
			pending.isRequested = false
			last := r.storage.GetLastPosition()
			sendIfWritable(r.findPeer(rank).controlLink, &wire.Confirmation{
				RunID: pending.runID, LogID: r.storage.LogID, PartitionCount: r.storage.PartitionCount, Term: last.Term, LastIndex: last.Index,
			})
		}
	}
}

// handlePeerConnect changes the vote nonce, since the connection may lead to a new run.
func (r *raftDriver) handlePeerConnect() {
	r.peerConnectCount++
	r.broadcastStatus()
}

func (r *raftDriver) getVoteNonce() uint64 { return r.recovery.runID + r.peerConnectCount }

// addVoteNonce puts the nonce of the recipient p into a field that a vote request does not use.
func addVoteNonce(request *raftpb.Message, p *peer) {
	if p.status != nil {
		request.Commit = new(p.status.VoteNonce)
	}
}

// isOutdatedVoteRequest reports whether request may precede the start of a replica that was verified without hearing its sender.
// Without a spare no voter is demoted or left unheard, so a reconnection need not fail an election.
func (r *raftDriver) isOutdatedVoteRequest(request *raftpb.Message) bool {
	return (r.options.HasSpare || r.storage.Applied.Spare.ID != 0) && request.GetCommit() != r.getVoteNonce()
}
