package store

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/verify/testsize"
)

// hashMasks force collisions: none, in tag and bucket, in position, in the
// whole hash for a few keys, and in the whole hash for more keys than a leaf holds.
var hashMasks = []keyspace.Hash{^keyspace.Hash(0), 0xffffffff_00000001, 0x80000fff_ffffffff, 0xff800000_00008000, 0xc0000000_00000000}

// model applies random operations to a Store and to a map. A key may be missing
// from the Store only if an eviction accounts for it.
type model struct {
	t             *testing.T
	random        *rand.Rand
	store         *testStore
	memoryLimit   int64
	keyCount      int
	maxValueSize  int
	entries       map[string]*keyspace.Entry
	observedCount int64 // evictions that the model has applied
	// rejectionCount counts the skipped puts that could have created an entry.
	rejectionCount int64
}

func (m *model) drawKey() []byte {
	index := m.random.IntN(m.keyCount)
	switch {
	case index == 0:
		return nil
	case index%97 == 0:
		return append(makeKey(index), bytes.Repeat([]byte{'x'}, index%(keyspace.MaxKeyBytes-10))...)
	}
	return makeKey(index)
}

func (m *model) recordEviction(key string) {
	delete(m.entries, key)
	if m.observedCount++; m.observedCount > m.store.GetStats().EvictionCount {
		m.t.Fatalf("key %q is missing without an eviction", key)
	}
}

// checkResident compares the Store's entry with the model's, without marking it
// as read. It returns the entry, or nil.
func (m *model) checkResident(key []byte) *keyspace.Entry {
	lookup, expected := makeLookup(m.store, key), m.entries[string(key)]
	var view entryView
	root := &m.store.partitions[lookup.Partition]
	l := root.segment.findLeaf(root, lookup.Hash)
	isResident := l != nil && root.segment.findKey(l, lookup.Hash, key, &view).bucket != nil
	switch {
	case isResident && (expected == nil || view.version != expected.Version):
		m.t.Fatalf("key %q is resident at version %d, which the model does not hold", key, view.version)
	case !isResident && expected != nil:
		m.recordEviction(string(key))
		return nil
	}
	return expected
}

func (m *model) applyPut() {
	key, mode := m.drawKey(), PutMode(m.random.IntN(4))
	resident := m.checkResident(key)
	version, size := keyspace.Version(m.random.Uint64()>>m.random.IntN(65)), m.random.IntN(m.maxValueSize+1)
	if resident != nil && m.random.IntN(4) > 0 {
		version = resident.Version + keyspace.Version(m.random.IntN(3))
		if m.random.IntN(2) == 0 {
			size = len(resident.Value)
		}
	}
	if m.random.IntN(20000) == 0 {
		size = keyspace.MaxValueBytes
	}
	entry := makeEntry(key, version, size)
	if m.random.IntN(8) == 0 {
		entry.Kind, entry.Value = keyspace.KindAbsent+keyspace.Kind(m.random.IntN(2)), nil
	}
	expected := PutStored
	if resident == nil && mode == PutUpdate {
		expected = PutSkipped
	} else if resident != nil && (resident.Version > version || resident.Version == version && resident.Kind != keyspace.KindInvalidated) {
		expected = PutSuperseded
	}
	result := putEntry(m.store, entry, mode)
	mayLackMemory := expected == PutStored && (mode == PutUpdate || mode == PutSpeculative || size == keyspace.MaxValueBytes)
	if result != expected && (result != PutSkipped || !mayLackMemory) {
		m.t.Fatalf("Put(%q, version %d, %d bytes, mode %d) = %d, expected %d", key, version, size, mode, result, expected)
	}
	if result == PutStored {
		m.entries[string(key)] = entry
	} else if resident == nil && mode != PutUpdate {
		m.rejectionCount++
	}
	if isResident := m.checkResident(key) != nil; isResident != (result != PutSkipped) {
		m.t.Fatalf("Put(%q) = %d, and residency is %t", key, result, isResident)
	}
}

func (m *model) applyGetBatch() {
	lookups := make([]Lookup, 1+m.random.IntN(40))
	for index := range lookups {
		lookups[index] = makeLookup(m.store, m.drawKey())
	}
	count, _ := m.store.GetBatch(lookups, make([]byte, m.random.IntN(8192)))
	if count == 0 {
		m.t.Fatal("GetBatch answered no lookup")
	}
	for _, lookup := range lookups[:count] {
		expected := m.checkResident(lookup.Key)
		if expected == nil {
			expected = &keyspace.Entry{Key: lookup.Key}
		}
		if !areEqual(&keyspace.Entry{Key: lookup.Key, Value: lookup.Value, Version: lookup.Version, Kind: lookup.Kind}, expected) {
			m.t.Fatalf("GetBatch(%q) = kind %d, version %d, %d bytes; expected kind %d, version %d, %d bytes", lookup.Key,
				lookup.Kind, lookup.Version, len(lookup.Value), expected.Kind, expected.Version, len(expected.Value))
		}
	}
}

