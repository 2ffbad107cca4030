package store

import (
	"flag"
	"sync"
	"testing"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/verify/testsize"
)

var largeGibibytes = flag.Int64("large-gibibytes", 1, "resident memory of BenchmarkLargeStore")

// The pages before the last ones count as used, so the test touches little memory.
func TestLastPagesOfTheLargestSegmentHoldEntries(t *testing.T) {
	testsize.SkipIfShort(t)
	t.Parallel()
	const usablePageCount, keyCount = 200, 400_000
	s := newTestStore(t, MaxMemoryLimit, 1)
	skippedCount := maxSegmentPages - usablePageCount
	if err := s.addPages(s.pool.takePages(maxSegmentPages - s.arena.grantedPageCount)); err != nil {
		t.Fatal(err)
	}
	s.arena.setTouchedPageCount(skippedCount)
	s.arena.freePageCount -= skippedCount
	s.reservePageCount = 0
	for _, valueBytes := range []int{0, 100} {
		if storedCount := putRange(s, valueBytes*keyCount, (valueBytes+1)*keyCount, valueBytes, PutDemanded); storedCount != keyCount {
			t.Fatalf("%d entries were stored, expected %d", storedCount, keyCount)
		}
	}
	residentCount := int64(0)
	for _, entry := range scanPartition(t, s, 0, wire.TierAll, 1<<20) {
		if residentCount++; !areEqual(getEntry(s, entry.Key), makeEntry(entry.Key, 1, len(entry.Value))) {
			t.Fatalf("key %q has another value than was stored", entry.Key)
		}
	}
	if stats := s.GetStats(); s.arena.touchedPageCount != maxSegmentPages || stats.EvictionCount == 0 || residentCount != stats.EntryCount {
		t.Fatalf("%d pages were used and %d entries scanned, with stats %+v; expected %d pages, evictions and every entry", s.arena.touchedPageCount, residentCount, stats, maxSegmentPages)
	}
}

// BenchmarkLargeStore fills the given memory under a limit of 1 TiB, and overfills a store
// of that size by half. It checks every entry. Run it with -benchtime 1x.
func BenchmarkLargeStore(b *testing.B) {
	const partitionCount, valueBytes = 64, 1000
	size := *largeGibibytes << 30
	for limit, writtenBytes := range map[int64]int64{1 << 40: size * 9 / 10, size: size * 3 / 2} {
		s := newSegmentedStore(b, Options{MemoryLimit: limit, PartitionCount: partitionCount, SegmentCount: max(ComputeMinSegmentCount(limit), 8)})
		keyCount := int(writtenBytes / valueBytes)
		putInParallel(s, keyCount, valueBytes)
		stats, hitCount := s.GetStats(), int64(0)
		for index := range keyCount {
			if entry := getEntry(s, makeKey(index)); entry.Kind != 0 {
				if hitCount++; !areEqual(entry, makeEntry(entry.Key, 1, valueBytes)) {
					b.Fatalf("key %q has another value than was stored", entry.Key)
				}
			}
		}
		b.Logf("limit %d: %+v", limit, stats)
		if hitCount != stats.EntryCount || hitCount+stats.EvictionCount != int64(keyCount) || stats.ResidentBytes > limit || stats.LiveBytes < size*85/100 {
			b.Errorf("%d of %d keys are resident, expected all but the evicted ones, in at least 85%% of %d bytes", hitCount, keyCount, size)
		}
		s.Close()
	}
}

// putInParallel has one writer per segment, and rebalances between their rounds.
func putInParallel(s *testStore, keyCount, valueBytes int) {
	const roundKeyCount = 100_000
	for first := 0; first < keyCount; first += roundKeyCount {
		keys := map[*segment][][]byte{}
		for index := first; index < min(first+roundKeyCount, keyCount); index++ {
			key := makeKey(index)
			owner := s.partitions[s.partitionCount.LocateKey(key)].segment
			keys[owner] = append(keys[owner], key)
		}
		var writers sync.WaitGroup
		for _, ownKeys := range keys {
			writers.Go(func() {
				for _, key := range ownKeys {
					putEntry(s, makeEntry(key, 1, valueBytes), PutDemanded)
				}
			})
		}
		writers.Wait()
		s.Rebalance()
	}
}
