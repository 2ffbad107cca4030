package store

const (
	// evictionsBeforeReserve is the number of evictions after which a request
	// may take pages from the reserve.
	evictionsBeforeReserve = 16
	// evictionsPerRepayment is the number of evictions that a request adds while
	// the reserve is incomplete.
	evictionsPerRepayment = 2

	// A value of largeValueBytes or more may need any number of evictions. Its
	// request fails after evicting or moving maxLargeValueWork cells, and the
	// memory that it freed remains for the next.
	largeValueBytes   = 64 << 10
	maxLargeValueWork = 4096
)

// allocation is the memory that one Put needs.
type allocation struct {
	plan      entryPlan
	leafCount int
	// isSpeculative restricts eviction to entries that were never read.
	isSpeculative            bool
	evictionCount, moveCount int
}

func (s *segment) countMissingPages(request *allocation) int {
	return s.arena.countMissingPages(request.plan.class, 1) +
		s.arena.countMissingPages(chunkClass, request.plan.chunkCount) +
		s.arena.countMissingPages(leafClass, request.leafCount)
}

// reserveMemory frees memory until the cells of request can be allocated, and
// reports whether they can. It may move or evict any entry, except that it does
// not evict segment.pinned.
//
// Evictions free cells of arbitrary classes, so thousands may be necessary to
// free one page. A reserve of free pages spreads them over later calls.
func (s *segment) reserveMemory(request *allocation) bool {
	chunkedBytes := request.plan.chunkCount * s.chunkBytes
	if chunkedBytes > 0 && chunkedBytes > s.countReachablePages()<<s.pageShift/4*3 {
		s.recordShortage(request)
		return false // it would evict almost everything, and might still not fit
	}
	s.freeDroppedBuckets(droppedBucketsPerPut)
	s.acquirePages(s.countMissingPages(request))
	isLarge, minFreePageCount := chunkedBytes >= largeValueBytes, 0
	if isLarge {
		minFreePageCount = s.reservePageCount / 4 // for the requests that do not give up
	}
	for {
		missingCount, spareCount := s.countMissingPages(request), s.arena.freePageCount-s.reservePageCount
		if missingCount <= spareCount {
			return true
		}
		// Free cells are not spare while the reserve is incomplete.
		isAvailable := missingCount <= s.arena.freePageCount-minFreePageCount
		evictionTarget := evictionsBeforeReserve
		if missingCount == 0 {
			evictionTarget = evictionsPerRepayment
		}
		if isAvailable && (request.evictionCount >= evictionTarget || missingCount == 0 && len(s.dropped) > 0) {
			return true
		}
		if isLarge && request.evictionCount+request.moveCount >= maxLargeValueWork {
			return isAvailable
		}
		if s.reclaimMemory(&request.moveCount) {
			continue
		}
		if request.evictionCount == 0 {
			s.recordShortage(request)
		}
		if request.isSpeculative && request.evictionCount >= evictionsBeforeReserve*(1+request.plan.chunkCount) {
			return false
		}
		if !s.evictEntry(request.isSpeculative) {
			return isAvailable && !request.isSpeculative
		}
		request.evictionCount++
	}
}

// reclaimMemory performs one step that frees memory without an eviction, and reports whether there was one.
func (s *segment) reclaimMemory(moveCount *int) bool {
	return s.arena.collectRetiredPages() || s.compactPage(moveCount) || s.freeDroppedBuckets(droppedBucketsPerPut)
}
