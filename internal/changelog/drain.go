package changelog

import (
	"time"

	"go.etcd.io/raft/v3"
)

// handoverTimeout bounds a draining replica's attempts to hand over, or to get a witness.
const handoverTimeout = 3 * time.Second

// BeginDrain makes the replica report that it is not healthy, so that no leader
// hands over to it, and makes it hand over if it leads.
func (r *raftDriver) BeginDrain() {
	r.isDraining, r.drainStartedAt = true, r.env.Now()
	r.advanceStop()
	r.broadcastStatus()
	r.handOverLeadership()
}

// IsDrained reports whether the replica's exit would cause no election that it can prevent, and
// whether its next run can be verified.
func (r *raftDriver) IsDrained() bool {
	switch stop := r.stop; {
	case r.env.Now().Sub(r.drainStartedAt) > handoverTimeout:
		return true
	case stop != nil:
		return stop.isFinished || !stop.isSaving && (!stop.witness.isPresent() || !stop.witness.status.IsCaughtUp)
	case r.findWitness() != nil:
		return false
	case !r.recovery.isVerified() || r.findSuccessor() == nil:
		return true
	}
	status := r.node.BasicStatus()
	return status.RaftState == raft.StateFollower && status.Lead != raft.None
}

// findSuccessor returns the healthy voter of the best rank, preferring one that can commit
// promptly, and then one that the origin reaches, or nil. A voter that is campaigning counts too.
func (r *raftDriver) findSuccessor() (best *peer) {
	for _, p := range r.peers {
		isCandidate := p.isResponsive() && (p.status.IsHealthy || p.rank == r.successorRank) && r.storage.Applied.GetMember(p.rank).IsVoter
		if isCandidate && (best == nil || r.isBetterSuccessor(p, best)) {
			best = p
		}
	}
	return best
}

func (r *raftDriver) isBetterSuccessor(p, other *peer) bool {
	if isPrompt := r.canCommitPromptly(p); isPrompt != r.canCommitPromptly(other) {
		return isPrompt
	}
	return p.status.HasOrigin && !other.status.HasOrigin
}

func (r *raftDriver) handOverLeadership() {
	r.successorRank = -1
	if !r.isServingLeader() {
		return
	}
	if successor := r.findSuccessor(); successor != nil {
		r.options.Logger.Info("handing over leadership before shutdown", "replica_index", successor.rank)
		r.successorRank = successor.rank
		r.submitProposals()
		r.node.TransferLeader(uint64(r.storage.Applied.GetMember(successor.rank).ID))
		r.scheduleFlush()
	}
}
