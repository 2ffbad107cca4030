package cache

import (
	"slices"
	"time"

	"example.com/lodestar/internal/cache/freshness"
	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
)

// maxRefillPause is the time without a refusal from admission after which the
// origin has caught up with demand, and no partition counts as refilling.
const maxRefillPause = time.Minute

// refill is the evidence that a partition was empty in every region, and that the
// origin has not caught up since. The other owners then hold little that this node
// lacks, so the miss limit applies before any fill or lookup. In every other state,
// a miss asks the other owners first. The zero value is no evidence.
type refill struct {
	// startedEmpty is true if the node has followed the partition since startedAt,
	// and loaded no complete snapshot of it.
	startedEmpty bool
	startedAt    clock.Instant
	// isConfirmed is set once this node or another owner has found every owner cold.
	isConfirmed bool
	// emptyOwners are the peers whose latest miss on this connection was not that of a warm owner.
	emptyOwners []*peer
}

func (r *refill) recordLookup(owner *peer, status wire.FetchStatus) {
	r.isConfirmed = r.isConfirmed || status == wire.FetchRefillMiss
	if status != wire.FetchRefillMiss && status != wire.FetchMiss {
		r.forgetOwner(owner)
	} else if r.startedEmpty && !slices.Contains(r.emptyOwners, owner) {
		r.emptyOwners = append(r.emptyOwners, owner)
	}
}

func (r *refill) forgetOwner(owner *peer) {
	r.emptyOwners = slices.DeleteFunc(r.emptyOwners, func(other *peer) bool { return other == owner })
}

func (n *Node) isRefilling(p *partition) bool {
	r, o := &p.refill, &n.reads.overload
	activeAt := r.startedAt
	if o.missCounts != nil && o.startedAt.Sub(r.startedAt) < maxRefillPause {
		activeAt = max(activeAt, o.refusedAt)
	}
	return r.startedEmpty && r.isConfirmed && p.isWarm && n.env.Now().Sub(activeAt) < maxRefillPause
}

// isMissingEverywhere reports whether this node owns key and lacks it, and no
// reachable owner is warmer.
func (n *Node) isMissingEverywhere(p *partition, hash keyspace.Hash, key []byte) bool {
	if !n.isRefilling(p) || !freshness.IsFresh(p.getProof(), n.env.Now()) || n.getOwner(n.membership.region, p) != nil {
		return false
	}
	regions := n.GetPlacement().Regions
	for index := range regions {
		owner := n.getOwner(&regions[index], p)
		if owner != nil && !slices.Contains(p.refill.emptyOwners, owner) && owner.link.GetState() != rpc.LinkDown {
			return false
		}
	}
	_, isResident := n.observeLocal(p, hash, key)
	return !isResident
}
