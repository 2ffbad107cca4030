package store

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"testing"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
)

// testStore is a Store, and the private methods of its first segment.
type testStore struct {
	*Store
	*segment
	*common
}

func newTestStore(t testing.TB, memoryLimit int64, partitionCount keyspace.PartitionCount) *testStore {
	t.Helper()
	return newSegmentedStore(t, Options{MemoryLimit: memoryLimit, PartitionCount: partitionCount})
}

// newSegmentedStore assigns the partitions to the segments in turn.
func newSegmentedStore(t testing.TB, options Options) *testStore {
	t.Helper()
	s, err := New(options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(s.Close)
	for partition := range keyspace.Partition(options.PartitionCount) {
		s.AssignPartition(partition, int(partition)%len(s.segments))
	}
	return &testStore{s, s.segments[0], &s.common}
}

func makeKey(index int) []byte { return fmt.Appendf(nil, "key:%d", index) }

// makeValue returns bytes that depend on key, version and their own offset.
func makeValue(key []byte, version keyspace.Version, size int) []byte {
	value := make([]byte, 0, size+8)
	for state := uint64(keyspace.HashKey(key)) + uint64(version); len(value) < size; {
		state = state*6364136223846793005 + 1
		value = binary.LittleEndian.AppendUint64(value, state)
	}
	return value[:size]
}

func makeEntry(key []byte, version keyspace.Version, valueSize int) *keyspace.Entry {
	return &keyspace.Entry{Key: key, Value: makeValue(key, version, valueSize), Version: version, Kind: keyspace.KindValue}
}

func putEntry(s *testStore, entry *keyspace.Entry, mode PutMode) PutResult {
	return s.Put(s.partitionCount.LocateKey(entry.Key), s.hashKey(entry.Key), entry, mode)
}

// putRange stores keys first to end-1 at version 1 and returns how many were stored.
func putRange(s *testStore, first, end, valueSize int, mode PutMode) (storedCount int) {
	for index := first; index < end; index++ {
		if putEntry(s, makeEntry(makeKey(index), 1, valueSize), mode) == PutStored {
			storedCount++
		}
	}
	return storedCount
}

func makeLookup(s *testStore, key []byte) Lookup {
	return Lookup{Key: key, Hash: s.hashKey(key), Partition: s.partitionCount.LocateKey(key)}
}

func getEntry(s *testStore, key []byte) *keyspace.Entry {
	lookups := []Lookup{makeLookup(s, key)}
	s.GetBatch(lookups, nil)
	return &keyspace.Entry{Key: key, Value: lookups[0].Value, Version: lookups[0].Version, Kind: lookups[0].Kind}
}

// readRange reads keys first to end-1 and returns how many are resident.
func readRange(s *testStore, first, end int) (hitCount int) {
	for index := first; index < end; index++ {
		if getEntry(s, makeKey(index)).Kind != 0 {
			hitCount++
		}
	}
	return hitCount
}

func areEqual(a, b *keyspace.Entry) bool {
	return a.Kind == b.Kind && a.Version == b.Version && bytes.Equal(a.Key, b.Key) && bytes.Equal(a.Value, b.Value)
}

func parseEntries(t testing.TB, data []byte) (entries []*keyspace.Entry) {
	t.Helper()
	for len(data) > 0 {
		entry := new(keyspace.Entry)
		var err error
		if data, _, err = wire.ParseRankedEntry(data, entry); err != nil {
			t.Fatal(err)
		}
		entries = append(entries, entry)
	}
	return entries
}

// scanPartition scans to the end and checks each call's range and size.
func scanPartition(t testing.TB, s *testStore, partition keyspace.Partition, tier wire.Tier, maxBytes int) (entries []*keyspace.Entry) {
	t.Helper()
	for cursor := keyspace.Hash(0); ; {
		data, next, isLast := s.Scan(partition, cursor, tier, maxBytes, nil)
		batch := parseEntries(t, data)
		for _, entry := range batch {
			hash := s.hashKey(entry.Key)
			if hash < cursor || hash >= next && !isLast {
				t.Fatalf("Scan returned hash %x, expected %x to %x", hash, cursor, next)
			}
			if len(data) > maxBytes && hash != s.hashKey(batch[0].Key) {
				t.Fatalf("Scan returned %d bytes of several hashes, expected at most %d", len(data), maxBytes)
			}
		}
		entries = append(entries, batch...)
		if isLast {
			return entries
		}
		if next <= cursor {
			t.Fatalf("Scan returned cursor %x, expected more than %x", next, cursor)
		}
		cursor = next
	}
}

// checkAllocations verifies that the allocated cells are exactly the reachable ones.
func checkAllocations(t testing.TB, s *testStore) {
	t.Helper()
	pageCount := s.pool.getFreeCount() + s.pool.releasedCount
	for _, checked := range s.segments {
		checkSegmentAllocations(t, checked)
		pageCount += checked.arena.grantedPageCount
	}
	if pageCount != s.pool.pageCount {
		t.Fatalf("%d pages are free, released or granted, expected %d", pageCount, s.pool.pageCount)
	}
}

func checkSegmentAllocations(t testing.TB, s *segment) {
	t.Helper()
	s.freeDroppedBuckets(math.MaxInt)
	liveCounts := make([]int, s.arena.touchedPageCount)
	for _, table := range s.tables {
		for next := uint64(0); next < positionCount; {
			id := table.getLeafID(position(next))
			liveCounts[id.getPageIndex()]++
			l := s.getLeaf(id)
			entries := s.collectEntries(l, 0)
			if len(entries) != int(l.entryCount) || uint64(l.firstPosition) != next {
				t.Fatalf("leaf at position %d has %d entries and header %+v", next, len(entries), l.leafHeader)
			}
			for _, entry := range entries {
				liveCounts[entry.cell.getPageIndex()]++
				var view entryView
				s.decodeEntry(entry.cell, &view)
				for chunk := view.firstChunk; view.chunkCount > 0 && chunk != noCell; chunk = s.getChunk(chunk).next {
					liveCounts[chunk.getPageIndex()]++
				}
			}
			next = l.getEnd()
		}
	}
	usedPageCount := 0
	for pageIndex, liveCount := range liveCounts {
		if liveCount == 0 {
			continue
		}
		usedPageCount++
		if allocatedCount := int(s.pages[pageIndex].liveCount); allocatedCount != liveCount {
			t.Fatalf("page %d has %d allocated cells, expected %d", pageIndex, allocatedCount, liveCount)
		}
	}
	if freeCount := s.arena.freePageCount + len(s.arena.retiredPages); usedPageCount+freeCount != s.arena.grantedPageCount {
		t.Fatalf("%d pages are used and %d are free, expected %d in total", usedPageCount, freeCount, s.arena.grantedPageCount)
	}
}
