package changelog

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"example.com/lodestar/internal/changelog/storage"
	"example.com/lodestar/internal/format/wire"
)

// Timers, in ticks of tickInterval.
const (
	heartbeatTicks = 2
	// quorumCheckTicks is the period in which a leader must hear from a quorum.
	quorumCheckTicks = 20
	// leaderTimeoutTicks is the silence after which a follower forgets its
	// leader and grants pre-votes.
	leaderTimeoutTicks = 10
	// campaignDelayTicks lets the other followers forget the leader too.
	campaignDelayTicks = 2
	// staggerTicks separates the campaigns of successive ranks by more than a round trip.
	staggerTicks = 6
	// preVoteRetryTicks is the period of pre-votes, which disturb nobody.
	preVoteRetryTicks = 4
	// yieldTicks is how long a follower waits for a candidate that it has granted a pre-vote.
	yieldTicks = 8
	// voteTimeoutTicks is how long a new term may take to produce a leader. It
	// doubles with each term that does not, since votes wait for disks.
	voteTimeoutTicks   = 16
	maxVoteTimeoutLog2 = 4
)

// election replaces Raft's election timer, whose jitter is unseeded and slow:
// only a leader's node is ticked, and the others campaign in rank order.
type election struct {
	leader, term     uint64
	formerLeaderRank int
	silentTicks      int
	ticksToCampaign  int
	failedTermCount  int
	// hasYielded means that the replica has postponed its campaign for another's.
	hasYielded bool
}

func (r *raftDriver) tickElection() {
	switch status := r.node.BasicStatus(); {
	case status.RaftState == raft.StateLeader:
		r.node.Tick()
	case status.Lead != raft.None:
		r.election.silentTicks++
		if r.election.silentTicks >= leaderTimeoutTicks {
			r.suspectLeader(storage.MemberID(status.Lead).GetRank())
		}
	default:
		r.election.ticksToCampaign--
		if r.election.ticksToCampaign <= 0 {
			r.startCampaign()
		}
	}
}

// suspectLeader forgets the leader if it has this rank. A wrong suspicion is
// harmless: replicas that still hear the leader ignore pre-votes.
func (r *raftDriver) suspectLeader(rank int) {
	if !r.recovery.isVerified() {
		return
	}
	if leader := r.node.BasicStatus().Lead; leader != raft.None && storage.MemberID(leader).GetRank() == rank {
		_ = r.node.ForgetLeader() // fails only with leases
		r.observeLeader()
	}
}

// scheduleCampaign adds to delayTicks a stagger for each better rank but the former leader's.
func (r *raftDriver) scheduleCampaign(delayTicks int) {
	position := r.options.ReplicaIndex
	if former := r.election.formerLeaderRank; former >= 0 && former < position {
		position--
	} else if former == position {
		position = len(r.peers)
	}
	r.election.ticksToCampaign = delayTicks + position*staggerTicks
}

func (r *raftDriver) startCampaign() {
	if r.recovery.isCaughtUp() && r.isVoter() {
		_ = r.node.Campaign() // Raft ignores it while a membership change is unapplied
		r.election.ticksToCampaign = preVoteRetryTicks + r.options.ReplicaIndex
	}
}

// adoptCommit applies a membership change that the sender of status has applied. Otherwise a replica with the longest
// log may not know that it is a voter, so it would neither campaign nor grant the vote that the others need.
func (r *raftDriver) adoptCommit(status *wire.ReplicaStatus) {
	if !r.recovery.isVerified() || !r.storage.HasAnyUnappliedChange() || status.LogID != r.storage.LogID || r.node.BasicStatus().Lead != raft.None {
		return
	}
	r.processReadyStates() // brings the storage up to date with this turn's messages
	if term, err := r.storage.Term(status.AppliedIndex); err == nil && term == status.AppliedTerm && status.AppliedIndex > r.storage.Commit {
		r.storage.Commit = status.AppliedIndex
		r.startNode() // Raft takes a commit index only from a leader or from its storage.
	}
}

// observeMessage updates the timers after Raft has received message.
func (r *raftDriver) observeMessage(message *raftpb.Message) {
	status := r.node.BasicStatus()
	switch message.GetType() {
	case raftpb.MsgHeartbeat, raftpb.MsgApp, raftpb.MsgSnap:
		if message.GetFrom() == status.Lead {
			r.election.silentTicks = 0
		}
	case raftpb.MsgPreVote:
		if status.Lead != raft.None || status.RaftState != raft.StateFollower || r.election.hasYielded || r.election.failedTermCount > 0 {
			return
		}
		r.election.hasYielded = true
		if (storage.LogPosition{Term: message.GetLogTerm(), Index: message.GetIndex()}).Compare(r.storage.GetLastPosition()) < 0 {
			r.startCampaign() // the candidate cannot get this replica's vote
		} else {
			r.election.ticksToCampaign = max(r.election.ticksToCampaign, yieldTicks)
		}
	default:
	}
}

// observeLeader restarts the timers after a change of leader or term.
func (r *raftDriver) observeLeader() {
	status := r.node.BasicStatus()
	previous := r.election
	if status.Lead == previous.leader && status.GetTerm() == previous.term {
		return
	}
	r.election.leader, r.election.term = status.Lead, status.GetTerm()
	switch {
	case status.Lead != raft.None:
		r.election = election{leader: status.Lead, term: status.GetTerm(), formerLeaderRank: storage.MemberID(status.Lead).GetRank()}
		r.options.Logger.Info("leader known", "replica_index", r.election.formerLeaderRank, "term", status.GetTerm())
		r.heads.repeatReadRound()
	case status.GetTerm() == previous.term:
		r.options.Logger.Warn("leader lost", "replica_index", previous.formerLeaderRank, "term", previous.term)
		r.scheduleCampaign(campaignDelayTicks)
	case previous.term != 0:
		// Replicas may disagree on the former leader. Two that took the same position
		// would split the vote in every term, so only the rank staggers a retry.
		timeoutTicks := voteTimeoutTicks + r.options.ReplicaIndex*staggerTicks
		r.election.ticksToCampaign = timeoutTicks << min(previous.failedTermCount, maxVoteTimeoutLog2)
		r.election.failedTermCount++
	}
}
