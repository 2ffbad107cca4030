package changelog

import (
	"math/bits"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"example.com/lodestar/internal/changelog/storage"
)

// The spare has the rank after those of the regular replicas. It follows the log as a learner, so that it can
// take the vote of a dead replica at once, and it returns that vote when the replica is a voter again.
//
// Each exchange promotes before it demotes. The demotion then needs a quorum of the larger set, so a quorum of the
// remaining voters has every earlier entry. Recovery relies on that, since it ignores a learner's entries (I8).

// deadPeerTicks is the silence after which the spare takes a replica's vote. It exceeds the duration of a restart.
const deadPeerTicks = int(5 * time.Second / tickInterval)

// rankSet has a bit for each rank.
type rankSet uint64

func (s rankSet) contains(rank int) bool { return s&(1<<rank) != 0 }

func (s rankSet) count() int { return bits.OnesCount64(uint64(s)) }

func (r *raftDriver) isSpare(rank int) bool { return rank == r.options.countRegularReplicas() }

func (r *raftDriver) getRegularRanks() rankSet { return 1<<r.options.countRegularReplicas() - 1 }

func (r *raftDriver) getSpareHostPort() string {
	if !r.options.HasSpare {
		return ""
	}
	return r.options.Replicas[len(r.options.Replicas)-1].HostPort
}

// getRequiredRanks returns the replicas that a quorum may include, by this replica's log. Those are the
// regular ones, unless the spare may be a voter: then it is added, and those that cannot be voters are omitted.
func (r *raftDriver) getRequiredRanks() rankSet {
	mayVote := func(rank int) bool {
		return r.storage.Applied.GetMember(rank).IsVoter || r.storage.HasUnappliedPromotion(rank)
	}
	ranks, spareRank := r.getRegularRanks(), r.options.countRegularReplicas()
	if !mayVote(spareRank) {
		return ranks
	}
	for rank := range spareRank {
		if !mayVote(rank) {
			ranks &^= 1 << rank
		}
	}
	return ranks | 1<<spareRank
}

func (r *raftDriver) getQuorumSize() int { return r.getRequiredRanks().count()/2 + 1 }

// findDeadPeer returns a regular replica whose vote the spare should have, or nil.
func (r *raftDriver) findDeadPeer() *peer {
	for _, p := range r.peers {
		if !r.isSpare(p.rank) && p.silentTicks >= deadPeerTicks {
			return p
		}
	}
	return nil
}

// removeSurplusMember runs in every flush, so a demotion precedes each record that follows the
// promotion's commit. Between the two, a quorum needs every live voter, and a restart would stop the log.
func (r *raftDriver) removeSurplusMember() {
	if !r.isServingLeader() || r.isDraining || r.storage.Applied.Index < r.leadership.membershipIndex {
		return
	}
	if changeType, id := r.findSurplusMember(); id != 0 {
		r.proposeConfChange(changeType, id)
	}
}

// findSurplusMember returns the change that ends an exchange of votes, or that removes a spare
// which is no longer configured. id is 0 if there is none.
func (r *raftDriver) findSurplusMember() (_ raftpb.ConfChangeType, id storage.MemberID) {
	applied := &r.storage.Applied
	hasExtraVoter := applied.Spare.IsVoter && !slices.ContainsFunc(applied.Members, func(m storage.Member) bool { return !m.IsVoter })
	spare, dead := r.findPeer(len(applied.Members)), r.findDeadPeer()
	isLeaderSpare := r.isSpare(r.options.ReplicaIndex)
	areAllResponsive := !slices.ContainsFunc(r.peers, func(p *peer) bool { return p != spare && !p.isResponsive() })
	switch {
	case !r.options.HasSpare && !applied.Spare.IsVoter:
		return raftpb.ConfChangeRemoveNode, applied.Spare.ID
	case hasExtraVoter && dead != nil && (isLeaderSpare || spare != nil && spare.isResponsive()):
		return raftpb.ConfChangeAddLearnerNode, applied.Members[dead.rank].ID
	case hasExtraVoter && areAllResponsive && !isLeaderSpare: // A spare that leads first hands over.
		return raftpb.ConfChangeAddLearnerNode, applied.Spare.ID
	default:
		return 0, 0
	}
}
