package store

import (
	"cmp"
	"math"
	"slices"
)

const (
	// maxRebalancedBytes bounds the time of one Rebalance, and droppedBucketsPerRebalance too.
	maxRebalancedBytes         = 256 << 10
	droppedBucketsPerRebalance = 512
	// Pages move between full segments whose turnover differs by more than this factor.
	maxTurnoverRatio = 1.25
	// Shortages are halved whenever they add up to 1/shortageWindowDivisor of the memory.
	shortageWindowDivisor = 16
	// victimSampleCount is the number of victims by which two segments are compared.
	victimSampleCount = 8
)

// Rebalance moves a few pages to where they are needed, in bounded time, and reports whether to call it again soon.
// Unused pages return to the pool. In a full store, pages move to the segment that replaces its entries fastest,
// from one whose victims are read no more often. The segments thereby approach one eviction policy.
func (s *Store) Rebalance() (hasMore bool) {
	if len(s.segments) == 1 || s.readers.isClosed.Load() || !s.pool.isLow() {
		return false
	}
	maxPageCount := maxRebalancedBytes >> s.segments[0].pageShift
	for _, source := range s.segments {
		if source.returnUnusedPages(maxPageCount) {
			return true
		}
	}
	s.decayShortages()
	movedCount := 0
	for movedCount < maxPageCount && s.pool.getFreeCount() == 0 && s.movePage() {
		movedCount++
	}
	return movedCount == maxPageCount
}

// returnUnusedPages reports whether it made progress. Its margin exceeds what acquirePages leaves unused.
func (s *segment) returnUnusedPages(maxCount int) (hasProgress bool) {
	hasProgress = s.freeDroppedBuckets(droppedBucketsPerRebalance)
	for range maxCount {
		if s.arena.freePageCount <= s.reservePageCount+2*s.pool.stepCount || !s.freeSparePage(false) || !s.removeLastPage() {
			break
		}
		s.pool.freeCount.Add(1)
		hasProgress = true
	}
	return hasProgress
}

func (s *segment) recordShortage(request *allocation) {
	s.shortageBytes += s.arena.classes[request.plan.class].cellBytes + request.plan.chunkCount*s.chunkBytes
}

func (s *Store) decayShortages() {
	totalBytes := 0
	for _, counted := range s.segments {
		totalBytes += counted.shortageBytes
	}
	for ; totalBytes > s.pool.pageCount<<s.segments[0].pageShift/shortageWindowDivisor; totalBytes /= 2 {
		for _, decayed := range s.segments {
			decayed.shortageBytes /= 2
		}
	}
}

// getTurnover returns the segment's shortage, less relievedBytes, per granted page.
func (s *segment) getTurnover(relievedBytes int) float64 {
	if s.arena.grantedPageCount == s.pageCount {
		return 0 // It can address no further page.
	}
	return float64(s.shortageBytes-relievedBytes) / float64(s.arena.grantedPageCount)
}

// movePage reports whether it found a segment that needs a page, and one that should give it up.
func (s *Store) movePage() bool {
	byTurnover := slices.Clone(s.segments)
	slices.SortStableFunc(byTurnover, func(a, b *segment) int { return cmp.Compare(a.getTurnover(0), b.getTurnover(0)) })
	recipient := byTurnover[len(byTurnover)-1]
	pageBytes := 1 << recipient.pageShift
	for _, source := range byTurnover {
		if recipient.getTurnover(pageBytes) <= maxTurnoverRatio*source.getTurnover(0) {
			break
		}
		hasPage := source.freeSparePage(false) || source.sampleVictimFrequency() <= recipient.sampleVictimFrequency() && source.freeSparePage(true)
		if hasPage && source.removeLastPage() {
			recipient.shortageBytes -= pageBytes
			return recipient.addPages(1) == nil
		}
	}
	return false
}

// sampleVictimFrequency returns a sum that rises with the reads of the entries that the segment would evict next.
func (s *segment) sampleVictimFrequency() (sum int) {
	if s.entryCount.Load() == 0 {
		return math.MaxInt
	}
	for range victimSampleCount {
		best := newVictim(false)
		for !best.isFinal() {
			l, b := s.advanceSweep(&s.policy.speculativeSweep)
			s.considerBucket(&best, l, b)
		}
		sum += int(best.slot.getUsage().getFrequency())
	}
	return sum
}
