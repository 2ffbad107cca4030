// Package store holds a cache node's entries outside the Go heap.
//
// One goroutine, the writer, calls Put, Scan, Drop, ReleasePage and Close. Any goroutine may
// call GetBatch, Prefetch, Prefault and GetStats. A key's hash must be keyspace.HashKey of
// it and its partition must be PartitionCount.LocateKey of it: the store
// recomputes both instead of storing them.
//
// Memory is one mapping, divided into pages of equal cells (arena.go). A cell
// holds an entry or a chunk of a large value (entry.go), or a leaf of a
// partition's index (leaf.go, table.go).
//
// Readers take no lock. They read optimistically, and retry if the writer
// changed one of two counters meanwhile:
//   - The sequence lock of the key's tag covers every slot with that tag and
//     the cells that those slots refer to.
//   - The partition's epoch rises after a leaf is unlinked, before that leaf is
//     freed and before its replacement is modified.
//
// Pointers into the mapping never leave this package and are valid until Close.
// A reader may follow a stale cell ID, so address calculations stay within the
// mapping whatever their input.
package store

import (
	"fmt"
	"sync/atomic"
	"unsafe"

	"example.com/lodestar/internal/keyspace"
)

// The range of Options.MemoryLimit.
const (
	MinMemoryLimit = 2 << 20
	MaxMemoryLimit = 64 << 30
)

const cacheLineBytes = 64

// Options configures a Store. Both fields are required.
type Options struct {
	// MemoryLimit bounds entries, index and metadata together, in bytes.
	MemoryLimit    int64
	PartitionCount keyspace.PartitionCount
}

// Stats describes a Store's contents.
type Stats struct {
	EntryCount int64
	// LiveBytes is the total size of keys and values.
	LiveBytes int64
	// ResidentBytes is the memory in use, at most Options.MemoryLimit. Freed
	// memory is reused and not returned to the operating system.
	ResidentBytes int64
	EvictionCount int64
	// RejectionCount counts the entries that were not created for lack of memory.
	RejectionCount int64
}

// Store is a memory-bounded map from keys to versioned entries.
type Store struct {
	// Constant after New.
	geometry
	partitions     []partitionRoot
	partitionCount keyspace.PartitionCount
	hashKey        func([]byte) keyspace.Hash // tests replace it to force collisions

	familyFloors atomic.Pointer[familyFloors]

	readers readerRegistry
	locks   [tagCount]sequenceLock
	_       [cacheLineBytes]byte
	// readCount counts lookups, with one addition per batch.
	readCount atomic.Uint64
	_         [cacheLineBytes]byte

	// prefaultedBytes is the prefix of the pages that Prefault has passed.
	prefaultedBytes atomic.Int64

	// Written by the writer, and read by GetStats.
	entryCount, liveBytes, residentBytes, evictionCount, rejectionCount atomic.Int64

	// Private to the writer.
	arena          arena
	policy         policy
	tables         []*table // the live tables, in sweep order
	dropped        []*table // a stack of tables whose cells are yet to be freed
	discardSweep   discardSweep
	directoryBytes int
	pinned         cellID      // the entry that Put is replacing; eviction skips it
	scratch        []leafEntry // the result of collectEntries
}

// New returns an empty Store. It reserves address space; memory becomes
// resident as entries are added.
func New(options Options) (*Store, error) {
	if options.MemoryLimit < MinMemoryLimit || options.MemoryLimit > MaxMemoryLimit {
		return nil, fmt.Errorf("memory limit is %d bytes, expected %d to %d", options.MemoryLimit, MinMemoryLimit, MaxMemoryLimit)
	}
	if err := options.PartitionCount.Validate(); err != nil {
		return nil, err
	}
	s := &Store{
		partitions:     make([]partitionRoot, options.PartitionCount),
		partitionCount: options.PartitionCount,
		hashKey:        keyspace.HashKey,
		pinned:         noCell,
	}
	fixedBytes := int(unsafe.Sizeof(*s)) + len(s.partitions)*int(unsafe.Sizeof(partitionRoot{})) + writerHeapBytes
	s.geometry = planGeometry(int(options.MemoryLimit), len(s.partitions), fixedBytes)
	if err := s.mapMemory(); err != nil {
		return nil, fmt.Errorf("map memory for a limit of %d bytes: %w", options.MemoryLimit, err)
	}
	s.arena.initialize(&s.geometry, &s.readers)
	s.updateResidentBytes()
	return s, nil
}

// Close waits for the reads in progress and releases the memory. Afterwards the
// Store is empty and stores nothing.
func (s *Store) Close() {
	if s.readers.isClosed.Swap(true) {
		return
	}
	s.readers.waitUntilIdle()
	clear(s.partitions)
	s.tables, s.dropped = nil, nil
	s.unmapMemory()
	s.entryCount.Store(0)
	s.liveBytes.Store(0)
	s.residentBytes.Store(0)
}

// GetStats returns the current statistics. Concurrently with the writer, the
// fields may be from different instants.
func (s *Store) GetStats() Stats {
	return Stats{
		EntryCount:     s.entryCount.Load(),
		LiveBytes:      s.liveBytes.Load(),
		ResidentBytes:  s.residentBytes.Load(),
		EvictionCount:  s.evictionCount.Load(),
		RejectionCount: s.rejectionCount.Load(),
	}
}

func (s *Store) updateResidentBytes() {
	pageBytes := s.getResidentPageBytes(max(s.arena.touchedPageCount, int(s.prefaultedBytes.Load()>>s.pageShift)))
	size := s.fixedBytes + pageBytes - s.arena.releasedPageCount<<s.pageShift + min(s.directoryBytes, s.directoryBudget)
	if s.policy.hasHistory {
		size += len(s.history)
	}
	storeRelease(&s.residentBytes, int64(size))
}

// addUsage adjusts the counters of a live table and of the Store.
func (s *Store) addUsage(t *table, entryCount, liveBytes int64) {
	t.entryCount += entryCount
	t.liveBytes += liveBytes
	addRelease(&s.entryCount, entryCount)
	addRelease(&s.liveBytes, liveBytes)
}
