package store

import (
	"os"
	"sync/atomic"

	"example.com/lodestar/internal/keyspace"
)

// segment holds the entries of some partitions, with its own allocator and eviction policy.
// A cell ID is valid within its segment, so the number of segments, not an ID's size, bounds a Store.
type segment struct {
	// Constant after New.
	geometry
	*common

	_     [cacheLineBytes]byte
	locks [tagCount]sequenceLock

	prefault prefaultState

	// Written by the writer, and read by GetStats.
	entryCount, liveBytes, residentBytes, evictionCount, rejectionCount atomic.Int64

	// Private to the writer.
	arena   arena
	policy  policy
	tables  []*table // the live tables, in sweep order
	dropped []*table // a stack of tables whose cells are yet to be freed
	// newestDropped starts each partition's list of those.
	newestDropped map[keyspace.Partition]*table
	pinned        cellID      // the entry that Put is replacing; eviction skips it
	scratch       []leafEntry // the result of collectEntries
	// partialHugePage is the huge page in which the granted pages end, or nil.
	partialHugePage []byte
	// writableBytes is the prefix of the pages that is writable. It includes the granted ones.
	writableBytes int
	// shortageBytes is the decayed size of the entries that found no free memory, and of the pages that were evicted for other segments.
	shortageBytes int
	// readDemandBytes and unreadDemandBytes are the growth of the entries that Rebalance has yet to consider.
	readDemandBytes, unreadDemandBytes int
}

// addSegment adds a segment without a grant. Its memory is anonymous if file is nil.
func (s *Store) addSegment(g geometry, file *os.File, fileOffset int) error {
	added := &segment{geometry: g, common: &s.common, pinned: noCell, newestDropped: map[keyspace.Partition]*table{}}
	if err := added.mapMemory(file, fileOffset); err != nil {
		return err
	}
	added.arena.initialize(&added.geometry, &s.readers)
	s.segments = append(s.segments, added)
	return nil
}

func (s *segment) close() {
	s.tables, s.dropped = nil, nil
	s.unmapMemory()
	s.entryCount.Store(0)
	s.liveBytes.Store(0)
	s.residentBytes.Store(0)
}

// updateResidentBytes publishes an upper bound on the memory of the pages.
func (s *segment) updateResidentBytes() {
	size := max(s.arena.touchedPageCount<<s.pageShift, int(s.prefault.endBytes.Load()))
	if size > s.smallPrefixBytes {
		size = roundUp(size, hugePageBytes)
	}
	size = min(size, s.arena.grantedPageCount<<s.pageShift)
	storeRelease(&s.residentBytes, int64(size))
}

// addUsage adjusts the counters of a live table and of the segment.
func (s *segment) addUsage(t *table, entryCount, liveBytes int64) {
	t.entryCount += entryCount
	t.liveBytes += liveBytes
	addRelease(&s.entryCount, entryCount)
	addRelease(&s.liveBytes, liveBytes)
}

func roundUp(size, unit int) int { return (size + unit - 1) / unit * unit }
