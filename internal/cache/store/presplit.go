package store

import (
	"math"

	"example.com/lodestar/internal/keyspace"
)

// minPresplitCount is the fewest hashes from which Presplit estimates their density.
const minPresplitCount = 64

// Presplit prepares the index of partition for entryCount insertions whose
// hashes span first to last. It splits the leaves that they would overfill while
// those are still empty: a later split reads and hashes every entry of its leaf.
// It uses only free memory, and changes no entry.
func (s *Store) Presplit(partition keyspace.Partition, first, last keyspace.Hash, entryCount int) {
	if entryCount < minPresplitCount || s.readers.isClosed.Load() {
		return
	}
	// The margin keeps equal hashes from requiring leaves without limit.
	density := float64(entryCount) / (float64(last-first)/math.MaxUint64 + minPresplitRange)
	s.partitions[partition].segment.splitLeaves(partition, first, last, density)
}

// splitLeaves prepares the range from first to last for density entries per whole range of hashes.
func (s *segment) splitLeaves(partition keyspace.Partition, first, last keyspace.Hash, density float64) {
	root := &s.partitions[partition]
	for next := uint64(getPosition(first)); next <= uint64(getPosition(last)); {
		if !s.acquirePages(s.arena.countMissingPages(leafClass, 2) + 1) {
			break
		}
		if root.live == nil {
			s.createTable(partition)
		}
		l := s.getLeaf(root.live.getLeafID(position(next)))
		hashShare := getHashFraction(l.getEnd()) - getHashFraction(uint64(l.firstPosition))
		if density*hashShare > float64(s.maxLeafEntries) && s.canSplitLeaf(root.live, l) {
			s.splitLeaf(root.live, l)
		} else {
			next = l.getEnd()
		}
	}
	s.updateResidentBytes()
}

// minPresplitRange is the least share of all hashes that a density is measured over.
const minPresplitRange = 1.0 / (1 << 20)

// getHashFraction inverts getPosition, for a position up to positionCount.
func getHashFraction(target uint64) float64 {
	return math.Sqrt(1+3*float64(target)/float64(positionCount)) - 1
}
