package store

import (
	"fmt"
	"slices"
	"testing"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/verify/testsize"
)

func TestDiscardFamilyHidesOnlyItsEarlierVersions(t *testing.T) {
	s := newTestStore(t, MinMemoryLimit, 1)
	versions := map[string]keyspace.Version{"price:0": 0, "price:4": 4, "price:5": 5, "price:6": 1, "prices:1": 1, "price": 1, "stock:1": 1, "stock:2": 2}
	for key, version := range versions {
		putEntry(s, makeEntry([]byte(key), version, 10), PutDemanded)
	}
	s.DiscardFamily([]byte("price"), 2)
	s.DiscardFamily([]byte("stock"), 2)
	s.DiscardFamily([]byte("price"), 5)
	s.DiscardFamily([]byte("price"), 3) // A partition that replays the log repeats earlier discards.
	putEntry(s, makeEntry([]byte("price:6"), 6, 10), PutUpdate)

	expected := []string{"price", "price:5", "price:6", "prices:1", "stock:2"}
	for key := range versions {
		if entry := getEntry(s, []byte(key)); (entry.Kind == keyspace.KindValue) != slices.Contains(expected, key) {
			t.Errorf("%s has kind %d, expected values only for %q", key, entry.Kind, expected)
		}
	}
	var scanned []string
	for _, entry := range scanPartition(t, s, 0, wire.TierAll, 1<<10) {
		scanned = append(scanned, string(entry.Key))
	}
	if slices.Sort(scanned); !slices.Equal(scanned, expected) {
		t.Errorf("the scan has %q, expected %q", scanned, expected)
	}
}

func TestSweepRemovesEveryDiscardedEntryInSteps(t *testing.T) {
	const discardedCount, keptCount = 10 * maxSweptEntries, 100
	s := newTestStore(t, 32<<20, 4)
	putRange(s, 0, discardedCount, 10, PutDemanded)
	for index := range keptCount {
		putEntry(s, makeEntry(makeKey(-1-index), 9, 10), PutDemanded)
		putEntry(s, makeEntry(fmt.Appendf(nil, "stock:%d", index), 1, 10), PutDemanded)
	}
	cursor, keepNone := new(SweepCursor), func([]byte, keyspace.Version, Rank) bool { return false }
	if !s.DiscardFamily([]byte("key"), 9) || !s.DiscardFamily([]byte("stock"), 9) || s.DiscardFamily([]byte("key"), 9) || !s.SweepDiscarded(cursor, keepNone) {
		t.Fatal("expected two raised floors, and a sweep of more than one step")
	}
	for s.SweepDiscarded(cursor, keepNone) {
		checkAllocations(t, s)
	}
	if count := s.GetStats().EntryCount; count != keptCount || readRange(s, -keptCount, 0) != keptCount {
		t.Fatalf("entry count is %d, expected the %d that were not discarded", count, keptCount)
	}
}

func TestSweepLeavesPlaceholdersInAFullStore(t *testing.T) {
	testsize.SkipIfShort(t)
	const keyCount, valueBytes = 100_000, 500
	s := newTestStore(t, 32<<20, 4)
	putRange(s, 0, keyCount, valueBytes, PutDemanded)
	before := s.GetStats()
	s.DiscardFamily([]byte("key"), 9)
	for cursor := new(SweepCursor); s.SweepDiscarded(cursor, func([]byte, keyspace.Version, Rank) bool { return true }); {
		checkAllocations(t, s)
	}
	listed := map[string]bool{}
	for cursor, hasMore := new(SweepCursor), true; hasMore; {
		var keys [][]byte
		keys, hasMore = s.ListPlaceholders(cursor, "key", 0)
		for _, key := range keys {
			listed[string(key)] = true
		}
	}
	after := s.GetStats()
	if before.EntryCount >= keyCount || len(listed) != int(after.EntryCount) || after.EntryCount < before.EntryCount*95/100 || after.LiveBytes > before.LiveBytes/10 {
		t.Fatalf("listed %d placeholders in %+v, expected the keys without the values of the full store %+v", len(listed), after, before)
	}
}
