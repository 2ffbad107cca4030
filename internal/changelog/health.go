package changelog

import "time"

const (
	// slowWriteDuration is how long a write may take on a healthy replica.
	slowWriteDuration = 2 * time.Second
	// maxElectionWriteDuration lets an election and the new term's first commit, which each
	// wait for the disks of a quorum, end before the proofs expire. A vote takes two writes, within its timeout.
	maxElectionWriteDuration = voteTimeoutTicks * tickInterval / 2
	// diskProbeInterval is the idle time after which a disk with slow writes is measured again.
	diskProbeInterval = 2 * time.Second
	// maxReadyLag is by how much a ready replica may trail the commits, beyond the two round trips of a ReadIndex.
	maxReadyLag = time.Second
)

func (r *raftDriver) isDiskSlow() bool {
	return r.storage.Writer.GetBatchDuration() > slowWriteDuration
}

func (r *raftDriver) hasSlowWrites() bool {
	return r.storage.Writer.GetLatency() > maxElectionWriteDuration
}

// measureHealth renews the measurements of a verified replica's lag and disk.
func (r *raftDriver) measureHealth() {
	if r.heads.getLag() > maxReadyLag/2 {
		r.heads.awaitHead(func() {}) // no client's query has measured it
	}
	if r.hasSlowWrites() && r.storage.Writer.GetIdleDuration() > diskProbeInterval {
		r.storage.SaveHardState()
		r.scheduleFlush()
	}
}

func (r *raftDriver) isLagging() bool {
	var roundTrip time.Duration
	for _, p := range r.peers {
		roundTrip = max(roundTrip, p.controlLink.GetRoundTrip())
	}
	return r.heads.getLag() > maxReadyLag+2*roundTrip
}

// canCommitPromptly reports whether p is a voter that the leader has sent every entry, and whose disk is fast.
func (r *raftDriver) canCommitPromptly(p *peer) bool {
	member := r.storage.Applied.GetMember(p.rank)
	return p.isResponsive() && !p.status.HasSlowWrites && member.IsVoter && r.isReplicatingTo(member.ID)
}

// canElectPromptly reports whether a quorum that includes p could elect it and commit
// before the proofs expire. Until that commit, no replica answers a head query.
func (r *raftDriver) canElectPromptly(p *peer) bool {
	count := 0
	if !r.hasSlowWrites() {
		count++
	}
	for _, voter := range r.peers {
		if r.canCommitPromptly(voter) {
			count++
		}
	}
	return r.canCommitPromptly(p) && count >= r.getQuorumSize()
}
