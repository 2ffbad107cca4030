package fill

import (
	"slices"
	"time"

	"example.com/lodestar/internal/cache/coverage"
	"example.com/lodestar/internal/cache/freshness"
	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/keyspace"
)

const (
	// holdDuration is how long a plain invalidation waits for its key's fill, unless the hold is extended.
	holdDuration = 250 * time.Millisecond
	// maxHeldProofAge ends any hold in time for the partition's other keys to stay fresh.
	maxHeldProofAge = freshness.Bound - 600*time.Millisecond
)

// heldInvalidation stands for one or more unapplied plain invalidations of a
// key. Without the hold, every fill of a constantly written key would be
// rejected. The partition's proof stays below firstIndex meanwhile.
type heldInvalidation struct {
	firstIndex, lastIndex keyspace.Index
	version               keyspace.Version
	// releaseAt moves to at most proofDeadline, when the proof before firstIndex reaches maxHeldProofAge.
	releaseAt, proofDeadline clock.Instant
}

// HoldInvalidation reports whether it deferred record.
func (m *Manager) HoldInvalidation(id keyspace.Partition, record *keyspace.Record) bool {
	p := &m.partitions[id]
	if record.Kind != keyspace.KindInvalidated || p.GetState() != coverage.StateVisible {
		return false
	}
	f := m.Find(p.ID, record.Key)
	if f == nil {
		return false
	}
	f.invalidationCount++
	if !slices.ContainsFunc(f.fetches, (*fetch).isInFlight) || record.Version <= f.Fence.GetVersion() {
		return false
	}
	if f.held == nil {
		// A resident entry is reported as current through the applied index,
		// so its invalidation cannot wait.
		if _, isResident := m.options.Entries.ObserveLocal(p.Partition, f.hash, f.key); isResident {
			return false
		}
		proofs := m.log.GetProofs(record.Index - 1)
		f.held = &heldInvalidation{
			firstIndex: record.Index, releaseAt: m.env.Now().Add(holdDuration),
			proofDeadline: max(proofs.Complete, proofs.Partial).Add(maxHeldProofAge),
		}
		p.setHolders(append(p.holders, f))
		m.wakeFillBy(f, f.held.releaseAt)
	}
	f.held.lastIndex, f.held.version = record.Index, record.Version
	return true
}

// extendOrReleaseHold runs at the releaseAt of the invalidation that f holds. If the key was written
// repeatedly during f, another fetch would be overtaken too, so the hold awaits the one in flight.
func (m *Manager) extendOrReleaseHold(f *Fill) {
	isWrittenRepeatedly := f.invalidationCount > 1
	if isWrittenRepeatedly && m.env.Now() < f.held.proofDeadline && slices.ContainsFunc(f.fetches, (*fetch).isInFlight) {
		f.held.releaseAt = f.held.proofDeadline
		return
	}
	m.ReleaseInvalidation(f)
}

// ReleaseInvalidation applies the invalidation that f holds, if any.
func (m *Manager) ReleaseInvalidation(f *Fill) {
	held, p := f.held, f.partition
	if held == nil {
		return
	}
	f.held = nil
	p.setHolders(slices.DeleteFunc(p.holders, func(holder *Fill) bool { return holder == f }))
	m.options.Entries.InstallRecord(p.Partition, f.hash, &keyspace.Entry{Key: f.key, Version: held.version, Kind: keyspace.KindInvalidated}, held.lastIndex)
}

// ReleaseInvalidations applies every invalidation that the fills of a partition hold.
func (m *Manager) ReleaseInvalidations(id keyspace.Partition) {
	for _, f := range slices.Clone(m.partitions[id].holders) {
		m.ReleaseInvalidation(f)
	}
}
