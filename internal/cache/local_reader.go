package cache

import (
	"github.com/prometheus/client_golang/prometheus"

	"example.com/lodestar/internal/cache/coverage"
	"example.com/lodestar/internal/cache/fill"
	"example.com/lodestar/internal/cache/freshness"
	"example.com/lodestar/internal/cache/store"
	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/existence"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/traffic"
)

const (
	localBatchSize   = 128
	localBufferBytes = 48 << 10
)

// localReader is the hit path. It runs concurrently with the node's turns.
type localReader struct {
	partitions *partitionSet
	hits       prometheus.Counter
	// traffic is nil in the reader for other nodes.
	traffic  *traffic.Recorder
	lookups  [localBatchSize]store.Lookup
	isProved [localBatchSize]bool
	// steppedAt is the last step of the wall clock before this call.
	steppedAt clock.Instant
	// evidence is that of each lookup during ReadLocalWithEvidence.
	evidence [localBatchSize]frontend.Evidence
	buffer   []byte
	// largeBuffer is kept while each call starts with a value that buffer cannot hold.
	largeBuffer []byte
	// callerBuffer replaces both during ReadLocalInto.
	callerBuffer []byte
	// batchSize is how many values of the last call's mean size fit in buffer. Further
	// keys would be hashed and prefetched in vain, and again in the next call.
	batchSize int
}

func (s *partitionSet) newLocalReader(hits prometheus.Counter) *localReader {
	return &localReader{partitions: s, hits: hits, buffer: make([]byte, 0, localBufferBytes), batchSize: localBatchSize}
}

// ReadLocal implements frontend.LocalReader. A turn may run between its stages.
func (r *localReader) ReadLocal(receivedAt clock.Instant, keys [][]byte, results []frontend.Result) int {
	if len(keys) == 0 {
		return 0
	}
	count := r.answerLookups(receivedAt, r.checkProofs(receivedAt, keys), results)
	r.traffic.RecordHits(keys, results[:count])
	return count
}

// ReadLocalWithEvidence implements frontend.EvidenceReader. Lower bounds are loaded
// before the entries, and upper bounds after them.
func (r *localReader) ReadLocalWithEvidence(receivedAt clock.Instant, keys [][]byte, results []frontend.Result) int {
	if len(keys) == 0 {
		return 0
	}
	s := r.partitions
	logID := s.logID.Load()
	lookups := r.checkProofs(receivedAt, keys)
	for index := range lookups {
		p := &s.byID[lookups[index].Partition]
		r.evidence[index] = frontend.Evidence{AsOf: keyspace.Index(p.AsOf.Load()), Age: max(receivedAt.Sub(p.GetKeyProof(keys[index])), 0)}
		r.isProved[index] = r.isProved[index] && r.evidence[index].Age < freshness.Bound
	}
	count := r.answerLookups(receivedAt, lookups, results)
	for index := range count {
		result := &results[index]
		result.Evidence = r.evidence[index]
		result.Evidence.LogID = keyspace.LogID(logID)
		if r.isProved[index] && result.Version > 0 {
			result.Evidence.WrittenAt = keyspace.Index(s.byID[lookups[index].Partition].WrittenAt.Load())
		}
	}
	if logID == 0 || s.logID.Load() != logID {
		clear(results[:count])
	}
	r.traffic.RecordHits(keys, results[:count])
	return count
}

// answerLookups sets the results of a prefix of lookups, and returns its length.
func (r *localReader) answerLookups(receivedAt clock.Instant, lookups []store.Lookup, results []frontend.Result) int {
	lookups = r.readEntries(lookups)
	hitCount := r.buildResults(receivedAt, lookups, results)
	hitCount -= r.partitions.lease.DiscardUnleasedHits(receivedAt, results[:len(lookups)])
	r.hits.Add(float64(hitCount))
	return len(lookups)
}

// ReadLocalInto implements frontend.DirectReader.
func (r *localReader) ReadLocalInto(receivedAt clock.Instant, key, destination []byte) frontend.Result {
	var results [1]frontend.Result
	r.callerBuffer = destination
	r.ReadLocal(receivedAt, [][]byte{key}, results[:])
	r.callerBuffer = nil
	return results[0]
}

// checkProofs returns the lookups of a prefix of keys. I4: it precedes readEntries.
func (r *localReader) checkProofs(receivedAt clock.Instant, keys [][]byte) []store.Lookup {
	s := r.partitions
	r.steppedAt = s.env.GetStepDetector().DetectStep()
	lookups := r.lookups[:min(len(keys), r.batchSize)]
	for index := range lookups {
		lookup, key := &lookups[index], keys[index]
		lookup.Key, lookup.Hash, lookup.Partition = key, keyspace.HashKey(key), s.options.PartitionCount.LocateKey(key)
	}
	// A short loop overlaps its cache misses. GetProof is inlined, and suffices unless a family lags.
	for index := range lookups {
		p := &s.byID[lookups[index].Partition]
		r.isProved[index] = r.isFresh(p.GetProof(), receivedAt) || r.isFresh(p.GetKeyProof(keys[index]), receivedAt)
	}
	return lookups
}

