package cache

import (
	"slices"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/keyspace"
)

// maxHoldDuration is how long a plain invalidation waits for its key's fill.
const maxHoldDuration = 250 * time.Millisecond

// heldInvalidation stands for one or more unapplied plain invalidations of a
// key. Without the hold, every fill of a constantly written key would be
// rejected. The partition's proof stays below firstIndex meanwhile.
type heldInvalidation struct {
	firstIndex, lastIndex keyspace.Index
	version               keyspace.Version
	releaseAt             clock.Instant
}

// holdInvalidation reports whether it deferred record.
func (n *Node) holdInvalidation(p *partition, record *keyspace.Record) bool {
	if record.Kind != keyspace.KindInvalidated || p.state != stateVisible {
		return false
	}
	f := n.findFill(p, record.Key)
	if f == nil || !slices.ContainsFunc(f.fetches, (*fetch).isInFlight) || record.Version <= f.fence.GetVersion() {
		return false
	}
	if f.held == nil {
		// A resident entry is reported as current through the applied index,
		// so its invalidation cannot wait.
		if _, isResident := n.observeLocal(p, f.hash, f.key); isResident {
			return false
		}
		f.held = &heldInvalidation{firstIndex: record.Index, releaseAt: n.env.Now().Add(maxHoldDuration)}
		p.holders = append(p.holders, f)
		n.wakeFillBy(f, f.held.releaseAt)
	}
	f.held.lastIndex, f.held.version = record.Index, record.Version
	return true
}

// releaseInvalidation applies the invalidation that f holds, if any.
func (n *Node) releaseInvalidation(f *fill) {
	held, p := f.held, f.partition
	if held == nil {
		return
	}
	f.held = nil
	p.holders = slices.DeleteFunc(p.holders, func(holder *fill) bool { return holder == f })
	n.installRecord(p, f.hash, &keyspace.Entry{Key: f.key, Version: held.version, Kind: keyspace.KindInvalidated}, held.lastIndex)
}
