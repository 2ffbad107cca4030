package cache

import "example.com/lodestar/internal/cache/store"

// replyGroupSize is the number of fetches whose memory is loaded together.
const replyGroupSize = 16

// prefetchFills loads what the replies to the fetches from firstID onwards will
// need, so that the cache misses overlap. Replies mostly arrive in the order of
// their IDs, a round trip after their fills were last in the CPU's cache.
func (n *Node) prefetchFills(firstID uint64) {
	r := &n.reads
	var fills [replyGroupSize]*fill
	var lookups [replyGroupSize]store.Lookup
	fillCount, lookupCount := 0, 0
	for id := range uint64(replyGroupSize) {
		if sent := *r.fetches.getSlot(firstID + id); sent != nil {
			fills[fillCount] = sent.fill
			fillCount++
		}
	}
	for _, f := range fills[:fillCount] {
		r.loadSink += len(f.fetches) + len(f.waiters) + int(f.storage.key[0]) + int(f.storage.waiters[0].deadline)
		if f.partition.state != stateUnfollowed {
			lookups[lookupCount].Hash, lookups[lookupCount].Partition = f.hash, f.partition.id
			lookupCount++
		}
	}
	for _, f := range fills[:fillCount] {
		if request := f.storage.waiters[0].request; request != nil && request.Done != nil && *r.fills.getBucket(f.key) != nil {
			r.loadSink += int(request.MinVersion)
		}
	}
	n.store.Prefetch(lookups[:lookupCount])
}
