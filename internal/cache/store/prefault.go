package store

// prefaultLeadBytes is how far Prefault runs ahead of the pages in use.
const prefaultLeadBytes = 4 * hugePageBytes

// Prefault makes the memory resident that a growing store uses next, at most one huge page
// per call. The first touch costs as much as the insertions, and on a virtual machine several
// times more, so a bulk load leaves it to other goroutines. Any goroutine may call it.
func (s *Store) Prefault() {
	activeCount := s.readers.enter()
	defer activeCount.Add(-1)
	if s.readers.isClosed.Load() {
		return
	}
	touchedBytes, previousEnd := s.arena.touchedBytes.Load(), s.prefaultedBytes.Load()
	start := max(previousEnd, touchedBytes)
	end := min((start+hugePageBytes)/hugePageBytes*hugePageBytes, int64(s.pageCount)<<s.pageShift)
	if touchedBytes >= smallPageBytes && start < min(end, touchedBytes+prefaultLeadBytes) && s.prefaultedBytes.CompareAndSwap(previousEnd, end) {
		populateMemory(s.mappings[0][start:end])
	}
}
