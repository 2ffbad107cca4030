package store

import "os"

// ReleasePage lowers the memory limit by one page for good, evicting if necessary,
// and returns the page's size. It returns 0 once a quarter of the pages and a further extraBytes
// are released, or if the operating system cannot take a page back.
func (s *Store) ReleasePage(extraBytes int64) (releasedBytes int) {
	pageBytes := 1 << s.segments[0].pageShift
	if s.pool.releasedCount >= s.pool.pageCount/4+int(extraBytes)/pageBytes || pageBytes < os.Getpagesize() {
		return 0
	}
	if s.pool.takePages(1) == 0 && !s.revokePage() {
		return 0
	}
	s.pool.releasedCount++
	return pageBytes
}

// revokePage lowers by one page the grant of the segment whose victims are read least, and reports whether it could.
func (s *Store) revokePage() bool {
	for _, source := range s.rankSegments() {
		for source.freeSparePage(maxFrequency + 1) {
			if source.removeLastPage() {
				return true
			}
			s.readers.waitUntilIdle()
			source.arena.retiredShards = 0
		}
	}
	return false
}
