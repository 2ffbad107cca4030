package store

import (
	"sync"
	"sync/atomic"

	"example.com/lodestar/internal/keyspace"
)

// prefaultLeadBytes is how far Prefault runs ahead of a segment's pages in use.
const prefaultLeadBytes = 4 * hugePageBytes

type prefaultState struct {
	// mutex is held for writing while the grant falls, so that no page past it becomes resident.
	mutex sync.RWMutex
	// endBytes is the prefix of the pages that Prefault has passed.
	endBytes atomic.Int64
}

// Prefault makes the memory resident that a growing partition uses next, at most one huge page
// per call. The first touch costs as much as the insertions, and on a virtual machine several
// times more, so a bulk load leaves it to other goroutines. Any goroutine may call it.
func (s *Store) Prefault(partition keyspace.Partition) {
	activeCount := s.readers.enter()
	defer activeCount.Add(-1)
	if d := s.partitions[partition].directory.Load(); d != nil && !s.readers.isClosed.Load() {
		d.segment.prefaultHugePage()
	}
}

func (s *segment) prefaultHugePage() {
	s.prefault.mutex.RLock()
	defer s.prefault.mutex.RUnlock()
	touchedBytes, previousEnd := s.arena.touchedBytes.Load(), s.prefault.endBytes.Load()
	start := max(previousEnd, touchedBytes)
	end := min((start+hugePageBytes)/hugePageBytes*hugePageBytes, s.arena.grantedBytes.Load())
	if s.isPastSmallPrefix() && start < min(end, touchedBytes+prefaultLeadBytes) && s.prefault.endBytes.CompareAndSwap(previousEnd, end) {
		if s.isShared && end-start == hugePageBytes {
			_ = collapseHugePage(s.data[start:end]) // The writer tries again.
		}
		populateMemory(s.data[start:end])
	}
}

func (s *segment) isPastSmallPrefix() bool {
	return s.arena.touchedBytes.Load() >= int64(s.smallPrefixBytes)
}
