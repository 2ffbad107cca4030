package store

import (
	"math/rand/v2"
	"strings"
	"testing"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/verify/testsize"
)

func TestNewRejectsInvalidOptions(t *testing.T) {
	for expected, options := range map[string]Options{
		"memory limit is 0 bytes":             {PartitionCount: 1},
		"memory limit is 2199023255553 bytes": {MemoryLimit: MaxMemoryLimit + 1, PartitionCount: 1},
		"segment count is 2, expected 1 to 1": {MemoryLimit: MinMemoryLimit, PartitionCount: 1, SegmentCount: 2},
		"segment count is 2, expected 32 to":  {MemoryLimit: 1 << 40, PartitionCount: 1, SegmentCount: 2},
		"partition count is 3":                {MemoryLimit: MinMemoryLimit, PartitionCount: 3},
	} {
		if _, err := New(options); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("New(%+v) error = %v, expected %q", options, err, expected)
		}
	}
}

// Each page size has its own size classes and chunk size.
func TestEverySizeRoundTripsAtEveryPageSize(t *testing.T) {
	testsize.SkipIfShort(t)
	t.Parallel()
	for _, limit := range []int64{4 << 20, 16 << 20, 64 << 20, 256 << 20, MaxSegmentBytes, MaxMemoryLimit} {
		s := newTestStore(t, limit, keyspace.SlotCount)
		version := keyspace.Version(0)
		for _, keySize := range []int{0, longFormKeySize - 1, longFormKeySize, keyspace.MaxKeyBytes} {
			key := makeValue(nil, 0, keySize)
			for size := range s.chunkBytes + 100 {
				version++
				if size == s.chunkBytes+99 {
					size = keyspace.MaxValueBytes
				}
				entry := makeEntry(key, version|1<<63, size)
				if putEntry(s, entry, PutDemanded) != PutStored || !areEqual(getEntry(s, key), entry) {
					t.Fatalf("limit %d: key size %d and value size %d did not round-trip", limit, keySize, size)
				}
			}
			s.Drop(s.partitionCount.LocateKey(key))
		}
		checkAllocations(t, s)
	}
}

func TestVersionThatCannotBeStoredRemovesTheOlderOne(t *testing.T) {
	for _, size := range []int{keyspace.MaxValueBytes, keyspace.MaxValueBytes + 1} {
		s := newTestStore(t, MinMemoryLimit, 1)
		key := []byte("never read")
		putEntry(s, makeEntry(key, 1, 10), PutSpeculative)
		putRange(s, 0, 1500, 1000, PutDemanded)
		if getEntry(s, makeKey(0)).Kind == 0 || s.GetStats().EvictionCount != 0 {
			t.Fatal("the setup evicted an entry")
		}
		if result := putEntry(s, makeEntry(key, 2, size), PutUpdate); result != PutSkipped || getEntry(s, key).Kind != 0 {
			t.Errorf("Put of %d bytes = %d, expected PutSkipped and no resident entry", size, result)
		}
	}
}

func TestGetBatchGrowsTheBufferOnlyForTheFirstLookup(t *testing.T) {
	s := newTestStore(t, MinMemoryLimit, 1)
	putRange(s, 0, 3, 100, PutDemanded)
	for capacity, expectedCount := range map[int]int{0: 1, 199: 1, 200: 2, 300: 4} {
		lookups := []Lookup{makeLookup(s, makeKey(0)), makeLookup(s, makeKey(1)), makeLookup(s, makeKey(2)), makeLookup(s, makeKey(3))}
		if count, grown := s.GetBatch(lookups, make([]byte, capacity)); count != expectedCount || cap(grown) != max(capacity, 100) {
			t.Errorf("capacity %d: count = %d and capacity = %d, expected %d and %d", capacity, count, cap(grown), expectedCount, max(capacity, 100))
		}
	}
}

