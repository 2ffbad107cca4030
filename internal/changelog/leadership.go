package changelog

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"example.com/lodestar/internal/changelog/storage"
	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/placement"
)

const (
	// minHealthyCount is the number of consecutive healthy statuses, about 2 s,
	// after which a replica may be given the leadership.
	minHealthyCount = 20
	// transferInterval is the least time between attempts to hand over leadership.
	transferInterval = 5 * time.Second
	// maxHandoverLag is the time beyond a round trip within which a replica must
	// acknowledge entries to be given the leadership for its rank.
	maxHandoverLag = 100 * time.Millisecond
)

// leadership is the state of a leader that is not handing over.
type leadership struct {
	// term is 0 on any other replica.
	term uint64
	// barrierIndex is the last entry at the start. Once that is applied, the
	// head and the map are the latest, and the leader serves.
	barrierIndex uint64
	// controller is nil until the leader serves.
	controller *placement.Controller
	proposals  []*raftpb.Entry
	// proposedHead is the head once every proposal is applied.
	proposedHead keyspace.Index
	// membershipIndex is at or past the last membership change that was proposed.
	membershipIndex uint64
	// probeIndex is the last entry that probeLearner has proposed, at probedAt, or 0.
	probeIndex uint64
	probedAt   clock.Instant
	// confirmations is indexed by rank, and nil until the leader serves.
	confirmations []pendingConfirmation
	// nextTransferAt outlives the rest, which a failed transfer resets.
	nextTransferAt clock.Instant
}

func (r *raftDriver) isServingLeader() bool { return r.leadership.controller != nil }

func (r *raftDriver) updateLeadership() {
	var term uint64
	if status := r.node.BasicStatus(); status.RaftState == raft.StateLeader && status.LeadTransferee == raft.None {
		term = status.GetTerm()
	}
	wasServing := r.isServingLeader()
	if term != r.leadership.term {
		r.leadership = leadership{term: term, barrierIndex: r.storage.GetLastIndex(), nextTransferAt: r.leadership.nextTransferAt}
	}
	if term != 0 && !r.isServingLeader() && r.storage.Applied.Index >= r.leadership.barrierIndex {
		r.leadership.proposedHead = r.storage.Applied.Head
		r.leadership.confirmations = make([]pendingConfirmation, len(r.options.Replicas))
		r.startController()
	}
	if wasServing != r.isServingLeader() {
		r.listener.broadcastPublishState(false)
	}
}

// repairMembership takes one step towards making each peer a voter under the
// member ID that it reports: remove the old member, add a learner, promote it.
// The spare is promoted only while a regular replica is dead or has no vote.
func (r *raftDriver) repairMembership() {
	if r.storage.Applied.Index < r.leadership.membershipIndex {
		return
	}
	for _, p := range r.peers {
		if !p.isResponsive() || !p.status.IsVerified || p.status.LogID != r.storage.LogID {
			continue
		}
		current, id := r.storage.Applied.GetMember(p.rank), storage.MemberID(p.status.MemberID)
		var changeType raftpb.ConfChangeType
		switch {
		case current.ID == 0 && r.isSpare(p.rank) && !r.areAllUpgraded():
			continue
		case current.ID == 0:
			changeType = raftpb.ConfChangeAddLearnerNode
		case current.ID != id || !r.isInRaftConfig(id):
			changeType, id = raftpb.ConfChangeRemoveNode, current.ID
		case !current.IsVoter && p.status.IsCaughtUp && r.isReplicatingTo(id) &&
			(!r.isSpare(p.rank) || r.lacksRegularVoter() || r.findDeadPeer() != nil) && r.probeLearner(id):
			changeType = raftpb.ConfChangeAddNode
		default:
			continue
		}
		r.proposeConfChange(changeType, id)
		return
	}
}

// probeLearner reports whether the learner id may be promoted. If that enlarges the quorum, a stalled disk would
// stop the commits, so the learner must have stored a recent entry, and the voters too. It proposes one if necessary.
func (r *raftDriver) probeLearner(id storage.MemberID) bool {
	if rankSet(r.storage.Applied.GetVoterRanks()).count()%2 == 0 {
		return true
	}
	state := &r.leadership
	if min(r.getProgress(id).Match, r.storage.Applied.Index) < state.probeIndex {
		return false
	}
	if state.probeIndex != 0 && r.env.Now().Sub(state.probedAt) <= slowWriteDuration {
		return true
	}
	state.probeIndex, state.probedAt = r.proposeEmptyEntry(), r.env.Now()
	return false
}

func (r *raftDriver) proposeConfChange(changeType raftpb.ConfChangeType, id storage.MemberID) {
	if r.node.ProposeConfChange(&raftpb.ConfChange{Type: changeType.Enum(), NodeId: new(uint64(id))}) == nil {
		r.leadership.membershipIndex = r.storage.GetLastIndex() + 1
	}
}

// isReplicatingTo reports whether a member has been sent every applied entry.
func (r *raftDriver) isReplicatingTo(id storage.MemberID) bool {
	progress := r.getProgress(id)
	return progress.State == tracker.StateReplicate && progress.Next > r.storage.Applied.Index
}

// isAcknowledgingPromptly reports whether p has no queue in transit. Writes
// stop during a handover until it has acknowledged every entry.
func (r *raftDriver) isAcknowledgingPromptly(p *peer) bool {
	next := r.getProgress(r.storage.Applied.GetMember(p.rank).ID).Match + 1
	return next > r.storage.GetLastIndex() || next > r.storage.Base.Index && r.storage.GetEntryAge(next) <= p.controlLink.GetRoundTrip()+maxHandoverLag
}

// transferLeadership hands over to the first healthy replica if that has a
// better rank, if this replica's disk is slow, or if the origin reaches that
// replica and not this one. It never hands over away from the origin, and while
// the origin reaches it, only if the election would not interrupt the heads.
func (r *raftDriver) transferLeadership() {
	if r.env.Now() < r.leadership.nextTransferAt || r.storage.Applied.Index < r.leadership.membershipIndex {
		return
	}
	for _, p := range r.peers {
		target := r.storage.Applied.GetMember(p.rank)
		isPreferred := p.rank < r.options.ReplicaIndex && r.isAcknowledgingPromptly(p) || r.isDiskSlow()
		if hasOrigin := p.isResponsive() && p.status.HasOrigin; r.origin.isLost() {
			isPreferred = isPreferred || hasOrigin
		} else {
			isPreferred = isPreferred && hasOrigin && r.canElectPromptly(p)
		}
		if isPreferred && target.IsVoter && p.isResponsive() && p.healthyCount >= minHealthyCount && r.isReplicatingTo(target.ID) {
			r.options.Logger.Info("transferring leadership", "replica_index", p.rank)
			r.leadership.nextTransferAt = r.env.Now().Add(transferInterval)
			r.submitProposals()
			r.node.TransferLeader(uint64(target.ID))
			return
		}
	}
}
