package cache

import (
	"example.com/lodestar/internal/cache/freshness"
	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/service"
	"example.com/lodestar/internal/store"
)

const (
	localBatchSize   = 128
	localBufferBytes = 48 << 10
)

// localReader is the hit path. It runs concurrently with the node's turns.
type localReader struct {
	node     *Node
	lookups  [localBatchSize]store.Lookup
	isProved [localBatchSize]bool
	buffer   []byte
	// largeBuffer is kept while each call starts with a value that buffer cannot hold.
	largeBuffer []byte
}

// NewLocalReader implements service.Node.
func (n *Node) NewLocalReader() service.LocalReader {
	return &localReader{node: n, buffer: make([]byte, 0, localBufferBytes)}
}

// ReadLocal implements service.LocalReader.
func (r *localReader) ReadLocal(receivedAt clock.Instant, keys [][]byte, results []service.Result) int {
	if len(keys) == 0 {
		return 0
	}
	n := r.node
	lookups, buffer := r.lookups[:min(len(keys), localBatchSize)], r.buffer
	if r.largeBuffer != nil {
		lookups, buffer = lookups[:1], r.largeBuffer
	}
	for index := range lookups {
		lookup, key := &lookups[index], keys[index]
		p := n.locateKey(key)
		lookup.Key, lookup.Hash, lookup.Partition = key, keyspace.HashKey(key), p.id
		// I4: the proof is loaded before the entry.
		r.isProved[index] = freshness.IsFresh(p.getProof(), receivedAt)
	}
	count, buffer := n.store.GetBatch(lookups, buffer)
	if r.largeBuffer = nil; len(lookups[0].Value) > localBufferBytes {
		r.largeBuffer = buffer
	}
	hitCount := 0
	for index := range count {
		lookup := &lookups[index]
		kind, version, value := lookup.Kind, lookup.Version, lookup.Value
		if !r.isProved[index] {
			kind = 0
			held := n.hotCopies.Get(lookup.Hash, lookup.Key)
			// If a proof has arrived, a later lookup of this key may have read the
			// store before this copy was made, and would be the lower version (I5).
			if held != nil && receivedAt < held.RefreshAt && !freshness.IsFresh(n.partitions[lookup.Partition].getProof(), receivedAt) {
				kind, version, value = held.Kind, held.Version, held.Value
			}
		} else if kind == 0 && isNeverWritten(&n.partitions[lookup.Partition], lookup.Hash) {
			kind, version, value = keyspace.KindAbsent, 0, nil
		}
		if kind == keyspace.KindValue || kind == keyspace.KindAbsent {
			results[index] = service.Result{Status: service.StatusOK, Exists: kind == keyspace.KindValue, KeyHash: uint32(lookup.Hash), Version: version, Value: value}
			hitCount++
		} else {
			results[index] = service.Result{}
		}
	}
	n.metrics.readsBySource[service.SourceLocal].Add(float64(hitCount))
	return count
}

// isNeverWritten reports whether the partition's existence filter excludes the key.
func isNeverWritten(p *partition, hash keyspace.Hash) bool {
	filter := p.filter.Load()
	return filter != nil && !filter.MayContain(hash)
}

// observeLocal returns what the partition's entries say about key, fresh or not.
// It runs in a turn, and the value is valid until its next call.
func (n *Node) observeLocal(p *partition, hash keyspace.Hash, key []byte) (observation, bool) {
	if p.state != stateVisible {
		return observation{}, false
	}
	lookups := [1]store.Lookup{{Key: key, Hash: hash, Partition: p.id}}
	_, n.lookupBuffer = n.store.GetBatch(lookups[:], n.lookupBuffer)
	lookup := &lookups[0]
	// The store keeps no offsets, so the floor and the applied index stand in for them.
	o := observation{Entry: keyspace.Entry{Key: key}, hash: hash, validAt: p.getProof()}
	switch {
	case lookup.Kind == keyspace.KindValue || lookup.Kind == keyspace.KindAbsent:
		o.Kind, o.Version, o.Value = lookup.Kind, lookup.Version, lookup.Value
		o.writtenAt, o.asOf = n.getFloor(p), n.getApplied(p)
	case lookup.Kind == 0 && isNeverWritten(p, hash):
		o.Kind, o.asOf = keyspace.KindAbsent, n.getCompleteThrough(p)
	default:
		return observation{}, false
	}
	return o, true
}
