// Package store holds a cache node's entries outside the Go heap.
//
// Each partition is in one segment (segment.go), which has one writer at a time. Put, Presplit, Scan and
// Drop may run concurrently for the partitions of different segments. Any goroutine may call GetBatch,
// Prefetch, Prefault, GetVersionFloor and GetStats. Every other method excludes all writers. A key's hash must be keyspace.HashKey of
// it and its partition must be PartitionCount.LocateKey of it: the store
// recomputes both instead of storing them.
//
// The segments draw on one memory limit (pool.go, rebalance.go).
// A segment is one mapping, divided into pages of equal cells (arena.go). A cell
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
	"cmp"
	"fmt"
	"os"
	"sync/atomic"
	"unsafe"

	"example.com/lodestar/internal/keyspace"
)

// The range of Options.MemoryLimit.
const (
	MinMemoryLimit = 2 << 20
	MaxMemoryLimit = 2 << 40
)

// MaxSegmentBytes is the most that one segment, and so one partition, can hold.
const MaxSegmentBytes = (maxSegmentPages + 1) << maxPageShift

// ComputeMinSegmentCount returns the segments that memoryLimit needs. Several have room for twice their share.
func ComputeMinSegmentCount(memoryLimit int64) int {
	if memoryLimit <= MaxSegmentBytes {
		return 1
	}
	return int((2*memoryLimit + MaxSegmentBytes - 1) / MaxSegmentBytes)
}

const cacheLineBytes = 64

// Options configures a Store.
type Options struct {
	// MemoryLimit bounds entries, index and metadata together, in bytes.
	MemoryLimit    int64
	PartitionCount keyspace.PartitionCount
	// SegmentCount is the number of concurrent writers. 0 selects ComputeMinSegmentCount.
	SegmentCount int
	// File, unless nil, is an empty result of CreateSharedFile. It holds the entries, so that another
	// process can adopt them (image.go). The caller closes it after the Store.
	File *os.File
}

// Stats describes a Store's contents.
type Stats struct {
	EntryCount int64
	// LiveBytes is the total size of keys and values.
	LiveBytes int64
	// ResidentBytes is the memory in use, at most Options.MemoryLimit. Freed
	// memory is reused, and returned to the operating system only for another segment.
	ResidentBytes int64
	EvictionCount int64
	// RejectionCount counts the entries that were not created for lack of memory.
	RejectionCount int64
}

// Store is a memory-bounded map from keys to versioned entries.
type Store struct {
	common
	// fixedBytes is the memory that does not depend on the entries.
	fixedBytes      int
	allHistoryBytes int
	memoryLimit     int64
}

// common is the state that the segments share.
type common struct {
	// Constant after New.
	segments          []*segment
	partitions        []partitionRoot
	partitionCount    keyspace.PartitionCount
	hashKey           func([]byte) keyspace.Hash // tests replace it to force collisions
	maxDirectoryBytes int

	familyFloors atomic.Pointer[familyFloors]

	readers readerRegistry
	// readCount counts lookups, with one addition per batch.
	readCount atomic.Uint64
	_         [cacheLineBytes]byte

	pool           pagePool
	directoryBytes atomic.Int64
	// earnedAgingCredit is the sum of all credit, and agedReadCount the part of readCount that has earned some.
	earnedAgingCredit, agedReadCount atomic.Uint64
	// hasHistory is set at the first eviction of an entry that was read.
	hasHistory atomic.Bool
}

// New returns an empty Store whose partitions are all in the first segment. It reserves
// address space; memory becomes resident as entries are added.
func New(options Options) (*Store, error) { return newStore(options, nil) }

