package store

import (
	"math/bits"
	"os"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxIdleGrantBytes bounds what a segment keeps without using it. It holds the reserve and the largest entry.
const maxIdleGrantBytes = 4 << 20

// pagePool is the memory limit in pages. It grants each segment a prefix of that segment's own
// mapping, so the limit holds in sum, and no segment evicts while the pool has a page.
type pagePool struct {
	// pageCount includes the granted pages, and the releasedCount that have left the store for good.
	pageCount, releasedCount int
	// A grant grows by stepCount pages, and never falls below minGrantCount.
	stepCount, minGrantCount int
	freeCount                atomic.Int64
}

func (p *pagePool) initialize(pageCount int, pageShift uint, segmentCount int) {
	shareCount := pageCount / segmentCount
	p.pageCount, p.stepCount = pageCount, min(1<<bits.Len(uint(shareCount/32)), hugePageBytes>>pageShift)
	p.minGrantCount = min(shareCount/4, maxIdleGrantBytes>>pageShift)
	p.freeCount.Store(int64(pageCount))
}

func (p *pagePool) getFreeCount() int { return int(p.freeCount.Load()) }

// isLow reports whether the segments should return the pages that they do not use.
func (p *pagePool) isLow() bool { return p.getFreeCount() < p.pageCount/8 }

// takePages removes up to maxCount pages, and returns their number. It is safe for concurrent use.
func (p *pagePool) takePages(maxCount int) int {
	for {
		freeCount := p.freeCount.Load()
		if count := min(int64(maxCount), freeCount); count == 0 || p.freeCount.CompareAndSwap(freeCount, freeCount-count) {
			return int(count)
		}
	}
}

// countReachablePages returns the pages that the segment can have without Rebalance.
func (s *segment) countReachablePages() int {
	return min(s.arena.grantedPageCount+s.pool.getFreeCount(), s.pageCount)
}

// acquirePages draws on the pool until the segment has spareCount free pages beyond its reserve, and reports whether it has.
func (s *segment) acquirePages(spareCount int) bool {
	a, p := &s.arena, &s.pool
	neededCount := a.grantedPageCount + spareCount + s.reservePageCount - a.freePageCount
	targetCount := neededCount
	if leadCount := a.touchedPageCount + prefaultLeadBytes>>s.pageShift; leadCount > a.grantedPageCount && s.isPastSmallPrefix() && !p.isLow() {
		targetCount = max(targetCount, min(leadCount, a.grantedPageCount+p.stepCount))
	}
	if targetCount > a.grantedPageCount {
		_ = s.addPages(p.takePages(min(roundUp(targetCount, p.stepCount), s.pageCount) - a.grantedPageCount))
	}
	return a.grantedPageCount >= neededCount
}

// addPages changes the grant by count free pages at its end. If the kernel refuses
// to raise it, the pages return to the pool, and the segment evicts instead.
func (s *segment) addPages(count int) error {
	if count == 0 {
		return nil
	}
	a := &s.arena
	if err := s.resizeWritablePrefix((a.grantedPageCount + count) << s.pageShift); err != nil {
		s.pool.freeCount.Add(int64(count))
		return err
	}
	a.grantedPageCount += count
	a.freePageCount += count
	a.grantedBytes.Store(int64(a.grantedPageCount) << s.pageShift)
	s.limitHugePages()
	a.collapseTouchedPages()
	return nil
}

// resizeWritablePrefix makes grantedBytes writable, and less than two steps more. Strict overcommit and
// RLIMIT_DATA count writable memory, and each segment's address space is as large as the whole limit.
func (s *segment) resizeWritablePrefix(grantedBytes int) error {
	end := min(roundUp(grantedBytes, s.writableStepBytes), len(s.data))
	switch {
	case s.isShared: // Neither limit counts a shared mapping.
	case end > s.writableBytes:
		if err := unix.Mprotect(s.data[s.writableBytes:end], unix.PROT_READ|unix.PROT_WRITE); err != nil {
			return err
		}
		s.writableBytes = end
	case end+s.writableStepBytes < s.writableBytes:
		// Mprotect would leave the memory committed. After an error it stays writable.
		end += s.writableStepBytes
		unused := s.data[end:s.writableBytes]
		if _, err := unix.MmapPtr(-1, 0, unsafe.Pointer(&unused[0]), uintptr(len(unused)), unix.PROT_READ, mappingFlags|unix.MAP_FIXED); err == nil {
			s.writableBytes = end
			adviseHugePages(unused[min(max(s.smallPrefixBytes-end, 0), len(unused)):])
		}
	}
	return nil
}

// limitHugePages keeps the kernel from making memory past the grant resident as part of a huge page.
func (s *segment) limitHugePages() {
	end := s.arena.grantedPageCount << s.pageShift
	start := end / hugePageBytes * hugePageBytes
	if previous := s.partialHugePage; previous != nil {
		if start < end && &previous[0] == &s.data[start] {
			return
		}
		if s.partialHugePage = nil; cap(s.data)-cap(previous) >= s.smallPrefixBytes {
			adviseHugePages(previous)
		}
	}
	if start < end {
		s.partialHugePage = s.data[start:min(start+hugePageBytes, len(s.data))]
		adviseSmallPages(s.partialHugePage)
	}
}

// freeSparePage reports whether the segment has, or has made, a free page that it may give up.
// It evicts only entries whose frequency is below frequencyLimit.
func (s *segment) freeSparePage(frequencyLimit usage) bool {
	if s.arena.grantedPageCount <= s.pool.minGrantCount {
		return false
	}
	for moveCount := 0; s.arena.freePageCount <= s.reservePageCount; {
		if !s.reclaimMemory(&moveCount) && (frequencyLimit == 0 || !s.evictUpTo(frequencyLimit-1)) {
			return false
		}
	}
	return true
}

// removeLastPage returns the last granted page to the operating system, after moving its cells. It
// requires freeSparePage. It reports false if a read in progress may still store to that page.
func (s *segment) removeLastPage() bool {
	a := &s.arena
	pageIndex := a.grantedPageCount - 1
	if pageIndex < a.touchedPageCount {
		p := &s.pages[pageIndex]
		if p.class != noClass && !a.isRetired(pageIndex) {
			s.evacuatePage(pageIndex)
		}
		if a.collectRetiredPages(); p.class != noClass {
			return false
		}
		a.removeFromList(&a.firstFreePage, pageIndex)
		a.setTouchedPageCount(pageIndex)
	}
	s.prefault.mutex.Lock()
	defer s.prefault.mutex.Unlock()
	_ = s.addPages(-1) // only growth can fail
	start, end := pageIndex<<s.pageShift, (pageIndex+1)<<s.pageShift
	s.prefault.endBytes.Store(min(s.prefault.endBytes.Load(), int64(start)))
	if systemPageBytes := os.Getpagesize(); start%systemPageBytes == 0 {
		// A reader that follows a stale cell ID into the page reads zeros. Only locked memory refuses.
		discardMemory(s.data[start:roundUp(end, systemPageBytes)], s.isShared)
	}
	s.updateResidentBytes()
	return true
}
