package fill

import (
	"example.com/lodestar/internal/cache/coverage"
	"example.com/lodestar/internal/cache/store"
)

// Rewarm is one fill of a discarded key for which no read waits.
type Rewarm struct {
	// OnEnd is called once. It must not call the Manager.
	OnEnd func(*Rewarm)
	// IsStored is set if the key has a current entry.
	IsStored bool
}

func (f *Fill) isOnlyRewarm() bool { return f.rewarm != nil && len(f.waiters) == 0 }

// GetPutMode returns the mode in which to store the fill's answer. A rewarm is no read of its key.
func (f *Fill) GetPutMode() store.PutMode {
	if f.isOnlyRewarm() {
		return store.PutSpeculative
	}
	return store.PutDemanded
}

// observeForFill is Entries.ObserveLocal, which counts as a read of the key. A rewarm needs none: Offer ends it once its key is resident.
func (m *Manager) observeForFill(f *Fill) (Observation, bool) {
	if f.isOnlyRewarm() {
		return Observation{}, false
	}
	return m.options.Entries.ObserveLocal(f.partition.Partition, f.hash, f.key)
}

// HasSpareCapacity reports whether a fill for which no read waits would displace no other work (I9).
func (m *Manager) HasSpareCapacity() bool {
	return m.timers.GetCount() < m.options.MaxFillCount/4 && m.options.Shedder.HasSpareCapacity(m.env.Now())
}

// StartRewarm fetches key as a miss of low priority, without further rounds. It returns
// false, and does not call r.OnEnd, if key has a fill or its partition is not visible.
func (m *Manager) StartRewarm(key []byte, r *Rewarm) bool {
	p := m.locateKey(key)
	if p.GetState() != coverage.StateVisible || m.Find(p.ID, key) != nil {
		return false
	}
	f := m.startFill(p, key)
	if f == nil {
		return false
	}
	f.isRefresh, f.rewarm = true, r
	f.demand.lastDeadline, f.demand.isLowPriority = m.env.Now().Add(m.options.RequestTimeout), true
	m.advanceFill(f)
	return true
}
