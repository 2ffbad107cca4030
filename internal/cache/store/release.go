package store

import (
	"os"

	"golang.org/x/sys/unix"
)

// ReleasePage lowers the memory limit by one page for good, evicting if necessary,
// and returns the page's size. It returns 0 once a quarter of the pages and a further extraBytes
// are released, or if the operating system cannot take a page back.
func (s *Store) ReleasePage(extraBytes int64) (releasedBytes int) {
	pageBytes := 1 << s.pageShift
	if s.arena.releasedPageCount >= s.pageCount/4+int(extraBytes>>s.pageShift) || pageBytes < os.Getpagesize() {
		return 0
	}
	for moveCount := 0; s.arena.freePageCount <= s.reservePageCount; {
		if !s.reclaimMemory(&moveCount) && !s.evictEntry(false) {
			return 0
		}
	}
	pageIndex := s.arena.takeFreePage()
	// A reader that follows a stale cell ID into the page reads zeros.
	memory := s.mappings[0][pageIndex*pageBytes:][:pageBytes]
	adviseSmallPages(memory)
	if err := unix.Madvise(memory, unix.MADV_DONTNEED); err != nil {
		s.arena.pushFreePage(int32(pageIndex))
		return 0
	}
	s.arena.releasedPageCount++
	s.updateResidentBytes()
	return pageBytes
}
