package store

import (
	"math"
	"testing"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
)

// copyWithPresplit copies partition 0 in chunks, and returns the splits that the Puts caused.
func copyWithPresplit(t *testing.T, donor, receiver *testStore) (lateSplitCount int) {
	t.Helper()
	for cursor, isLast := keyspace.Hash(0), false; !isLast; {
		var data []byte
		data, cursor, isLast = donor.Scan(0, cursor, wire.TierAll, 64<<10, nil)
		entries := parseEntries(t, data)
		first, last := keyspace.Hash(math.MaxUint64), keyspace.Hash(0)
		for _, entry := range entries {
			first, last = min(first, keyspace.HashKey(entry.Key)), max(last, keyspace.HashKey(entry.Key))
		}
		receiver.Presplit(0, first, last, len(entries))
		lateSplitCount -= receiver.partitions[0].live.leafCount
		for _, entry := range entries {
			putEntry(receiver, entry, PutSpeculative)
		}
		lateSplitCount += receiver.partitions[0].live.leafCount
	}
	checkAllocations(t, receiver)
	return lateSplitCount
}

func TestPresplitAnticipatesMostSplitsWithoutExtraLeaves(t *testing.T) {
	const entryCount = 100_000
	donor, receiver := newTestStore(t, 64<<20, 1), newTestStore(t, 64<<20, 1)
	putRange(donor, 0, entryCount, 10, PutSpeculative)
	lateSplitCount := copyWithPresplit(t, donor, receiver)
	leafCount, expected := receiver.partitions[0].live.leafCount, donor.partitions[0].live.leafCount
	if lateSplitCount > expected/10 || leafCount > expected*103/100 {
		t.Errorf("%d leaves and %d late splits, expected about %d and under a tenth of that", leafCount, lateSplitCount, expected)
	}
	if hitCount := readRange(receiver, 0, entryCount); hitCount != entryCount {
		t.Fatalf("%d entries are resident, expected %d", hitCount, entryCount)
	}
}

func TestPresplitEvictsNothing(t *testing.T) {
	s := newTestStore(t, MinMemoryLimit, 1)
	putRange(s, 0, 100_000, 10, PutDemanded)
	before := s.GetStats()
	s.Presplit(0, 0, math.MaxUint64, 10_000_000)
	s.Presplit(0, 7, 7, 10_000_000)
	if after := s.GetStats(); after.EntryCount != before.EntryCount || after.ResidentBytes > MinMemoryLimit {
		t.Fatalf("statistics changed from %+v to %+v", before, after)
	}
	checkAllocations(t, s)
}

func TestStoreWithEmptyLeavesStillEvicts(t *testing.T) {
	s := newTestStore(t, MinMemoryLimit, 2)
	s.Presplit(0, 0, math.MaxUint64, 50_000)
	s.Presplit(1, 7, 7, 1000)
	if storedCount := putRange(s, 0, 20_000, 200, PutDemanded); storedCount != 20_000 {
		t.Fatalf("%d entries were stored, expected 20000", storedCount)
	}
	checkAllocations(t, s)
}
