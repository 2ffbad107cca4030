package changelog

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
)

// A replica that starts under another directory lock, after a reboot or on a moved or copied volume, cannot tell
// whether its former process still runs. Raft would count the two as one voter, so each could be in another quorum (I8).
//
// It therefore claims a higher incarnation. A peer that learns of it drops every message of a lower one, saves it, and
// passes it on with each status and Raft message. The replica is verified only once every quorum that could
// include the former process has such a peer. It keeps its member ID and its vote.

const saveRetryInterval = time.Second

var errSuperseded = errors.New("the log replica is superseded: another process has started at its address")

// incarnations holds the highest known incarnation of each replica, by rank.
type incarnations struct {
	// known is 0 for this replica until it has claimed one. saved is the part of known that is durable.
	known, saved                          []wire.Incarnation
	isSaving, hasSaveFailed, isSuperseded bool
}

// loadIncarnations blocks.
func (r *raftDriver) loadIncarnations() {
	known := make([]wire.Incarnation, len(r.options.Replicas))
	copy(known, r.storage.ReadIncarnations())
	r.incarnations = incarnations{known: known, saved: slices.Clone(known)}
	if own := &known[r.options.ReplicaIndex]; !own.HasLock(r.options.DirectoryLockID) {
		*own = 0
	}
}

func (r *raftDriver) getIncarnation() wire.Incarnation {
	return r.incarnations.known[r.options.ReplicaIndex]
}

// isStarting is true until this run first takes part in Raft.
func (r *raftDriver) isStarting() bool { return !r.recovery.isVerified() && r.stop == nil }

// acceptIncarnations merges those of a message from p, and reports whether its sender is the current incarnation.
// reported is empty before wire.Version5.
//
// Only wall clocks order the claims of two logs, so a sender with another logID, or with none, is believed only about itself.
func (r *raftDriver) acceptIncarnations(p *peer, logID keyspace.LogID, reported []wire.Incarnation) bool {
	known, isSameLog := r.incarnations.known, logID != 0 && logID == r.storage.LogID
	if p.rank < len(reported) {
		p.highestClaim = max(p.highestClaim, reported[p.rank])
	}
	for _, other := range r.peers {
		if rank := other.rank; (isSameLog || other == p) && rank < len(reported) && reported[rank] > known[rank] {
			known[rank], other.status = reported[rank], nil
		}
	}
	var highest wire.Incarnation
	if r.options.ReplicaIndex < len(reported) {
		highest = reported[r.options.ReplicaIndex]
	}
	// The first claim follows a peer's message, so a process that has lost its address supersedes no other.
	switch own := r.getIncarnation(); {
	case own == 0 || highest > own && r.isStarting():
		r.claimIncarnation(highest)
	case highest > own && isSameLog && !r.incarnations.isSuperseded:
		r.incarnations.isSuperseded = true
		r.options.OnFailure(errSuperseded)
	}
	r.saveIncarnations()
	return p.rank >= len(reported) || reported[p.rank] != 0 && reported[p.rank] == known[p.rank]
}

// discardIncarnationsOfFormerLog keeps only the claims that the peers themselves have sent to this run.
func (r *raftDriver) discardIncarnationsOfFormerLog() {
	for _, p := range r.peers {
		r.incarnations.known[p.rank] = p.highestClaim
	}
	r.saveIncarnations()
}

func (r *raftDriver) claimIncarnation(highest wire.Incarnation) {
	if r.getIncarnation() != 0 {
		// Another process may have voted since the statuses and confirmations for the former claim.
		r.recovery.runID = r.env.Random().Uint64()
		for _, p := range r.peers {
			p.status = nil
		}
	}
	// The peers that have answered may be of an earlier release, and the clock may be behind the last claim.
	if highest = max(highest, r.incarnations.saved[r.options.ReplicaIndex]); !highest.HasLock(r.options.DirectoryLockID) {
		highest = highest.NewSuccessor(r.options.GetWallTime(), r.options.DirectoryLockID)
	}
	r.incarnations.known[r.options.ReplicaIndex] = highest
	r.broadcastStatus()
}

// saveIncarnations leaves a directory without a log unchanged.
func (r *raftDriver) saveIncarnations() {
	state := &r.incarnations
	if state.isSaving || r.storage.LogID == 0 || slices.Equal(state.known, state.saved) {
		return
	}
	state.isSaving = true
	saving := slices.Clone(state.known)
	r.storage.SaveIncarnations(saving, func(err error) {
		switch state.hasSaveFailed = err != nil; {
		case err == nil:
			state.isSaving, state.saved = false, saving
		case r.isStarting(): // Its peers still need its status to recover.
			r.options.Logger.Warn("cannot save the replicas' incarnations", "error", err)
			r.env.After(saveRetryInterval, func() { state.isSaving = false })
		default:
			r.options.OnFailure(fmt.Errorf("save the replicas' incarnations: %w", err))
		}
		r.broadcastStatus()
	})
}

// getUnsavedRanks returns the replicas whose known incarnation a restart would forget.
// A replica without a log or a writable disk reports none, since it is the one lost disk that I8 allows.
func (r *raftDriver) getUnsavedRanks() (ranks rankSet) {
	for rank, known := range r.incarnations.known {
		if r.storage.LogID != 0 && !r.incarnations.hasSaveFailed && known != r.incarnations.saved[rank] {
			ranks |= 1 << rank
		}
	}
	return ranks
}

// isAcknowledgedBy reports whether the sender of status has saved the current incarnation of rank, or is of an earlier release.
func (r *raftDriver) isAcknowledgedBy(status *wire.ReplicaStatus, rank int) bool {
	return rank >= len(status.Incarnations) || status.Incarnations[rank] == r.incarnations.known[rank] && !rankSet(status.UnsavedRanks).contains(rank)
}

// isFormerProcessFenced reports whether the replicas that may accept an earlier incarnation of starting are no quorum with it.
func (r *raftDriver) isFormerProcessFenced(starting *peer) bool {
	if len(starting.status.Incarnations) == 0 {
		return true
	}
	unfenced := r.getRequiredRanks()
	if !r.getUnsavedRanks().contains(starting.rank) {
		unfenced &^= 1 << r.options.ReplicaIndex
	}
	for _, p := range r.peers {
		if p != starting && p.status != nil && r.isAcknowledgedBy(p.status, starting.rank) {
			unfenced &^= 1 << p.rank
		}
	}
	return unfenced.count() < r.getQuorumSize()
}
