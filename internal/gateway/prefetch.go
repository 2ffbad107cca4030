package gateway

import (
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/prefetch"
	"example.com/lodestar/internal/router"
)

// A key's state leaves the processor's cache while it waits for its node, and its table
// slots are random. Prefetching a batch lets those misses overlap.

const (
	// prefetchCount requests are prefetched together.
	prefetchCount = 32
	// requestStateBytes covers a request and the state that its server keeps behind it.
	requestStateBytes = 352
	// Past prefetchedValueBytes, the processor prefetches a value by itself.
	prefetchedValueBytes = 256
)

func (r *reader) prefetchSlots(id keyID) {
	prefetch.Object(&r.joinable[id.hash%fillSlotCount])
	prefetch.Object(&r.history.floors.slots[id.slot])
	r.history.copies.Prefetch(id.hash)
}

// identifyRequests returns the IDs of up to prefetchCount requests, and prefetches what startRead needs for them.
func (r *reader) identifyRequests(requests []*frontend.Request) (ids [prefetchCount]keyID) {
	for index, request := range requests {
		ids[index] = r.history.identifyKey(request.Key)
		r.prefetchSlots(ids[index])
		if index < len(r.free) {
			prefetch.Object(r.free[len(r.free)-1-index])
		}
	}
	return ids
}

// Prefetch implements router.Prefetcher.
func (f *fill) Prefetch(operations []*router.Operation) {
	for _, operation := range operations {
		if next, isFill := operation.Handler.(*fill); isFill {
			prefetch.Object(next)
		}
	}
	for _, operation := range operations {
		if next, isFill := operation.Handler.(*fill); isFill && len(next.waiters) > 0 {
			f.reader.prefetchSlots(next.id)
			prefetch.Bytes(next.waiters[0], requestStateBytes)
		}
	}
	for _, operation := range operations {
		if next, isFill := operation.Handler.(*fill); isFill {
			f.reader.history.copies.PrefetchEntry(next.id.hash)
		}
	}
}
