package changelog

import (
	"go.etcd.io/raft/v3/raftpb"

	"example.com/lodestar/internal/changelog/storage"
)

// In a log of two replicas, the removal of a member that has lost its disk would need that
// member's vote. But every quorum includes the survivor, so it holds each committed entry
// and may continue alone. It cannot tell whether it is itself a replaced host or an old
// disk (I8), so it does that only on the operator's command.

// findBlockingPeer returns the other replica of a log of two if that has lost its disk
// and this one cannot become the leader without excludeLostPeer. Otherwise it returns nil.
func (r *raftDriver) findBlockingPeer() *peer {
	if len(r.peers) != 1 || r.storage.LogID == 0 || !r.isVoter() || !r.peers[0].isResponsive() {
		return nil
	}
	p := r.peers[0]
	member := r.storage.Applied.GetMember(p.rank)
	isBlocked := !r.recovery.isCaughtUp() || member.IsVoter && r.isInRaftConfig(member.ID)
	if isBlocked && r.hasLostDisk(p) && r.doPeersShareList() && r.findReplacedPeer() == nil {
		return p
	}
	return nil
}

// hasLostDisk is false for a peer with another log, and for one with a later position, unless that is
// a learner which this replica was adding when it lost power: this replica may be the outdated one.
func (r *raftDriver) hasLostDisk(p *peer) bool {
	if p.status.LogID != r.storage.LogID {
		return p.status.LogID == 0
	}
	id, order := storage.MemberID(p.status.MemberID), storage.LogPosition{Term: p.status.LastTerm, Index: p.status.LastIndex}.Compare(r.storage.GetLastPosition())
	isBehind := order < 0
	return id != r.storage.Applied.GetMember(p.rank).ID && (isBehind || !p.status.IsVoter && (order == 0 || r.storage.HasUnappliedChange(id)))
}

// excludeLostPeer makes the survivor the only voter of its Raft node. It stores nothing:
// the survivor elects itself and confirms the peer, and repairMembership commits the removal.
func (r *raftDriver) excludeLostPeer() {
	p := r.findBlockingPeer()
	if p == nil {
		return
	}
	r.options.Logger.Warn("continuing as the only voter, because the other replica has lost its disk", "replica_index", p.rank)
	if !r.recovery.isVerified() {
		r.finishVerification(p.status.Term)
	}
	r.recovery.phase = phaseCaughtUp
	if member := r.storage.Applied.GetMember(p.rank); member.IsVoter {
		r.node.ApplyConfChange(&raftpb.ConfChange{Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: new(uint64(member.ID))})
	}
	r.scheduleFlush()
}

// isInRaftConfig is false for a member between excludeLostPeer and its committed removal.
func (r *raftDriver) isInRaftConfig(id storage.MemberID) bool { return r.getProgress(id).Next != 0 }