func (m *model) applyDrop() {
	partition := keyspace.Partition(m.random.IntN(int(m.store.partitionCount)))
	for key := range m.entries {
		if m.store.partitionCount.LocateKey([]byte(key)) == partition {
			m.checkResident([]byte(key))
			delete(m.entries, key)
		}
	}
	m.store.Drop(partition)
	if segmentCount := len(m.store.segments); segmentCount > 1 {
		m.store.AssignPartition(partition, m.random.IntN(segmentCount))
	}
}

// checkContents compares complete scans and the statistics with the model.
func (m *model) checkContents() {
	expected := Stats{}
	for key := range m.entries {
		if entry := m.checkResident([]byte(key)); entry != nil {
			expected.EntryCount++
			expected.LiveBytes += int64(len(entry.Key) + len(entry.Value))
		}
	}
	stats := m.store.GetStats()
	expected.EvictionCount, expected.ResidentBytes = m.observedCount, min(stats.ResidentBytes, m.memoryLimit)
	expected.RejectionCount = m.rejectionCount
	if stats != expected {
		m.t.Fatalf("stats = %+v, expected %+v", stats, expected)
	}
	isScanned := map[string]bool{}
	for partition := range keyspace.Partition(m.store.partitionCount) {
		for _, entry := range scanPartition(m.t, m.store, partition, wire.TierAll, 1<<(10+m.random.IntN(12))) {
			if expected := m.entries[string(entry.Key)]; expected == nil || !areEqual(entry, expected) || isScanned[string(entry.Key)] {
				m.t.Fatalf("Scan returned an incorrect or repeated entry for key %q", entry.Key)
			}
			isScanned[string(entry.Key)] = true
		}
	}
	if len(isScanned) != len(m.entries) {
		m.t.Fatalf("Scan returned %d entries, expected %d", len(isScanned), len(m.entries))
	}
}

func runModel(t *testing.T, seed uint64, hashMask keyspace.Hash, segmentCount int) Stats {
	random := rand.New(rand.NewPCG(seed, 0))
	m := &model{t: t, random: random, memoryLimit: MinMemoryLimit << random.IntN(2), keyCount: 100 << random.IntN(10), entries: map[string]*keyspace.Entry{}}
	m.memoryLimit *= int64(segmentCount)
	m.store = newSegmentedStore(t, Options{MemoryLimit: m.memoryLimit, PartitionCount: 1 << (2 * random.IntN(5)), SegmentCount: segmentCount})
	m.store.hashKey = func(key []byte) keyspace.Hash { return keyspace.HashKey(key) & hashMask }
	// Each phase changes the sizes, which moves pages between classes and the index.
	for range 4 {
		m.maxValueSize = 8 << random.IntN(11)
		for range 6000 {
			switch draw := random.IntN(6000); {
			case draw == 0:
				m.applyDrop()
			case draw < 100:
				m.applyGetBatch()
			case draw < 400 && segmentCount > 1:
				m.store.Rebalance()
			default:
				m.applyPut()
			}
		}
		m.checkContents()
	}
	checkAllocations(t, m.store)
	return m.store.GetStats()
}

func FuzzStoreMatchesMap(f *testing.F) {
	// Five seeds of 4,000 steps never chose the entry that Put is replacing as a victim.
	for seed := range testsize.ChooseCount(uint64(2*len(hashMasks)), 1) {
		f.Add(seed, uint8(seed))
	}
	f.Fuzz(func(t *testing.T, seed uint64, maskIndex uint8) {
		for _, segmentCount := range []int{1, 3} {
			runModel(t, seed, hashMasks[int(maskIndex)%len(hashMasks)], segmentCount)
		}
	})
}

func TestEqualOperationsGiveEqualStores(t *testing.T) {
	var contents [2]bytes.Buffer
	for index := range contents {
		s := newTestStore(t, MinMemoryLimit, 4)
		random := rand.New(rand.NewPCG(1, 0))
		for version := range keyspace.Version(20000) {
			putEntry(s, makeEntry(makeKey(random.IntN(20000)), version, random.IntN(1000)), PutMode(random.IntN(4)))
			getEntry(s, makeKey(random.IntN(20000)))
		}
		if s.GetStats().EvictionCount == 0 {
			t.Fatal("the workload evicted nothing")
		}
		for _, entry := range scanPartition(t, s, 0, wire.TierAll, 1<<16) {
			fmt.Fprintln(&contents[index], string(entry.Key), entry.Version)
		}
	}
	if contents[0].String() != contents[1].String() {
		t.Fatal("two runs of one workload left different entries")
	}
}
