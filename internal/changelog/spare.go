package changelog

import (
	"math/bits"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"example.com/lodestar/internal/changelog/storage"
	"example.com/lodestar/internal/format/wire"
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

// getRequiredRanks returns the replicas that a quorum may include, by this replica's log. It returns every regular
// one instead of a sole voter, which could not otherwise tell that its disk is old.
func (r *raftDriver) getRequiredRanks() (ranks rankSet) {
	for _, voters := range r.storage.ListVoterRanks() {
		ranks |= rankSet(voters)
	}
	if ranks.count() < 2 {
		return ranks | r.getRegularRanks()
	}
	return ranks
}

// getSparePartners returns the replicas that may form a quorum with the spare alone, by this replica's log.
func (r *raftDriver) getSparePartners() (partners rankSet) {
	voterRanks := r.storage.ListVoterRanks()
	if applied := rankSet(voterRanks[0]); applied.count() == 4 && applied.contains(r.options.countRegularReplicas()) {
		// A replica that has not applied the last change still counts the voters before it.
		if r.storage.PreviousVoterRanks == 0 {
			return applied
		}
		voterRanks = append(voterRanks, r.storage.PreviousVoterRanks)
	}
	for _, ranks := range voterRanks {
		if voters := rankSet(ranks); voters.count() <= 3 && voters.contains(r.options.countRegularReplicas()) {
			partners |= voters
		}
	}
	return partners
}

// needsStatusOfSpare reports whether this replica may have formed a quorum with the spare alone. Otherwise a
// regular replica has whatever it has promised, and the vote nonces end any candidacy of the spare (I8).
func (r *raftDriver) needsStatusOfSpare() bool {
	statuses := []*wire.ReplicaStatus{{
		AppliedIndex: r.storage.Applied.Index, UnappliedChangeIndex: r.storage.GetLastUnappliedChangeIndex(), SparePartners: uint64(r.getSparePartners()),
	}}
	appliedIndex := r.storage.Applied.Index
	for _, p := range r.peers {
		switch {
		case p.status == nil:
		case p.version < wire.Version5:
			return true
		case p.status.LogID == r.storage.LogID:
			statuses, appliedIndex = append(statuses, p.status), max(appliedIndex, p.status.AppliedIndex)
		}
	}
	return slices.ContainsFunc(statuses, func(status *wire.ReplicaStatus) bool {
		isOutdated := status.AppliedIndex < appliedIndex && status.UnappliedChangeIndex <= appliedIndex
		return !isOutdated && rankSet(status.SparePartners).contains(r.options.ReplicaIndex)
	})
}

// lacksRegularVoter reports whether a regular replica has been demoted or is rejoining.
func (r *raftDriver) lacksRegularVoter() bool {
	return r.getRegularRanks()&^rankSet(r.storage.Applied.GetVoterRanks()) != 0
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
	hasExtraVoter := applied.Spare.IsVoter && !r.lacksRegularVoter()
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
