// Package filters holds a node's existence filters within its memory limit.
package filters

import (
	"iter"
	"sync/atomic"

	"example.com/lodestar/internal/format/existence"
	"example.com/lodestar/internal/keyspace"
)

// Limits bounds the memory of a Set.
type Limits struct {
	// TotalBytes bounds all filters, until BorrowMemory raises it.
	TotalBytes int64
	// GrownBytes bounds the growth of one filter, which a snapshot holds in a buffer.
	GrownBytes int
	// BorrowMemory takes a little memory from the entries for good, and returns its size or 0.
	BorrowMemory func() int
}

// Set has at most one filter per partition. GetFilter is safe for concurrent use. The workers of
// different partitions may call AddKey and NeedsGrowth concurrently.
type Set struct {
	filters     []atomic.Pointer[existence.Filter]
	needsGrowth []bool
	limits      Limits
	usedBytes   int64
}

// NewSet returns a set without filters.
func NewSet(partitionCount keyspace.PartitionCount, limits Limits) *Set {
	return &Set{filters: make([]atomic.Pointer[existence.Filter], partitionCount), needsGrowth: make([]bool, partitionCount), limits: limits}
}

// GetFilter returns the filter that contains every key of partition that has a version, or nil.
func (s *Set) GetFilter(partition keyspace.Partition) *existence.Filter {
	if filter := s.filters[partition].Load(); filter != nil && filter.IsComplete() {
		return filter
	}
	return nil
}

// IsIncomplete reports whether the partition has a filter that lacks parts.
func (s *Set) IsIncomplete(partition keyspace.Partition) bool {
	filter := s.filters[partition].Load()
	return filter != nil && !filter.IsComplete()
}

// GetNextPart returns the start of the part that the partition's filter needs next.
func (s *Set) GetNextPart(partition keyspace.Partition) existence.Cursor {
	if filter := s.filters[partition].Load(); filter != nil {
		return filter.GetMergedEnd()
	}
	return 0
}

// EncodeFilter returns the partition's whole filter, or nil if it has none.
func (s *Set) EncodeFilter(partition keyspace.Partition) []byte {
	filter := s.GetFilter(partition)
	if filter == nil {
		return nil
	}
	encoded, _ := filter.AppendBinary(nil) // never fails
	return encoded
}

// AddKey records that the key with hash has a version. It reports whether the filter was full, in which case the caller calls GrowFilter.
func (s *Set) AddKey(partition keyspace.Partition, hash keyspace.Hash) (needsGrowth bool) {
	filter := s.filters[partition].Load()
	if filter == nil || filter.IsComplete() && filter.MayContain(hash) {
		return false
	}
	growthBytes := filter.GetGrowthBytes()
	if growthBytes > 0 && filter.IsComplete() && filter.GetBytes()+growthBytes <= s.limits.GrownBytes {
		s.needsGrowth[partition] = true
	}
	filter.Add(hash)
	return s.needsGrowth[partition]
}

// NeedsGrowth reports whether a call of GrowFilter is due.
func (s *Set) NeedsGrowth(partition keyspace.Partition) bool { return s.needsGrowth[partition] }

// GrowFilter borrows once per call, which spreads the evictions over many keys.
func (s *Set) GrowFilter(partition keyspace.Partition) {
	s.needsGrowth[partition] = false
	filter := s.filters[partition].Load()
	growthBytes := filter.GetGrowthBytes()
	if !s.hasRoom(growthBytes) {
		s.borrowMemory()
		return
	}
	filter.Grow()
	s.usedBytes += int64(growthBytes)
}

func (s *Set) hasRoom(size int) bool { return s.usedBytes+int64(size) <= s.limits.TotalBytes }

func (s *Set) borrowMemory() bool {
	borrowedBytes := s.limits.BorrowMemory()
	s.limits.TotalBytes += int64(borrowedBytes)
	return borrowedBytes > 0
}

// InstallPart merges an encoded part, if there is one, into the partition's incomplete filter.
// A part that does not continue the filter starts it again, and one for which there is no memory
// leaves the partition without. laterHashes are the keys that the part may predate. If they are
// unknown (nil), a first part only creates an empty filter, which AddKey keeps current for the next attempt.
func (s *Set) InstallPart(partition keyspace.Partition, encoded []byte, laterHashes iter.Seq[keyspace.Hash]) error {
	if len(encoded) == 0 || s.GetFilter(partition) != nil {
		return nil
	}
	part, err := existence.ParsePart(encoded)
	if err != nil {
		return err
	}
	filter := s.filters[partition].Load()
	s.DropFilter(partition)
	isNew := part.First == 0 && (filter == nil || !filter.CanMerge(part))
	if isNew {
		filter = part.NewFilter()
	}
	if filter == nil || !filter.CanMerge(part) || part.GetFilterBytes() > max(s.limits.GrownBytes, existence.MaxBytes) {
		return nil
	}
	for !s.hasRoom(max(filter.GetBytes(), part.GetFilterBytes())) {
		if !s.borrowMemory() {
			return nil
		}
	}
	switch {
	case !isNew:
		filter.Merge(part)
	case laterHashes != nil:
		filter.Merge(part)
		for hash := range laterHashes {
			filter.Add(hash)
		}
	}
	s.usedBytes += int64(filter.GetBytes())
	s.filters[partition].Store(filter)
	return nil
}

// ExcludeFamily keeps the partition's filter from answering for family.
func (s *Set) ExcludeFamily(partition keyspace.Partition, family []byte) {
	filter := s.filters[partition].Load()
	if filter == nil {
		return
	}
	if narrowed := filter.ExcludeFamily(string(family)); narrowed != nil {
		s.filters[partition].Store(narrowed)
	} else {
		s.DropFilter(partition)
	}
}

// DropFilter removes the partition's filter.
func (s *Set) DropFilter(partition keyspace.Partition) {
	if filter := s.filters[partition].Swap(nil); filter != nil {
		s.usedBytes -= int64(filter.GetBytes())
	}
}
