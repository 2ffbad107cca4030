package store

import (
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/prefetch"
)

const (
	droppedBucketsPerPut  = 2
	droppedBucketsPerDrop = 64
)

// Drop atomically removes every entry of partition. Its time does not depend on
// their number: later Puts free the memory, before they evict anything.
func (s *Store) Drop(partition keyspace.Partition) {
	if root := &s.partitions[partition]; root.live != nil {
		root.segment.dropTable(root.live)
	}
}

func (s *segment) dropTable(t *table) {
	s.detachTable(t)
	s.pushDroppedTable(t)
	s.freeDroppedBuckets(droppedBucketsPerDrop)
	s.updateResidentBytes()
}

func (s *segment) pushDroppedTable(t *table) {
	t.older, s.newestDropped[t.partition] = s.newestDropped[t.partition], t
	s.dropped = append(s.dropped, t)
}

// freeDroppedBuckets frees the entries of up to bucketCount buckets of dropped
// tables. It returns false if there were none.
func (s *segment) freeDroppedBuckets(bucketCount int) bool {
	if len(s.dropped) == 0 {
		return false
	}
	for ; bucketCount > 0 && len(s.dropped) > 0; bucketCount-- {
		s.freeDroppedBucket()
	}
	return true
}

func (s *segment) freeDroppedBucket() {
	lastIndex := len(s.dropped) - 1
	t := s.dropped[lastIndex]
	leafID := t.getLeafID(position(t.freedPosition))
	l := s.getLeaf(leafID)
	b := l.getBucket(t.freedBucketCount)
	for slots := b.getOccupiedSlots(); slots != 0; slots = slots.removeFirst() {
		address, _ := s.getCell(b.cells[slots.getFirst()])
		prefetch.Line(address)
	}
	var view entryView
	for slots := b.getOccupiedSlots(); slots != 0; slots = slots.removeFirst() {
		cell := b.cells[slots.getFirst()]
		s.decodeEntry(cell, &view)
		s.freeEntry(cell, &view)
	}
	clear(b.tags[:]) // compaction may still search this leaf
	if t.freedBucketCount++; t.freedBucketCount < s.bucketCount {
		return
	}
	t.freedPosition, t.freedBucketCount = l.getEnd(), 0
	s.arena.freeCell(leafID)
	if t.freedPosition == positionCount {
		s.newestDropped[t.partition] = t.older
		s.dropped[lastIndex], s.dropped = nil, s.dropped[:lastIndex]
	}
}
