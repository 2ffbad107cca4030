package store

import (
	"testing"

	"example.com/lodestar/internal/verify/testsize"
)

// newTwoSegmentStore gives partitions 0 and 2 to the first segment, and 1 and 3 to the second.
func newTwoSegmentStore(t *testing.T) *segmentedStore {
	testsize.SkipIfShort(t)
	t.Parallel()
	return tagPartitions(newSegmentedStore(t, Options{MemoryLimit: 32 << 20, PartitionCount: 4, SegmentCount: 2}))
}

// readPartition reads the first keyCount keys of partition, and returns the share that is missing. With fillsMisses it stores those.
func (s *segmentedStore) readPartition(partition, keyCount int, fillsMisses bool) (missRatio float64) {
	missCount := 0
	for index := 1; index <= keyCount; index++ {
		if key := s.makeKey(partition, index); getEntry(s.testStore, key).Kind == 0 {
			if missCount++; fillsMisses {
				putEntry(s.testStore, makeEntry(key, 1, segmentValueBytes), PutDemanded)
			}
		}
		if fillsMisses && index%100 == 0 {
			s.Rebalance()
		}
	}
	return float64(missCount) / float64(keyCount)
}

func expectFewMisses(t *testing.T, missRatio float64) {
	t.Helper()
	if missRatio > 0.02 {
		t.Errorf("%.1f%% of the keys that are read are missing, expected at most 2%%", 100*missRatio)
	}
}

func TestUnreadEntriesBesideReadOnesTakeNoMemoryFromAnotherSegment(t *testing.T) {
	s := newTwoSegmentStore(t)
	s.addEntries(s.limit*6/10, PutHot, 0, 1)
	if stats := s.GetStats(); stats.EvictionCount != 0 {
		t.Fatalf("stats = %+v, expected no eviction before the unread entries", stats)
	}
	s.addEntries(s.limit, PutSpeculative, 3)
	expectFewMisses(t, s.readPartition(0, s.indexes[0], false))
}

func TestIdleSegmentGivesUpEntriesThatAreNoLongerRead(t *testing.T) {
	s := newTwoSegmentStore(t)
	keyCount := s.limit * 6 / 10 / segmentValueBytes
	for range 6 {
		s.readPartition(0, keyCount, true)
	}
	for range 10 {
		s.readPartition(1, keyCount, true)
	}
	expectFewMisses(t, s.readPartition(1, keyCount, false))
}

// The hot entries take 60% of the memory. Consecutive slots of partition 0 are all hot.
func TestFullStoreEvictsUnreadEntriesBeforeHotOnes(t *testing.T) {
	testsize.SkipIfShort(t)
	t.Parallel()
	s := tagPartitions(newTestStore(t, 32<<20, 4))
	s.addEntries(s.limit*3/10, PutHot, 0)
	s.addEntries(s.limit, PutSpeculative, 1)
	s.addEntries(s.limit*3/10, PutHot, 2)
	expectFewMisses(t, s.readPartition(0, s.indexes[0], false))
}

// The hot entries are in one segment, and arrive after the unread ones have filled all four.
func TestHotEntriesTakeTheMemoryOfOtherSegmentsUnreadEntries(t *testing.T) {
	testsize.SkipIfShort(t)
	t.Parallel()
	s := newFourSegmentStore(t, 32<<20)
	s.addEntries(s.limit, PutSpeculative, 1, 2, 3)
	s.addEntries(s.limit/2, PutHot, 0)
	expectFewMisses(t, s.readPartition(0, s.indexes[0], false))
}

func TestReleasedPagesAreThoseOfUnreadEntries(t *testing.T) {
	s := newTwoSegmentStore(t)
	s.addEntries(s.limit/2, PutHot, 0)
	s.addEntries(s.limit/2, PutSpeculative, 1)
	for s.pool.releasedCount < s.pool.pageCount/5 {
		if s.ReleasePage(0) == 0 {
			t.Skip("the operating system's pages are larger than the store's")
		}
	}
	expectFewMisses(t, s.readPartition(0, s.indexes[0], false))
	checkAllocations(t, s.testStore)
}
