package cache

import (
	"fmt"
	"slices"
	"time"

	"example.com/lodestar/internal/cache/fence"
	"example.com/lodestar/internal/cache/store"
	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
)

// observation is one version of a key with its evidence (I2), in the current
// log and on this node's clock.
type observation struct {
	keyspace.Entry
	hash      keyspace.Hash
	writtenAt keyspace.Index
	asOf      keyspace.Index
	// validAt is when the version was last known to be current, or clock.Never.
	validAt clock.Instant
	// minAge is the age that another node's clock measured, or 0.
	minAge time.Duration
	source frontend.Source
	// isReplayed marks a snapshot entry or a log record: every later record of
	// the key is still to be applied.
	isReplayed bool
}

// getAge returns the age of o for a request that was received at receivedAt. It
// never subtracts this node's time from another's: the drift of both clocks would
// stay in the smaller result, and could exceed the margin of freshness.Bound (I2).
func (o *observation) getAge(receivedAt clock.Instant) time.Duration {
	return max(receivedAt.Sub(o.validAt), o.minAge)
}

// install is the only path into the store (I3). Everything that the node learns
// about a key passes through it: records, fetch replies, write acknowledgements,
// transfer chunks and snapshots.
//
// It always raises the partition's floor and the key's fences, and replaces an
// older resident entry or copy. It creates an entry only if guard or the fence
// of the key's fill admits the observation.
func (n *Node) install(p *partition, o *observation, guard fence.Fence, mode store.PutMode) {
	n.lease.CloseExpiredHits()
	isCovered := guard.Epoch == p.epoch && guard.Check(o.Version, o.asOf) == fence.Admitted
	f := n.findFill(p, o.Key)
	isFillAnswer := f != nil && o.Kind != keyspace.KindInvalidated && f.fence.Check(o.Version, o.asOf) == fence.Admitted
	if isFillAnswer && f.fence.Epoch == p.epoch {
		isCovered, mode = true, store.PutDemanded
	}
	if !isCovered && o.isReplayed && p.isRestoring() && o.asOf <= p.restoreThrough {
		// Replay to the floor brings this entry past anything that the node has seen.
		isCovered, p.hiddenUntil = true, n.getFloor(p)
	}

	p.floor = max(p.floor, o.writtenAt)
	if f != nil {
		f.fence.Raise(o.Version, o.writtenAt)
	}
	if fences := n.recipient.GetFences(p.id); fences != nil {
		fences.Raise(o.hash, o.Version)
	}
	hadCopy := n.hotCopies.Invalidate(o.hash, o.Key, o.Version)

	if p.state != stateUnfollowed {
		if !isCovered || o.Kind == keyspace.KindInvalidated {
			mode = store.PutUpdate
		}
		if uint64(o.writtenAt) > p.writtenAt.Load() {
			p.writtenAt.Store(uint64(o.writtenAt))
		}
		result, previous := n.store.Exchange(p.id, o.hash, &o.Entry, mode)
		// The filter has the key of an older written version, or will when that
		// version's record is replayed. Skipping it saves a cache miss.
		isInFilter := 0 < previous && previous < o.Version
		if o.Version > 0 && !isInFilter {
			n.filters.AddKey(p.id, o.hash)
		}
		n.snapshots.RecordChange(p.id, &o.Entry, result == store.PutStored)
	}
	if hadCopy && !isFillAnswer && o.Kind != keyspace.KindInvalidated {
		// The copy was the highest version that the node had seen, so o now is (I5).
		n.storeCopy(p, &answer{observation: *o})
	}
	if isFillAnswer {
		n.offerToFill(f, o)
	} else if f != nil && o.Kind != keyspace.KindInvalidated {
		n.releaseInvalidation(f)
	}
}

// registerFence returns a fence at the partition's current floor. An observation
// that had no fence in flight, such as a record, is judged by one made on arrival.
func (n *Node) registerFence(p *partition) fence.Fence {
	return fence.Fence{Floor: n.getFloor(p), Epoch: p.epoch}
}

// installRecord applies one log record.
func (n *Node) installRecord(p *partition, hash keyspace.Hash, entry *keyspace.Entry, index keyspace.Index) {
	o := observation{
		Entry: *entry, hash: hash, writtenAt: index, asOf: index,
		validAt: clock.Never, source: frontend.SourcePeer, isReplayed: true,
	}
	n.install(p, &o, n.registerFence(p), store.PutSpeculative)
}

// installEntries installs a packed sequence of entries that share the evidence in
// template. Those in its first hotBytes are in demand, and may evict others. After
// an error it has installed nothing.
func (n *Node) installEntries(p *partition, entries []byte, hotBytes int, template observation, fences *fence.Set) error {
	hashes, err := n.hashEntries(p, entries, n.entryHashes[:0])
	if err != nil || len(hashes) == 0 {
		return err
	}
	n.entryHashes = hashes
	n.store.Presplit(p.id, slices.Min(hashes), slices.Max(hashes), len(hashes))
	o, unreadBytes := template, len(entries)-hotBytes
	for _, o.hash = range hashes {
		mode := store.PutSpeculative
		if len(entries) > unreadBytes {
			mode = store.PutHot
		}
		entries, _ = wire.ParseEntry(entries, &o.Entry) // hashEntries has parsed it
		n.install(p, &o, fences.GetFence(o.hash), mode)
	}
	return nil
}

// hashEntries validates a packed sequence of entries of p, and appends their hashes.
func (n *Node) hashEntries(p *partition, entries []byte, hashes []keyspace.Hash) (_ []keyspace.Hash, err error) {
	var entry keyspace.Entry
	for len(entries) > 0 {
		if entries, err = wire.ParseEntry(entries, &entry); err != nil {
			return nil, err
		}
		if located := n.locateKey(entry.Key); located != p {
			return nil, fmt.Errorf("an entry of partition %d is in the data of partition %d", located.id, p.id)
		}
		hashes = append(hashes, keyspace.HashKey(entry.Key))
	}
	return hashes, nil
}
