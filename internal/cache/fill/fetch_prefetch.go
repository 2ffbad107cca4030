package fill

import (
	"example.com/lodestar/internal/cache/coverage"
	"example.com/lodestar/internal/cache/store"
)

// replyGroupSize is the number of fetches whose memory is loaded together.
const replyGroupSize = 16

// prefetchFills loads what the replies to the fetches from firstID onwards will
// need, so that the cache misses overlap. Replies mostly arrive in the order of
// their IDs, a round trip after their fills were last in the CPU's cache.
func (m *Manager) prefetchFills(firstID uint64) {
	var fills [replyGroupSize]*Fill
	var lookups [replyGroupSize]store.Lookup
	fillCount, lookupCount := 0, 0
	for id := range uint64(replyGroupSize) {
		if sent := *m.fetches.getSlot(firstID + id); sent != nil {
			fills[fillCount] = sent.fill
			fillCount++
		}
	}
	for _, f := range fills[:fillCount] {
		m.loadSink += len(f.fetches) + len(f.waiters) + int(f.storage.key[0]) + int(f.storage.waiters[0].Deadline)
		if f.partition.GetState() != coverage.StateUnfollowed {
			lookups[lookupCount].Hash, lookups[lookupCount].Partition = f.hash, f.partition.ID
			lookupCount++
		}
	}
	for _, f := range fills[:fillCount] {
		// Once waiters has outgrown storage, that still refers to requests that their servers reuse.
		if len(f.waiters) == 0 {
			continue
		}
		if request := f.waiters[0].Request; request != nil && request.Done != nil && *m.fills.getBucket(f.key) != nil {
			m.loadSink += int(request.MinVersion)
		}
	}
	m.options.Store.Prefetch(lookups[:lookupCount])
}
