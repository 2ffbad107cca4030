package store

import (
	"math"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/prefetch"
)

// journal/decisions/store.md has the hit ratios of other values of these constants.
const (
	// sampleSize is the number of sampled entries per victim.
	sampleSize = 32
	// maxSpeculativeBuckets bounds the search for an entry that was never read.
	maxSpeculativeBuckets = 16
	victimQueueSize       = 16
)

// policy is the state of eviction: sampled LFU with aging and a history of
// evicted keys.
type policy struct {
	speculativeSweep, agingSweep    sweep
	victimSampler, frequencySampler sampler

	// queue has the least valuable entries of one sample, the lowest score last.
	queue       [victimQueueSize]queuedVictim
	queuedCount int

	agingCredit int
	// spentAgingCredit is the part of common.earnedAgingCredit of which the segment has spent its share.
	spentAgingCredit uint64
}

// sweep is a cursor that cycles through every bucket of the live tables. It
// holds no pointer, so it stays valid when they change.
type sweep struct {
	tableIndex  int
	position    uint64
	bucketIndex int
}

// advanceSweep returns the next bucket and its leaf. It requires a live table.
func (s *segment) advanceSweep(cursor *sweep) (*leaf, *bucket) {
	if cursor.tableIndex >= len(s.tables) {
		*cursor = sweep{}
	}
	l := s.getLeaf(s.tables[cursor.tableIndex].getLeafID(position(cursor.position)))
	b := l.getBucket(cursor.bucketIndex)
	if cursor.bucketIndex++; cursor.bucketIndex == s.bucketCount {
		cursor.position, cursor.bucketIndex = l.getEnd(), 0
		if cursor.position == positionCount {
			*cursor = sweep{tableIndex: cursor.tableIndex + 1}
		}
	}
	return l, b
}

// victim is the best candidate for eviction so far.
type victim struct {
	leaf  *leaf
	slot  slot
	score int
	// sampledCount is the number of entries that were considered.
	sampledCount int
}

// isFinal reports whether the sample is large enough, or has found a tombstone.
func (v *victim) isFinal() bool {
	return v.leaf != nil && (v.sampledCount >= sampleSize || v.score < frequencyNeverRead.getScore())
}

// considerBucket updates best with the entries of b.
func (s *segment) considerBucket(best *victim, l *leaf, b *bucket) {
	for slots := b.getOccupiedSlots(); slots != 0; slots = slots.removeFirst() {
		candidate := slot{b, slots.getFirst()}
		score := candidate.getUsage().getScore()
		if score < best.score && candidate.getCell() != s.pinned {
			best.leaf, best.slot, best.score = l, candidate, score
		}
		best.sampledCount++
	}
}

func newVictim(isSpeculative bool) victim {
	if isSpeculative {
		return victim{score: frequencyNeverRead.getScore() + 1}
	}
	return victim{score: math.MaxInt}
}

// evictEntry evicts the least valuable entry of a sample, and reports whether
// it found one.
func (s *segment) evictEntry(isSpeculative bool) bool {
	if !isSpeculative {
		return s.evictUpTo(maxFrequency)
	}
	best := newVictim(true)
	for count := 0; count < maxSpeculativeBuckets && s.hasEvictableEntry() && !best.isFinal(); count++ {
		l, b := s.advanceSweep(&s.policy.speculativeSweep)
		s.considerBucket(&best, l, b)
	}
	return s.evictVictim(best)
}

func (s *segment) hasEvictableEntry() bool {
	entryCount := s.entryCount.Load()
	return entryCount > 1 || entryCount == 1 && s.pinned == noCell
}

// evictUpTo evicts the next victim unless its frequency exceeds maxVictimFrequency, and reports whether it did.
// The first victim of a sample is evicted even if it was read since, so that readers cannot prevent eviction.
func (s *segment) evictUpTo(maxVictimFrequency usage) bool {
	for s.hasEvictableEntry() {
		isFirst := s.policy.queuedCount == 0
		if isFirst && !s.fillVictimQueue() {
			continue
		}
		s.policy.queuedCount--
		switch next := &s.policy.queue[s.policy.queuedCount]; {
		case next.usage.getFrequency() > maxVictimFrequency:
			if s.policy.queuedCount = 0; isFirst {
				return false
			}
		case isFirst || s.isStillVictim(next):
			return s.evictVictim(next.victim)
		}
	}
	return false
}

// queuedVictim is a victim, and what was true of it when it was selected.
type queuedVictim struct {
	victim
	partition keyspace.Partition
	epoch     uint64
	cell      cellID
	usage     usage
}

// fillVictimQueue requires an empty queue, and reports whether its sample had an entry that is not pinned.
func (s *segment) fillVictimQueue() bool {
	var storage [victimQueueSize]victim
	best, maxScore := storage[:0], math.MaxInt // by ascending score
	for l, b := range s.sampleBuckets(&s.policy.victimSampler) {
		for slots := b.getOccupiedSlots(); slots != 0; slots = slots.removeFirst() {
			candidate := slot{b, slots.getFirst()}
			score := candidate.getUsage().getScore()
			if score >= maxScore || candidate.getCell() == s.pinned {
				continue
			}
			best = best[:min(len(best)+1, victimQueueSize)]
			index := len(best) - 1
			for ; index > 0 && best[index-1].score > score; index-- {
				best[index] = best[index-1]
			}
			if best[index] = (victim{leaf: l, slot: candidate, score: score}); len(best) == victimQueueSize {
				maxScore = best[victimQueueSize-1].score
			}
		}
		if b.usages &^= recentFlags; maxScore < frequencyNeverRead.getScore() {
			break // All are tombstones.
		}
	}
	var cells [victimQueueSize]prefetch.Range
	for index, v := range best {
		partition := v.leaf.partition
		s.policy.queue[len(best)-1-index] = queuedVictim{v, partition, s.partitions[partition].epoch.Load(), v.slot.getCell(), v.slot.getUsage()}
		cells[index].Address, _ = s.getCell(v.slot.getCell())
	}
	s.policy.queuedCount = len(best)
	prefetch.FirstLines(cells[:len(best)])
	return len(best) > 0
}

// isStillVictim reports whether v is in its slot and was not read since it was selected.
func (s *segment) isStillVictim(v *queuedVictim) bool {
	return s.partitions[v.partition].epoch.Load() == v.epoch && v.slot.bucket.tags[v.slot.index] != emptyTag &&
		v.slot.getCell() == v.cell && v.cell != s.pinned && v.slot.getUsage() <= v.usage
}

// recentFlags has usageRecent for every slot of a bucket.
const recentFlags = (1<<(usageBits*slotsPerBucket) - 1) / uint64(usageMask) * uint64(usageRecent)

// evictFromLeaf frees a slot in a leaf that is full and cannot split.
func (s *segment) evictFromLeaf(l *leaf, isSpeculative bool) bool {
	best := newVictim(isSpeculative)
	for bucketIndex := range s.bucketCount {
		s.considerBucket(&best, l, l.getBucket(bucketIndex))
	}
	return s.evictVictim(best)
}

func (s *segment) evictVictim(best victim) bool {
	if best.leaf == nil {
		return false
	}
	var view entryView
	s.decodeEntry(best.slot.getCell(), &view)
	hash := s.hashKey(view.getKey())
	s.recordEviction(hash, best.slot.getUsage())
	s.removeEntry(best.leaf, hash, best.slot, &view)
	return true
}
