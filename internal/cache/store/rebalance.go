package store

import (
	"cmp"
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
	// A segment asks for demandMargin times its latest growth, because its index grows too and its writes come in bursts.
	demandMargin = 2
	// A sample cannot tell smaller shares of the entries apart than these, so they move no page.
	minLowerShare    = 2.0 / sampleSize
	minTurnoverShare = 4.0 / sampleSize
)

// Rebalance moves a few pages to where they are needed, in bounded time, and reports whether to call it again soon.
// Unused pages return to the pool. In a full store, the segments follow the rule of a single one: the entries of the
// lowest frequency are evicted first and at one rate, wherever they are, and an unread entry evicts no read one.
func (s *Store) Rebalance() (hasMore bool) {
	if len(s.segments) == 1 || s.readers.isClosed.Load() {
		return false
	}
	for _, aged := range s.segments {
		aged.spendAgingCredit()
	}
	maxPageCount := maxRebalancedBytes >> s.segments[0].pageShift
	for _, source := range s.segments {
		if s.pool.isLow() && source.returnUnusedPages(maxPageCount) {
			return true
		}
	}
	s.decayShortages()
	for _, recipient := range s.segments {
		recipient.limitDemand()
	}
	if !slices.ContainsFunc(s.segments, (*segment).needsPage) {
		return false
	}
	ranked, movedCount := s.rankSegments(), 0
	for _, recipient := range slices.Backward(ranked) {
		if !recipient.needsPage() {
			continue
		}
		for ; recipient.needsPage(); movedCount++ {
			if movedCount == maxPageCount {
				return true
			}
			if !recipient.takePage(ranked) {
				break
			}
		}
		recipient.readDemandBytes, recipient.unreadDemandBytes = 0, 0
	}
	return false
}

// returnUnusedPages reports whether it made progress. Its margin exceeds what acquirePages leaves unused.
func (s *segment) returnUnusedPages(maxCount int) (hasProgress bool) {
	hasProgress = s.freeDroppedBuckets(droppedBucketsPerRebalance)
	for range maxCount {
		if s.arena.freePageCount <= s.reservePageCount+2*s.pool.stepCount || !s.freeSparePage(0) || !s.removeLastPage() {
			break
		}
		s.pool.freeCount.Add(1)
		hasProgress = true
	}
	return hasProgress
}

func (s *segment) getAllocatedBytes(plan entryPlan) int {
	return s.arena.classes[plan.class].cellBytes + plan.chunkCount*s.chunkBytes
}

func (s *segment) recordShortage(request *allocation) {
	s.shortageBytes += s.getAllocatedBytes(request.plan)
}

func (s *segment) recordDemand(byteCount int, isUnread bool) {
	if isUnread {
		s.unreadDemandBytes = max(s.unreadDemandBytes+demandMargin*byteCount, 0)
	} else {
		s.readDemandBytes = max(s.readDemandBytes+demandMargin*byteCount, 0)
	}
}

// limitDemand forgets the demand that free pages have met, or that returnUnusedPages would take back.
func (s *segment) limitDemand() {
	maxBytes := 2 * s.pool.stepCount << s.pageShift
	if s.pool.getFreeCount() > 0 || s.arena.grantedPageCount == s.pageCount {
		maxBytes = 0
	}
	s.readDemandBytes = min(s.readDemandBytes, maxBytes)
	s.unreadDemandBytes = min(s.unreadDemandBytes, maxBytes-s.readDemandBytes)
	if demandCount := (s.readDemandBytes + s.unreadDemandBytes) >> s.pageShift; demandCount > 0 && !s.needsPage() {
		s.readDemandBytes, s.unreadDemandBytes = 0, 0
	}
}

// needsPage reports whether the segment's free pages are fewer than its demand. Pages
// that moved only after its evictions would cost it one entry for each that they hold.
func (s *segment) needsPage() bool {
	demandCount := (s.readDemandBytes + s.unreadDemandBytes) >> s.pageShift
	return demandCount > max(s.arena.freePageCount-s.reservePageCount, 0) && s.arena.grantedPageCount < s.pageCount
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

// rankedSegment is a segment and a sample of its frequencies.
type rankedSegment struct {
	*segment
	shares          frequencyShares
	victimFrequency usage
}

// rankSegments returns the segments in the order in which they should give up pages.
func (s *Store) rankSegments() []*rankedSegment {
	ranked := make([]*rankedSegment, len(s.segments))
	for index, sampled := range s.segments {
		ranked[index] = &rankedSegment{segment: sampled, shares: sampled.sampleFrequencies()}
		ranked[index].victimFrequency = ranked[index].shares.getVictimFrequency()
	}
	slices.SortStableFunc(ranked, func(a, b *rankedSegment) int {
		return cmp.Or(cmp.Compare(a.victimFrequency, b.victimFrequency), cmp.Compare(a.getTurnover(a.victimFrequency), b.getTurnover(b.victimFrequency)),
			cmp.Compare(b.arena.grantedPageCount, a.arena.grantedPageCount))
	})
	return ranked
}

// getTurnover returns the segment's shortage per page of the entries that have at most frequency.
func (r *rankedSegment) getTurnover(frequency usage) float64 {
	return float64(r.shortageBytes) / (float64(r.arena.grantedPageCount) * (r.shares[frequency+1] + minTurnoverShare))
}

// takePage moves a page from the first of ranked that should give one up, and reports whether there was one.
func (r *rankedSegment) takePage(ranked []*rankedSegment) bool {
	// frequency is that of the entries that the page saves.
	pageBytes, frequency := 1<<r.pageShift, r.victimFrequency
	isForReadEntries := r.readDemandBytes>>r.pageShift > max(r.arena.freePageCount-r.reservePageCount, 0)
	if !isForReadEntries {
		frequency = min(frequency, frequencyNeverRead)
	}
	for _, source := range ranked {
		if source == r || source.shares[frequency] < minLowerShare && r.getTurnover(frequency) <= maxTurnoverRatio*source.getTurnover(frequency) {
			continue
		}
		hasPage := source.freeSparePage(0)
		if !hasPage && source.victimFrequency <= frequency && source.freeSparePage(frequency+1) {
			hasPage = true
			source.shortageBytes += pageBytes
		}
		if hasPage && source.removeLastPage() {
			return r.addPages(1) == nil
		}
	}
	return false
}