// The stages of a read advance in steps, so the batch size decides which of them take a partial one.
func TestGetBatchAnswersEveryLookupAtEachBatchSize(t *testing.T) {
	const maxBatchSize = 2*largeGroupSize + stepSize
	s := newTestStore(t, MinMemoryLimit, 1)
	var entries [maxBatchSize]*keyspace.Entry
	for index := range entries {
		entries[index] = &keyspace.Entry{Key: makeKey(index)}
		if index%5 != 0 {
			entries[index] = makeEntry(makeKey(index), keyspace.Version(1+index), 2*index)
			putEntry(s, entries[index], PutDemanded)
		}
	}
	buffer := make([]byte, 2*maxBatchSize*maxBatchSize)
	for batchSize := 1; batchSize <= maxBatchSize; batchSize++ {
		expected, lookups := entries[maxBatchSize-batchSize:], make([]Lookup, batchSize)
		for index := range lookups {
			lookups[index] = makeLookup(s, expected[index].Key)
		}
		if count, _ := s.GetBatch(lookups, buffer); count != batchSize {
			t.Fatalf("count = %d, expected %d", count, batchSize)
		}
		for index, lookup := range lookups {
			if entry := expected[index]; lookup.Kind != entry.Kind || lookup.Version != entry.Version || string(lookup.Value) != string(entry.Value) {
				t.Fatalf("lookup %d of %d = kind %d, version %d, %d bytes; expected kind %d, version %d, %d bytes",
					index, batchSize, lookup.Kind, lookup.Version, len(lookup.Value), entry.Kind, entry.Version, len(entry.Value))
			}
		}
	}
}

func TestReadsAndOverwritesDoNotAllocate(t *testing.T) {
	s := newTestStore(t, MinMemoryLimit, 1)
	entry, buffer := makeEntry(makeKey(0), 1, 5000), make([]byte, 5000)
	lookups := []Lookup{makeLookup(s, entry.Key), makeLookup(s, makeKey(1))}
	putEntry(s, entry, PutDemanded)
	touchedPageCount := s.arena.touchedPageCount
	allocationCount := testing.AllocsPerRun(100, func() {
		entry.Version++
		s.Prefetch(lookups)
		putEntry(s, entry, PutUpdate)
		s.GetBatch(lookups, buffer)
	})
	if allocationCount != 0 || lookups[0].Version != entry.Version || s.arena.touchedPageCount != touchedPageCount {
		t.Fatalf("%v allocations, version %d, %d pages; expected 0, %d, %d",
			allocationCount, lookups[0].Version, s.arena.touchedPageCount, entry.Version, touchedPageCount)
	}
}

func TestClosedStoreIsEmpty(t *testing.T) {
	s := newTestStore(t, MinMemoryLimit, 1)
	putRange(s, 0, 10, 10, PutDemanded)
	s.Close()
	s.Drop(0)
	if putRange(s, 0, 10, 10, PutDemanded) != 0 || readRange(s, 0, 10) != 0 || len(scanPartition(t, s, 0, wire.TierAll, 100)) != 0 {
		t.Fatal("a closed store holds entries")
	}
}

func TestSpeculativeEntriesEvictOnlyEntriesThatWereNeverRead(t *testing.T) {
	const readCount = 20000
	s := newTestStore(t, 4<<20, 4)
	putRange(s, 0, readCount, 100, PutDemanded)
	storedCount := putRange(s, readCount, 100000, 100, PutSpeculative) + putRange(s, 100000, 120000, 700, PutSpeculative)
	if hitCount := readRange(s, 0, readCount); hitCount != readCount || storedCount < 50000 {
		t.Fatalf("%d read entries remain and %d speculative ones were stored, expected %d and at least 50000", hitCount, storedCount, readCount)
	}
}

func TestWorkingSetSurvivesAScanAndBulkUpdates(t *testing.T) {
	testsize.SkipIfShort(t)
	t.Parallel()
	const workingSetSize = 10000
	s := newTestStore(t, 4<<20, 4)
	putRange(s, 0, workingSetSize, 100, PutDemanded)
	for range 3 {
		readRange(s, 0, workingSetSize)
	}
	for index := workingSetSize; index < 120000; index++ {
		putEntry(s, makeEntry(makeKey(index), 1, 100), PutDemanded)
		for version := range keyspace.Version(3) {
			putEntry(s, makeEntry(makeKey(index), 2+version, 100), PutUpdate)
		}
	}
	if hitCount := readRange(s, 0, workingSetSize); hitCount < workingSetSize*99/100 {
		t.Fatalf("%d of %d entries remain, expected 99%%", hitCount, workingSetSize)
	}
}

func TestNewWorkingSetReplacesAFrequentOne(t *testing.T) {
	testsize.SkipIfShort(t)
	t.Parallel()
	const workingSetSize = 12000
	s := newTestStore(t, MinMemoryLimit, 4)
	random := rand.New(rand.NewPCG(1, 0))
	for _, first := range []int{0, workingSetSize} {
		for range 20 * workingSetSize {
			if index := first + random.IntN(workingSetSize); readRange(s, index, index+1) == 0 {
				putRange(s, index, index+1, 100, PutDemanded)
			}
		}
	}
	if hitCount := readRange(s, workingSetSize, 2*workingSetSize); hitCount < workingSetSize*95/100 {
		t.Fatalf("%d of %d entries are resident, expected 95%%", hitCount, workingSetSize)
	}
}

