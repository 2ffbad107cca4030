package store

import (
	"iter"
	"math/bits"
	"unsafe"

	"example.com/lodestar/internal/prefetch"
)

const (
	// A sample has about runsPerSample runs of consecutive buckets, each with about entriesPerRun entries.
	sampleEntryCount = victimQueueSize * sampleSize
	entriesPerRun    = 16
	runsPerSample    = sampleEntryCount / entriesPerRun

	goldenRatio = 0x9e3779b97f4a7c15
)

// sampler is the position of a sequence that covers all leaves evenly, and returns to each bucket at regular intervals.
// Consecutive slots would be no sample: partitions differ in their reads, and so do the hash ranges of a transfer.
type sampler uint64

// sampleBuckets yields buckets of live leaves, each with the same probability, until they
// hold sampleEntryCount entries or as many as the segment has.
func (s *segment) sampleBuckets(cursor *sampler) iter.Seq2[*leaf, *bucket] {
	return func(yield func(*leaf, *bucket) bool) {
		entryCount := int(s.entryCount.Load())
		leavesPerPage := s.arena.classes[leafClass].cellsPerPage
		leafCount := len(s.arena.leafPages) * leavesPerPage
		runLength := min(1+entriesPerRun*leafCount*s.bucketCount/max(entryCount, 1), s.bucketCount)
		for remainingCount := min(sampleEntryCount, entryCount); remainingCount > 0; {
			var leafIDs [runsPerSample]cellID
			var firstBuckets [runsPerSample]int
			var lines [2 * runsPerSample]prefetch.Range
			for index := range leafIDs {
				leafIndex, fraction := bits.Mul64(uint64(*cursor)+uint64(index)*goldenRatio, uint64(leafCount))
				firstBucket, _ := bits.Mul64(fraction, uint64(s.bucketCount))
				leafIDs[index] = makeCellID(int(s.arena.leafPages[int(leafIndex)/leavesPerPage]), int(leafIndex)%leavesPerPage)
				firstBuckets[index] = int(firstBucket)
				l := s.getLeaf(leafIDs[index])
				lines[2*index] = prefetch.Range{Address: unsafe.Pointer(l), Size: cacheLineBytes}
				lines[2*index+1] = prefetch.Range{Address: unsafe.Pointer(l.getBucket(int(firstBucket))), Size: min(runLength, s.bucketCount-int(firstBucket)) * cacheLineBytes}
			}
			prefetch.Prefixes(lines[:])
			for index := 0; index < runsPerSample && remainingCount > 0; index++ {
				*cursor += goldenRatio
				l := s.findLiveLeaf(leafIDs[index])
				for count, bucketIndex := 0, firstBuckets[index]; l != nil && count < runLength; count, bucketIndex = count+1, s.getNextBucket(bucketIndex) {
					b := l.getBucket(bucketIndex)
					remainingCount -= bits.OnesCount64(uint64(b.getOccupiedSlots()))
					if !yield(l, b) {
						return
					}
				}
			}
		}
	}
}

// findLiveLeaf returns the leaf in a cell of a page of leaves, or nil if the cell is free or in a dropped table.
func (s *segment) findLiveLeaf(id cellID) *leaf {
	if id.getCellIndex() >= int(s.pages[id.getPageIndex()].usedCount) {
		return nil
	}
	l := s.getLeaf(id) // A free cell keeps its partition.
	if root := &s.partitions[l.partition]; root.segment != s || root.live == nil || root.live.getLeafID(l.firstPosition) != id {
		return nil
	}
	return l
}

// frequencyShares has, for each frequency, the share of a segment's entries that have a lower one.
type frequencyShares [maxFrequency + 2]float64

// sampleFrequencies changes no entry.
func (s *segment) sampleFrequencies() (shares frequencyShares) {
	var counts [maxFrequency + 1]int
	totalCount := 0
	for _, b := range s.sampleBuckets(&s.policy.frequencySampler) {
		for slots := b.getOccupiedSlots(); slots != 0; slots = slots.removeFirst() {
			counts[slot{b, slots.getFirst()}.getUsage().getFrequency()]++
			totalCount++
		}
	}
	for frequency, count := range counts {
		shares[frequency+1] = shares[frequency] + float64(count)/float64(max(totalCount, 1))
	}
	return shares
}

// getVictimFrequency returns the highest frequency that eviction now selects, or maxFrequency without entries.
func (f *frequencyShares) getVictimFrequency() (frequency usage) {
	for frequency < maxFrequency && f[frequency+1] < 1.0/sampleSize {
		frequency++
	}
	return frequency
}
