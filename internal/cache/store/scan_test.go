package store

import (
	"testing"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
)

func TestScanCursorSurvivesGrowthAndAChangeOfStore(t *testing.T) {
	const stableCount = 5000
	donors := [2]*testStore{newTestStore(t, 8<<20, 1), newTestStore(t, 256<<20, 1)}
	for _, donor := range donors {
		putRange(donor, 0, stableCount, 20, PutSpeculative)
	}
	scanCounts := map[string]int{}
	for step, cursor, isLast := 0, keyspace.Hash(0), false; !isLast; step++ {
		var data []byte
		data, cursor, isLast = donors[step%2].Scan(0, cursor, wire.TierAll, 20000, nil)
		for _, entry := range parseEntries(t, data) {
			scanCounts[string(entry.Key)]++
		}
		putRange(donors[0], stableCount+step*1000, stableCount+(step+1)*1000, 20, PutSpeculative)
	}
	for index := range stableCount {
		if count := scanCounts[string(makeKey(index))]; count != 1 {
			t.Fatalf("key %d was scanned %d times, expected once", index, count)
		}
	}
}

func TestInsertionInHashOrderBuildsTheSameIndex(t *testing.T) {
	t.Parallel()
	const entryCount = 60000
	donor, receiver := newTestStore(t, MinMemoryLimit, 2), newTestStore(t, MinMemoryLimit, 2)
	putRange(donor, 0, entryCount, 0, PutSpeculative)
	for partition := range keyspace.Partition(2) {
		for _, entry := range scanPartition(t, donor, partition, wire.TierAll, 1000) {
			putEntry(receiver, entry, PutSpeculative)
		}
		if count, expected := receiver.partitions[partition].live.leafCount, donor.partitions[partition].live.leafCount; count != expected {
			t.Errorf("partition %d has %d leaves, expected %d", partition, count, expected)
		}
	}
	if hitCount := readRange(receiver, 0, entryCount); hitCount != entryCount {
		t.Fatalf("%d entries are resident, expected %d", hitCount, entryCount)
	}
}

func TestHotScanReturnsOnlyReadEntriesWithBoundedWork(t *testing.T) {
	s := newTestStore(t, 8<<20, 1)
	putRange(s, 0, 50000, 10, PutSpeculative)
	putRange(s, 0, 50000, 10, PutUpdate)
	scanPartition(t, s, 0, wire.TierAll, 1<<20)
	if data, next, isLast := s.Scan(0, 0, wire.TierBothHot, 1<<20, nil); len(data) != 0 || next == 0 || isLast {
		t.Fatalf("Scan = %d bytes, cursor %x, isLast %t; expected an empty first step", len(data), next, isLast)
	}
	readRange(s, 0, 100)
	putRange(s, 100, 200, 10, PutDemanded)
	putRange(s, 50000, 50100, 10, PutHot)
	if count := len(scanPartition(t, s, 0, wire.TierBothHot, 1000)); count != 300 {
		t.Fatalf("hot scan returned %d entries, expected 300", count)
	}
}

func TestHotScanOfReadStoreReturnsTheMostFrequentShare(t *testing.T) {
	const entryCount, frequentCount = 50000, 500
	s := newTestStore(t, 64<<20, 1)
	putRange(s, 0, entryCount, 10, PutDemanded)
	readRange(s, 0, frequentCount)
	isReturned := map[string]bool{}
	for _, entry := range scanPartition(t, s, 0, wire.TierBothHot, 1000) {
		isReturned[string(entry.Key)] = true
	}
	if len(isReturned) > entryCount/hotShareDivisor {
		t.Fatalf("hot scan returned %d entries, expected at most %d", len(isReturned), entryCount/hotShareDivisor)
	}
	for index := range frequentCount {
		if !isReturned[string(makeKey(index))] {
			t.Fatalf("hot scan omits key %d, which was read more often than the others", index)
		}
	}
}

func TestScanRanksReadEntriesWithinTheLimit(t *testing.T) {
	const maxBytes = 100_000
	s := newTestStore(t, 64<<20, 1)
	putRange(s, 0, 1000, 10, PutDemanded)
	putRange(s, 1000, 20000, 10, PutSpeculative)
	// These make some leaves much larger than the mean.
	putRange(s, 20000, 20010, 60_000, PutSpeculative)
	// A copy raises the frequency of a resident entry, and never lowers it.
	putRange(s, 0, 100, 10, GetCopyMode(7))
	putRange(s, 0, 200, 10, GetCopyMode(4))
	putRange(s, 30000, 30005, 10, GetCopyMode(15))
	var counts [16]int
	for cursor, isLast := keyspace.Hash(0), false; !isLast; {
		var data []byte
		if data, cursor, isLast = s.Scan(0, cursor, wire.TierAll, maxBytes, nil); len(data) > maxBytes {
			t.Fatalf("Scan returned %d bytes, expected at most %d", len(data), maxBytes)
		}
		for len(data) > 0 {
			var frequency wire.Frequency
			data, frequency, _ = wire.ParseRankedEntry(data, new(keyspace.Entry)) // an error shows in the counts
			counts[frequency]++
		}
	}
	if expected := [16]int{0: 19010, 1: 800, 4: 100, 7: 100, 13: 5}; counts != expected {
		t.Fatalf("the counts by frequency are %v, expected %v", counts, expected)
	}
}

func TestHotTiersAreDisjointAndOrderedByFrequency(t *testing.T) {
	const entryCount, hottestCount = 50000, 10
	s := newTestStore(t, 64<<20, 1)
	putRange(s, 0, entryCount, 10, PutDemanded)
	readRange(s, 0, hottestCount)
	tiers := map[string]wire.Tier{}
	for _, tier := range []wire.Tier{wire.TierHottest, wire.TierHot} {
		for _, entry := range scanPartition(t, s, 0, tier, 1000) {
			if tiers[string(entry.Key)] != 0 {
				t.Fatalf("%s is in both tiers", entry.Key)
			}
			tiers[string(entry.Key)] = tier
		}
	}
	if expected := len(scanPartition(t, s, 0, wire.TierBothHot, 1000)); len(tiers) != expected {
		t.Fatalf("the tiers have %d entries, expected %d", len(tiers), expected)
	}
	for index := range hottestCount {
		if tier := tiers[string(makeKey(index))]; tier != wire.TierHottest {
			t.Fatalf("key %d is in tier %d, expected the hottest", index, tier)
		}
	}
}