func TestMemoryMovesBetweenSizesAndFromTheIndex(t *testing.T) {
	testsize.SkipIfShort(t)
	t.Parallel()
	const limit = 8 << 20
	s := newTestStore(t, limit, 4)
	putRange(s, 0, 400000, 0, PutSpeculative)
	for phase, size := range []int{5000, 300, 100000} {
		first := (phase + 1) << 20
		putRange(s, first, first+2*limit/size, size, PutDemanded)
		if stats := s.GetStats(); stats.LiveBytes < limit*80/100 || stats.ResidentBytes > limit {
			t.Fatalf("value size %d: stats = %+v, expected 80%% to 100%% of %d bytes", size, stats, limit)
		}
	}
	checkAllocations(t, s)
}

func TestDroppedMemoryIsReusedBeforeEviction(t *testing.T) {
	s := newTestStore(t, 4<<20, 1)
	for _, size := range []int{100, 3000, 300, 20000} {
		count := 3 << 20 / (size + 24)
		if storedCount := putRange(s, 0, count, size, PutSpeculative); storedCount != count || s.GetStats().EvictionCount != 0 {
			t.Fatalf("value size %d: stored %d of %d with stats %+v, expected no eviction", size, storedCount, count, s.GetStats())
		}
		s.Drop(0)
	}
	checkAllocations(t, s)
}

func TestCollidingKeysDoNotStopOtherPartitionsFromGrowing(t *testing.T) {
	s := newTestStore(t, 4<<20, 16)
	s.hashKey = func(key []byte) keyspace.Hash {
		if key[0] == '!' {
			return keyspace.HashKey(key) >> 32
		}
		return keyspace.HashKey(key)
	}
	for index := range 20000 {
		if key := append([]byte("!"), makeKey(index)...); s.partitionCount.LocateKey(key) < 8 {
			putEntry(s, makeEntry(key, 1, 0), PutDemanded)
		}
	}
	evictionCount := s.GetStats().EvictionCount
	for index := range 60000 {
		if key := makeKey(index); s.partitionCount.LocateKey(key) >= 8 {
			putEntry(s, makeEntry(key, 1, 0), PutDemanded)
		}
	}
	if count := s.GetStats().EvictionCount; evictionCount == 0 || count != evictionCount {
		t.Fatalf("eviction count went from %d to %d, expected evictions of colliding keys only", evictionCount, count)
	}
}

func TestCompactionMovesLiveAndDroppedLeaves(t *testing.T) {
	const entryCount = 50000
	s := newTestStore(t, MinMemoryLimit, 256)
	// Two partitions, so that each has many leaves, which share pages with the other's.
	var keys [2][][]byte
	for index := range entryCount {
		key := append([]byte([]string{"{a}", "{b}"}[index%2]), makeKey(index)...)
		keys[index%2] = append(keys[index%2], key)
		putEntry(s, makeEntry(key, 1, 0), PutDemanded)
	}
	s.Drop(s.partitionCount.LocateKey(keys[0][0]))
	moveCount := 0
	for len(s.dropped) > 0 {
		s.freeDroppedBuckets(1)
		s.compactPage(&moveCount)
	}
	if leaves := s.arena.classes[leafClass]; moveCount == 0 || leaves.isFragmented() {
		t.Fatalf("%d cells moved and leaf class = %+v, expected a compact class", moveCount, leaves)
	}
	for index := range entryCount / 2 {
		if getEntry(s, keys[0][index]).Kind != 0 || getEntry(s, keys[1][index]).Kind == 0 {
			t.Fatalf("expected key %q to be dropped and key %q to be resident", keys[0][index], keys[1][index])
		}
	}
	checkAllocations(t, s)
}

func TestLargeValueDisplacesSmallEntriesInBoundedSteps(t *testing.T) {
	t.Parallel()
	s := newTestStore(t, 4<<20, 4)
	putRange(s, 0, 200000, 0, PutDemanded)
	for attemptCount, result := 0, PutSkipped; result != PutStored; attemptCount++ {
		before := s.GetStats().EvictionCount
		result = putEntry(s, makeEntry(nil, 1, keyspace.MaxValueBytes), PutDemanded)
		if count := s.GetStats().EvictionCount - before; count > maxLargeValueWork || attemptCount > 50 {
			t.Fatalf("attempt %d evicted %d entries, expected at most 50 attempts of %d", attemptCount, count, maxLargeValueWork)
		}
	}
}