func (r *localReader) isFresh(validAt, receivedAt clock.Instant) bool {
	return validAt >= r.steppedAt && freshness.IsFresh(validAt, receivedAt)
}

// readEntries returns the prefix of lookups that it has read from the store.
func (r *localReader) readEntries(lookups []store.Lookup) []store.Lookup {
	if r.callerBuffer != nil {
		count, _ := r.partitions.store.GetBatch(lookups, r.callerBuffer)
		return lookups[:count]
	}
	buffer := r.buffer
	if r.largeBuffer != nil {
		buffer = r.largeBuffer
	}
	count, buffer := r.partitions.store.GetBatch(lookups, buffer)
	if r.largeBuffer = nil; len(lookups[0].Value) > localBufferBytes {
		r.largeBuffer = buffer
	}
	r.batchSize = min(max(count*localBufferBytes/max(len(buffer), 1), 1), localBatchSize)
	return lookups[:count]
}

// buildResults answers each lookup from its entry, a hot copy or the existence filter, if any may.
func (r *localReader) buildResults(receivedAt clock.Instant, lookups []store.Lookup, results []frontend.Result) (hitCount int) {
	s := r.partitions
	for index := range lookups {
		lookup := &lookups[index]
		kind, version, value := lookup.Kind, lookup.Version, lookup.Value
		if !r.isProved[index] {
			kind = 0
			held := s.hotCopies.Get(lookup.Hash, lookup.Key)
			// If a proof has arrived, a later lookup of this key may have read the
			// store before this copy was made, and would be the lower version (I5).
			if held != nil && held.CanAnswer(receivedAt, r.steppedAt) && !held.IsRefreshDue(receivedAt) && !freshness.IsFresh(s.byID[lookup.Partition].GetKeyProof(lookup.Key), receivedAt) {
				kind, version, value = held.Kind, held.Version, held.Value
				r.evidence[index] = held.GetEvidence(receivedAt)
			}
		} else if kind == 0 {
			if absence, isAbsent := s.findAbsence(&s.byID[lookup.Partition], lookup.Hash, lookup.Key); isAbsent {
				kind, version, value = keyspace.KindAbsent, absence.Version, nil
			}
		}
		// A composite literal would be built on the stack and copied, which stalls store forwarding.
		result := &results[index]
		*result = frontend.Result{}
		if kind == keyspace.KindValue || kind == keyspace.KindAbsent {
			result.Status, result.Exists, result.KeyHash = frontend.StatusOK, kind == keyspace.KindValue, uint32(lookup.Hash)
			result.Version, result.Value = version, value
			hitCount++
		}
	}
	return hitCount
}

// findAbsence reports whether the partition's existence filter excludes the key.
func (s *partitionSet) findAbsence(p *coverage.Partition, hash keyspace.Hash, key []byte) (absence existence.Absence, isAbsent bool) {
	filter := s.filters.GetFilter(p.ID)
	switch {
	case filter == nil || filter.MayContain(hash):
		return absence, false
	case filter.Scope == nil:
		// Only the simulated origin's filters cover every key. Of any other, the families are unknown.
		logID := keyspace.LogID(s.logID.Load())
		return absence, logID != 0 && !logID.NeedsProgress()
	default:
		// The evidence of an answer has the partition's WrittenAt.
		absence, isAbsent = filter.Scope.FindAbsence(key)
		return absence, isAbsent && uint64(absence.WrittenAt) <= p.WrittenAt.Load()
	}
}

// ObserveLocal returns what the partition's entries say about key, fresh or not.
// An invalidated key is not resident, but has a Version. It runs in a turn, and the value is valid until its next call.
func (s *partitionSet) ObserveLocal(p *coverage.Partition, hash keyspace.Hash, key []byte) (fill.Observation, bool) {
	if p.GetState() != coverage.StateVisible {
		return fill.Observation{}, false
	}
	s.pool.RequireSerial("uses the lookup buffer")
	lookups := [1]store.Lookup{{Key: key, Hash: hash, Partition: p.ID}}
	_, s.lookupBuffer = s.store.GetBatch(lookups[:], s.lookupBuffer)
	lookup := &lookups[0]
	// The store keeps no offsets, so the floor and the applied index stand in for them.
	o := fill.Observation{Entry: keyspace.Entry{Key: key}, Hash: hash, ValidAt: p.GetKeyProof(key)}
	switch lookup.Kind {
	case keyspace.KindValue, keyspace.KindAbsent:
		o.Kind, o.Version, o.Value = lookup.Kind, lookup.Version, lookup.Value
		o.WrittenAt, o.AsOf = p.GetFloor(), p.GetApplied()
	case 0:
		absence, isAbsent := s.findAbsence(p, hash, key)
		if !isAbsent {
			return fill.Observation{}, false
		}
		o.Kind, o.Version = keyspace.KindAbsent, absence.Version
		o.WrittenAt, o.AsOf = absence.WrittenAt, p.GetCompleteThrough()
	default:
		return fill.Observation{Entry: keyspace.Entry{Version: lookup.Version}}, false
	}
	return o, true
}
