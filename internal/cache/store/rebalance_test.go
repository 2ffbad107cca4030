package store

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"example.com/lodestar/internal/verify/testsize"
)

const (
	testSegmentCount  = 4
	segmentValueBytes = 500
)

// segmentedStore has one partition per segment.
type segmentedStore struct {
	*testStore
	limit   int
	tags    [testSegmentCount]string
	indexes [testSegmentCount]int
}

func newFourSegmentStore(t *testing.T, limit int) *segmentedStore {
	return tagPartitions(newSegmentedStore(t, Options{MemoryLimit: int64(limit), PartitionCount: testSegmentCount, SegmentCount: testSegmentCount}))
}

func tagPartitions(base *testStore) *segmentedStore {
	s := &segmentedStore{limit: int(base.memoryLimit), testStore: base}
	for index := range 100 {
		tag := fmt.Sprintf("{%d}", index)
		s.tags[s.partitionCount.LocateKey([]byte(tag))] = tag
	}
	return s
}

func (s *segmentedStore) makeKey(partition, index int) []byte {
	return fmt.Append(nil, s.tags[partition], index)
}

// addEntries puts new keys of byteCount in all into partitions, in turn, and rebalances as a node does.
func (s *segmentedStore) addEntries(byteCount int, mode PutMode, partitions ...int) {
	for count := range byteCount / segmentValueBytes {
		partition := partitions[count%len(partitions)]
		s.indexes[partition]++
		putEntry(s.testStore, makeEntry(s.makeKey(partition, s.indexes[partition]), 1, segmentValueBytes), mode)
		if count%100 == 0 {
			s.Rebalance()
		}
	}
}

func (s *segmentedStore) expectLivePercent(t *testing.T, partition, minPercent, maxPercent int) {
	t.Helper()
	if percent := int(s.segments[partition].liveBytes.Load()) * 100 / s.limit; percent < minPercent || percent > maxPercent {
		t.Errorf("the entries of partition %d have %d%% of the limit, expected %d%% to %d%%", partition, percent, minPercent, maxPercent)
	}
	if stats := s.GetStats(); stats.ResidentBytes > int64(s.limit) {
		t.Errorf("stats = %+v, expected at most %d resident bytes", stats, s.limit)
	}
	checkAllocations(t, s.testStore)
}

func TestOneSegmentUsesTheMemoryThatTheOthersLeave(t *testing.T) {
	testsize.SkipIfShort(t)
	t.Parallel()
	s := newFourSegmentStore(t, 128<<20)
	s.addEntries(s.limit*3/4, PutDemanded, 2)
	if stats := s.GetStats(); stats.EvictionCount != 0 {
		t.Errorf("stats = %+v, expected no eviction", stats)
	}
	s.expectLivePercent(t, 2, 75, 80)
}

func TestMemoryOfADroppedPartitionMovesBeforeAnotherSegmentEvicts(t *testing.T) {
	testsize.SkipIfShort(t)
	t.Parallel()
	s := newFourSegmentStore(t, 128<<20)
	s.addEntries(s.limit, PutDemanded, 0)
	s.Drop(0)
	before := s.GetStats()
	s.addEntries(s.limit*2/3, PutSpeculative, 1)
	if stats := s.GetStats(); stats.EvictionCount != before.EvictionCount || stats.RejectionCount != 0 {
		t.Errorf("stats = %+v, expected no rejection and %d evictions", stats, before.EvictionCount)
	}
	s.expectLivePercent(t, 1, 66, 72)
}

func TestFullSegmentsShareMemoryByTheirDemand(t *testing.T) {
	testsize.SkipIfShort(t)
	t.Parallel()
	s := newFourSegmentStore(t, 64<<20)
	s.addEntries(s.limit, PutDemanded, 0)
	s.addEntries(3*s.limit, PutDemanded, 0, 1, 1, 1)
	s.expectLivePercent(t, 0, 15, 27)
	s.expectLivePercent(t, 1, 50, 65)
}

func TestUnreadEntriesTakeNoMemoryFromAnotherSegmentsReadEntries(t *testing.T) {
	testsize.SkipIfShort(t)
	t.Parallel()
	s := newFourSegmentStore(t, 64<<20)
	s.addEntries(s.limit, PutHot, 0)
	s.addEntries(s.limit, PutSpeculative, 1)
	s.expectLivePercent(t, 0, 70, 100)
}

// Each phase has one writer per segment and then moves pages, while readers check keys that may not be evicted.
func TestReadersSeeIntactEntriesWhileSegmentsAreWrittenAndRebalanced(t *testing.T) {
	testsize.SkipIfShort(t)
	s := newFourSegmentStore(t, testSegmentCount*MinMemoryLimit)
	var stable [testSegmentCount]*stableKeys
	for partition := range stable {
		stable[partition] = &stableKeys{store: s.testStore, versions: make([]atomic.Uint64, 20)}
		for index := range stable[partition].versions {
			stable[partition].keys = append(stable[partition].keys, s.makeKey(partition, -1-index))
			stable[partition].overwriteKey(t, index)
		}
	}
	stopReaders := startReaders(t, func(random *rand.Rand, buffer []byte) {
		stable[random.IntN(testSegmentCount)].checkBatch(t, random, buffer)
	})
	minGrantCount, maxGrantCount := s.pool.pageCount, 0
	for phase := range 400 {
		var writers sync.WaitGroup
		for partition := range testSegmentCount {
			writers.Go(func() {
				putCount := 10
				if partition == phase/50%testSegmentCount {
					putCount = 400
				}
				for count := range putCount {
					s.indexes[partition]++
					putEntry(s.testStore, makeEntry(s.makeKey(partition, s.indexes[partition]), 1, 400+count%3*100), PutSpeculative)
				}
				stable[partition].overwriteKey(t, phase%20)
			})
		}
		writers.Wait()
		s.Rebalance()
		if phase > 40 {
			minGrantCount, maxGrantCount = min(minGrantCount, s.arena.grantedPageCount), max(maxGrantCount, s.arena.grantedPageCount)
		}
	}
	stopReaders()
	checkAllocations(t, s.testStore)
	if maxGrantCount < 2*minGrantCount {
		t.Errorf("the first segment had %d to %d pages, expected at least half of them to move", minGrantCount, maxGrantCount)
	}
}
