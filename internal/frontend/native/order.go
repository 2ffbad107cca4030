package native

import (
	"hash/maphash"
	"slices"
	"sync"

	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
)

// Replies leave in the order of their completion, which is not that of their versions. So a connection watches
// the keys of its unfinished reads, and repeats a read whose result is overtaken (frontend.Result.IsOvertaken).

// maxPooledKeyCount bounds the keys that a pooled versionTable has ever held at once, because a map does not shrink.
const maxPooledKeyCount = 512

// keyDigest stands for a key. Its seed is random, so a client cannot choose keys that collide.
type keyDigest uint64

var digestSeed = maphash.MakeSeed()

func digestKey(key []byte) keyDigest { return keyDigest(maphash.Bytes(digestSeed, key)) }

type watchedKey struct {
	watchCount int
	// version is the highest that has been queued since watchCount was 0.
	version keyspace.Version
}

type versionTable struct {
	keys         map[keyDigest]watchedKey
	peakKeyCount int
}

var versionTablePool = sync.Pool{New: func() any { return &versionTable{keys: map[keyDigest]watchedKey{}} }}

// replyOrder is guarded by output.mutex. It holds no memory while it watches no key.
type replyOrder struct {
	table *versionTable
	// lookupKeys holds the keys that have completed since beginLookup. They are watched on behalf of its hits.
	lookupKeys      []keyDigest
	isLookupRunning bool
	// repeats has a queue for each key with a repeated read.
	repeats map[keyDigest][]repeatEntry
}

// repeatEntry is a repeated read, or an acknowledgement that waits for the earlier entries of its queue.
// Otherwise a connection's own writes could overtake every attempt of a read.
type repeatEntry struct {
	submission *submission
	// acknowledgement is nil for a read.
	acknowledgement *frontend.Result
}

func (r *replyOrder) watchKey(key keyDigest) {
	if r.table == nil {
		r.table = versionTablePool.Get().(*versionTable)
	}
	watched := r.table.keys[key]
	watched.watchCount++
	r.table.keys[key] = watched
	r.table.peakKeyCount = max(r.table.peakKeyCount, len(r.table.keys))
}

func (r *replyOrder) unwatchKey(key keyDigest) {
	if watched := r.table.keys[key]; watched.watchCount > 1 {
		watched.watchCount--
		r.table.keys[key] = watched
		return
	}
	if delete(r.table.keys, key); len(r.table.keys) > 0 {
		return
	}
	if r.table.peakKeyCount <= maxPooledKeyCount {
		versionTablePool.Put(r.table)
	}
	r.table = nil
}

func (r *replyOrder) isOvertaken(key keyDigest, result *frontend.Result) bool {
	return r.table != nil && result.IsOvertaken(r.table.keys[key].version)
}

// recordReply accompanies the queueing of result. It returns false if that is overtaken.
func (r *replyOrder) recordReply(key keyDigest, result *frontend.Result) bool {
	if r.table == nil || result.Status != frontend.StatusOK {
		return true
	}
	watched, isWatched := r.table.keys[key]
	if isWatched && result.Version > watched.version {
		watched.version = result.Version
		r.table.keys[key] = watched
	}
	return !result.IsOvertaken(watched.version)
}

// recordCompletion is recordReply for a result that can arrive during a lookup.
func (r *replyOrder) recordCompletion(key keyDigest, result *frontend.Result) bool {
	if r.isLookupRunning {
		r.watchKey(key)
		r.lookupKeys = append(r.lookupKeys, key)
	}
	return r.recordReply(key, result)
}

func (r *replyOrder) endLookup() {
	for _, key := range r.lookupKeys {
		r.unwatchKey(key)
	}
	r.lookupKeys, r.isLookupRunning = nil, false
}

// repeatRead has reloadValues submit s again. It requires o.mutex.
func (o *output) repeatRead(s *submission, key keyDigest, overtaken *frontend.Result) {
	if s.IsStrict && s.listServer == nil {
		// Any later version is strict too, and a plain read is answered before it can be overtaken again.
		s.IsStrict, s.AllowsStale, s.Floor = false, false, keyspace.Offset{LogID: overtaken.Evidence.LogID, Index: overtaken.Evidence.AsOf}
	}
	if o.order.repeats == nil {
		o.order.repeats = map[keyDigest][]repeatEntry{}
	}
	o.order.repeats[key] = append(o.order.repeats[key], repeatEntry{submission: s})
	s.missingBytes, o.dropped = 0, append(o.dropped, s)
	o.stream.Wake()
}

// holdAcknowledgement reports whether the result of a write waits for repeated reads of its key. It requires o.mutex.
func (o *output) holdAcknowledgement(s *submission, key keyDigest, result *frontend.Result) bool {
	queue := o.order.repeats[key]
	if len(queue) > 0 {
		o.order.repeats[key] = append(queue, repeatEntry{s, new(*result)})
	}
	return len(queue) > 0
}

// endRepeat removes the entry of s, if it has one, and queues the acknowledgements that waited only for it. It requires o.mutex.
func (o *output) endRepeat(s *submission, key keyDigest) {
	queue := o.order.repeats[key]
	index := slices.IndexFunc(queue, func(entry repeatEntry) bool { return entry.submission == s })
	if index < 0 {
		return
	}
	queue = slices.Delete(queue, index, index+1)
	for len(queue) > 0 && queue[0].acknowledgement != nil {
		o.queueCompletion(queue[0].submission, key, queue[0].acknowledgement)
		queue[0], queue = repeatEntry{}, queue[1:]
	}
	if o.order.repeats[key] = queue; len(queue) == 0 {
		delete(o.order.repeats, key)
	}
	if len(o.order.repeats) == 0 {
		o.order.repeats = nil
	}
}

// watchChildren precedes the reads of a list's children, and unwatchChildren follows its completion.
func (o *output) watchChildren(keys []string) (children []keyDigest) {
	children = make([]keyDigest, len(keys))
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for index, key := range keys {
		children[index] = keyDigest(maphash.String(digestSeed, key))
		o.order.watchKey(children[index])
	}
	return children
}

func (o *output) unwatchChildren(children []keyDigest) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, key := range children {
		o.order.unwatchKey(key)
	}
}

// orderBundle records the children's results, and returns bundle without the overtaken ones. It requires o.mutex.
func (o *output) orderBundle(bundle []byte, children []keyDigest) []byte {
	// bundleBuilder has encoded it, so it decodes.
	listValue, frames, _ := SplitBundle(bundle)
	isOrdered := true
	_ = VisitBundleResults(frames, len(children), func(index int, result *frontend.Result) {
		isOrdered = o.order.recordCompletion(children[index], result) && isOrdered
	})
	if isOrdered {
		return bundle
	}
	var encoder resultsEncoder
	bundle = AppendBundleStart(nil, listValue)
	_ = VisitBundleResults(frames, len(children), func(index int, result *frontend.Result) {
		if !o.order.isOvertaken(children[index], result) {
			bundle = encoder.appendResult(bundle, uint64(index), result, false)
		}
	})
	encoder.finishFrame(bundle)
	return bundle
}