// newStore is New if image is nil, and otherwise Adopt.
func newStore(options Options, image *Image) (*Store, error) {
	if options.MemoryLimit < MinMemoryLimit || options.MemoryLimit > MaxMemoryLimit {
		return nil, fmt.Errorf("memory limit is %d bytes, expected %d to %d", options.MemoryLimit, MinMemoryLimit, MaxMemoryLimit)
	}
	if err := options.PartitionCount.Validate(); err != nil {
		return nil, err
	}
	limit, partitionCount, minSegmentCount := int(options.MemoryLimit), int(options.PartitionCount), ComputeMinSegmentCount(options.MemoryLimit)
	segmentCount := cmp.Or(options.SegmentCount, minSegmentCount)
	if segmentCount < minSegmentCount || segmentCount > limit/MinMemoryLimit {
		return nil, fmt.Errorf("segment count is %d, expected %d to %d for a limit of %d bytes", segmentCount, minSegmentCount, limit/MinMemoryLimit, limit)
	}
	s, g := new(Store), planGeometry(limit, partitionCount, segmentCount)
	s.partitions, s.partitionCount, s.hashKey = make([]partitionRoot, partitionCount), options.PartitionCount, keyspace.HashKey
	s.maxDirectoryBytes = limit/g.leafBytes*16 + min(partitionCount, limit/g.leafBytes/2)*tableBytes
	s.fixedBytes = int(unsafe.Sizeof(*s)) + partitionCount*int(unsafe.Sizeof(partitionRoot{})) +
		segmentCount*(int(unsafe.Sizeof(segment{}))+writerHeapBytes+guardBytes+g.pageCount*pageMetadataBytes)
	s.allHistoryBytes = segmentCount * g.historyBytes
	s.pool.initialize((limit-s.fixedBytes-s.maxDirectoryBytes-s.allHistoryBytes)>>g.pageShift, g.pageShift, segmentCount)
	s.memoryLimit = options.MemoryLimit
	if image != nil {
		if err := image.Layout.checkEqual(s.describeLayout(&g, segmentCount)); err != nil {
			return nil, err
		}
	}
	if err := s.addSegments(g, segmentCount, options.File, image); err != nil {
		s.Close()
		return nil, fmt.Errorf("map memory for a limit of %d bytes: %w", options.MemoryLimit, err)
	}
	return s, nil
}

func (s *Store) addSegments(g geometry, count int, file *os.File, image *Image) error {
	if file != nil {
		if err := file.Truncate(int64(count * g.getFileBytes())); err != nil {
			return err
		}
	}
	for index := range count {
		if err := s.addSegment(g, file, index*g.getFileBytes()); err != nil {
			return err
		}
	}
	for index := range s.partitions {
		s.partitions[index].segment = s.segments[0]
	}
	if image != nil {
		return s.restoreImage(image)
	}
	for _, added := range s.segments {
		if err := added.addPages(s.pool.takePages(s.pool.minGrantCount)); err != nil {
			return err
		}
	}
	return nil
}

// AssignPartition makes the segment at segmentIndex hold partition, which must have no entries.
func (s *Store) AssignPartition(partition keyspace.Partition, segmentIndex int) {
	root := &s.partitions[partition]
	if root.live != nil {
		panic(fmt.Sprintf("store: partition %d moves to segment %d with %d entries, expected a Drop first", partition, segmentIndex, root.live.entryCount))
	}
	root.segment = s.segments[segmentIndex]
}

// Close waits for the reads in progress and releases the memory. Afterwards the
// Store is empty and stores nothing.
func (s *Store) Close() {
	if s.stopReads() {
		s.releaseMemory()
	}
}

// stopReads reports whether the Store was open.
func (s *Store) stopReads() bool {
	if s.readers.isClosed.Swap(true) {
		return false
	}
	s.readers.waitUntilIdle()
	return true
}

func (s *Store) releaseMemory() {
	for index := range s.partitions {
		s.partitions[index].live = nil
		s.partitions[index].directory.Store(nil)
	}
	for _, closed := range s.segments {
		closed.close()
	}
}

// GetStats returns the current statistics. Concurrently with a writer, the
// fields may be from different instants.
func (s *Store) GetStats() (stats Stats) {
	if !s.readers.isClosed.Load() {
		stats.ResidentBytes = int64(s.fixedBytes) + min(s.directoryBytes.Load(), int64(s.maxDirectoryBytes))
		if s.hasHistory.Load() {
			stats.ResidentBytes += int64(s.allHistoryBytes)
		}
	}
	for _, counted := range s.segments {
		stats.EntryCount += counted.entryCount.Load()
		stats.LiveBytes += counted.liveBytes.Load()
		stats.ResidentBytes += counted.residentBytes.Load()
		stats.EvictionCount += counted.evictionCount.Load()
		stats.RejectionCount += counted.rejectionCount.Load()
	}
	return stats
}

func (c *common) countEntries() (entryCount int64) {
	for _, counted := range c.segments {
		entryCount += counted.entryCount.Load()
	}
	return entryCount
}
