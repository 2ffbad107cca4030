package fill

import (
	"slices"
	"time"

	"example.com/lodestar/internal/cache/coverage"
	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/keyspace"
)

// MaxHoldDuration is how long a plain invalidation waits for its key's fill.
const MaxHoldDuration = 250 * time.Millisecond

// heldInvalidation stands for one or more unapplied plain invalidations of a
// key. Without the hold, every fill of a constantly written key would be
// rejected. The partition's proof stays below firstIndex meanwhile.
type heldInvalidation struct {
	firstIndex, lastIndex keyspace.Index
	version               keyspace.Version
	releaseAt             clock.Instant
}

// HoldInvalidation reports whether it deferred record.
func (m *Manager) HoldInvalidation(id keyspace.Partition, record *keyspace.Record) bool {
	p := &m.partitions[id]
	if record.Kind != keyspace.KindInvalidated || p.GetState() != coverage.StateVisible {
		return false
	}
	f := m.Find(p.ID, record.Key)
	if f == nil || !slices.ContainsFunc(f.fetches, (*fetch).isInFlight) || record.Version <= f.Fence.GetVersion() {
		return false
	}
	if f.held == nil {
		// A resident entry is reported as current through the applied index,
		// so its invalidation cannot wait.
		if _, isResident := m.host.ObserveLocal(p.Partition, f.hash, f.key); isResident {
			return false
		}
		f.held = &heldInvalidation{firstIndex: record.Index, releaseAt: m.env.Now().Add(MaxHoldDuration)}
		p.setHolders(append(p.holders, f))
		m.wakeFillBy(f, f.held.releaseAt)
	}
	f.held.lastIndex, f.held.version = record.Index, record.Version
	return true
}

// ReleaseInvalidation applies the invalidation that f holds, if any.
func (m *Manager) ReleaseInvalidation(f *Fill) {
	held, p := f.held, f.partition
	if held == nil {
		return
	}
	f.held = nil
	p.setHolders(slices.DeleteFunc(p.holders, func(holder *Fill) bool { return holder == f }))
	m.host.InstallRecord(p.Partition, f.hash, &keyspace.Entry{Key: f.key, Version: held.version, Kind: keyspace.KindInvalidated}, held.lastIndex)
}

// ReleaseInvalidations applies every invalidation that the fills of a partition hold.
func (m *Manager) ReleaseInvalidations(id keyspace.Partition) {
	for _, f := range slices.Clone(m.partitions[id].holders) {
		m.ReleaseInvalidation(f)
	}
}
