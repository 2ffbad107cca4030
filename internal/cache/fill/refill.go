package fill

import (
	"slices"
	"time"

	"example.com/lodestar/internal/cache/freshness"
	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
)

// MaxRefillPause is the time without a refusal from admission after which the
// origin has caught up with demand, and no partition counts as refilling.
const MaxRefillPause = time.Minute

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
	emptyOwners []*Peer
}

func (r *refill) recordLookup(owner *Peer, status wire.FetchStatus) {
	r.isConfirmed = r.isConfirmed || status == wire.FetchRefillMiss
	if status != wire.FetchRefillMiss && status != wire.FetchMiss {
		r.forgetOwner(owner)
	} else if r.startedEmpty && !slices.Contains(r.emptyOwners, owner) {
		r.emptyOwners = append(r.emptyOwners, owner)
	}
}

func (r *refill) forgetOwner(owner *Peer) {
	r.emptyOwners = slices.DeleteFunc(r.emptyOwners, func(other *Peer) bool { return other == owner })
}

// IsRefilling reports whether the partition was empty in every region, and the origin has not caught up.
func (m *Manager) IsRefilling(id keyspace.Partition) bool {
	p := &m.partitions[id]
	r, o := &p.refill, &m.overload
	activeAt := r.startedAt
	if o.missCounts != nil && o.startedAt.Sub(r.startedAt) < MaxRefillPause {
		activeAt = max(activeAt, o.refusedAt)
	}
	return r.startedEmpty && r.isConfirmed && p.IsWarm && m.env.Now().Sub(activeAt) < MaxRefillPause
}

// isMissingEverywhere reports whether this node owns key and lacks it, and no
// reachable owner is warmer.
func (m *Manager) isMissingEverywhere(p *partition, hash keyspace.Hash, key []byte) bool {
	if !m.IsRefilling(p.ID) || !freshness.IsFresh(p.GetKeyProof(key), m.env.Now()) || m.options.Owners.GetLocal(p.ID) != nil {
		return false
	}
	for owner := range m.options.Owners.ListAll(p.ID) {
		if !slices.Contains(p.refill.emptyOwners, owner) && owner.Link.GetState() != rpc.LinkDown {
			return false
		}
	}
	_, isResident := m.options.Entries.ObserveLocal(p.Partition, hash, key)
	return !isResident
}

// RecordEmptyStart notes that the node has begun to follow a partition, without entries.
func (m *Manager) RecordEmptyStart(id keyspace.Partition) {
	m.partitions[id].refill = refill{startedEmpty: true, startedAt: m.env.Now()}
}

// RecordRestored notes that a complete snapshot of a partition has been loaded.
func (m *Manager) RecordRestored(id keyspace.Partition) { m.partitions[id].refill = refill{} }

// RecordAllCold notes that no other owner could donate a partition.
func (m *Manager) RecordAllCold(id keyspace.Partition) { m.partitions[id].refill.isConfirmed = true }
