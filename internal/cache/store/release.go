package store

import (
	"cmp"
	"os"
	"slices"
)

// ReleasePage lowers the memory limit by one page for good, evicting if necessary,
// and returns the page's size. It returns 0 once a quarter of the pages and a further extraBytes
// are released, or if the operating system cannot take a page back.
func (s *Store) ReleasePage(extraBytes int64) (releasedBytes int) {
	largest := slices.MaxFunc(s.segments, func(a, b *segment) int { return cmp.Compare(a.arena.grantedPageCount, b.arena.grantedPageCount) })
	pageBytes := 1 << largest.pageShift
	if s.pool.releasedCount >= s.pool.pageCount/4+int(extraBytes)/pageBytes || pageBytes < os.Getpagesize() {
		return 0
	}
	for isTaken := s.pool.takePages(1) == 1; !isTaken; {
		if !largest.freeSparePage(true) {
			return 0
		}
		if isTaken = largest.removeLastPage(); !isTaken {
			s.readers.waitUntilIdle()
			largest.arena.retiredShards = 0
		}
	}
	s.pool.releasedCount++
	return pageBytes
}
