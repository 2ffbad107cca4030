package store

import (
	"bytes"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/prefetch"
	"example.com/lodestar/internal/verify/testsize"
)

// getStableEntry returns the only valid content of a key at a version. Pairs of
// versions have equal sizes, so overwrites alternate between moving and not.
func getStableEntry(key []byte, version keyspace.Version) *keyspace.Entry {
	draw := (uint64(keyspace.HashKey(key)) + uint64(version/2)) * 0x9e3779b97f4a7c15 >> 32
	return makeEntry(key, version, int(draw>>8)%(40<<(draw%7)))
}

// stableKeys are keys that the writer overwrites and never lets be evicted.
type stableKeys struct {
	store    *testStore
	keys     [][]byte
	versions []atomic.Uint64 // of the last Put that returned
}

func (k *stableKeys) overwriteKey(t *testing.T, index int) {
	version := k.versions[index].Load() + 1
	if result := putEntry(k.store, getStableEntry(k.keys[index], keyspace.Version(version)), PutDemanded); result != PutStored {
		t.Errorf("Put(%q) = %d, expected PutStored", k.keys[index], result)
	}
	k.versions[index].Store(version)
}

// checkBatch reads random keys. Each must be resident, whole, and no older than
// the last Put that returned before the read.
func (k *stableKeys) checkBatch(t *testing.T, random *rand.Rand, buffer []byte) {
	var lookups [8]Lookup
	var minVersions [8]keyspace.Version
	for index := range lookups {
		keyIndex := random.IntN(1 + random.IntN(len(k.keys)))
		lookups[index], minVersions[index] = makeLookup(k.store, k.keys[keyIndex]), keyspace.Version(k.versions[keyIndex].Load())
	}
	count, _ := k.store.GetBatch(lookups[:], buffer)
	for index, lookup := range lookups[:count] {
		if lookup.Version < minVersions[index] || !bytes.Equal(lookup.Value, getStableEntry(lookup.Key, lookup.Version).Value) {
			t.Errorf("GetBatch(%q) = kind %d, version %d, %d bytes; expected an intact value of version %d or later",
				lookup.Key, lookup.Kind, lookup.Version, len(lookup.Value), minVersions[index])
		}
	}
}

// startReaders calls read in a loop on several goroutines until the result is called.
func startReaders(t *testing.T, read func(random *rand.Rand, buffer []byte)) (stopReaders func()) {
	var readers, started sync.WaitGroup
	var isStopped atomic.Bool
	for seed := range uint64(3) {
		started.Add(1)
		readers.Go(func() {
			random, buffer := rand.New(rand.NewPCG(seed, 1)), make([]byte, 8192)
			started.Done()
			for count := 1; !isStopped.Load() && !t.Failed(); count++ {
				if read(random, buffer); count%256 == 0 {
					runtime.Gosched()
				}
			}
		})
	}
	started.Wait()
	return func() {
		isStopped.Store(true)
		readers.Wait()
	}
}

// Speculative entries of changing sizes split, merge and move leaves and compact
// pages around the stable keys, which they may not evict. The second case has
// few tags, so unrelated keys match, and leaves that are smaller than a page.
func TestReadersNeverMissOrTearResidentEntries(t *testing.T) {
	testsize.SkipIfShort(t)
	for partitionCount, hashMask := range map[keyspace.PartitionCount]keyspace.Hash{2: ^keyspace.Hash(0), 128: ^keyspace.Hash(0xf0)} {
		s := newTestStore(t, MinMemoryLimit, partitionCount)
		s.hashKey = func(key []byte) keyspace.Hash { return keyspace.HashKey(key) & hashMask }
		stable := &stableKeys{store: s, versions: make([]atomic.Uint64, 50)}
		for index := 0; len(stable.keys) < len(stable.versions); index++ {
			if key := makeKey(-1 - index); s.partitionCount.LocateKey(key) != 1 {
				stable.keys = append(stable.keys, key)
				stable.overwriteKey(t, len(stable.keys)-1)
			}
		}
		stopReaders := startReaders(t, func(random *rand.Rand, buffer []byte) { stable.checkBatch(t, random, buffer) })
		random := rand.New(rand.NewPCG(1, 0))
		for index := range 240000 {
			size := random.IntN([]int{4, 4, 3000, 200}[index/20000%4])
			putRange(s, index, index+1, size, PutSpeculative)
			if index%4 == 0 {
				stable.overwriteKey(t, random.IntN(1+random.IntN(len(stable.keys))))
			}
			if index%30000 == 0 {
				s.Drop(1)
			}
		}
		stopReaders()
		checkAllocations(t, s)
	}
}

func TestReadsDuringDropAndCloseReturnAnIntactEntryOrAMiss(t *testing.T) {
	const keyCount = 2000
	s := newTestStore(t, MinMemoryLimit, 1)
	var minVersion atomic.Uint64
	stopReaders := startReaders(t, func(random *rand.Rand, _ []byte) {
		expected := keyspace.Version(minVersion.Load())
		entry := getEntry(s, makeKey(random.IntN(keyCount)))
		if entry.Kind != 0 && (entry.Version < expected || !areEqual(entry, getStableEntry(entry.Key, entry.Version))) {
			t.Errorf("GetBatch(%q) = version %d, expected an intact value of version %d or later", entry.Key, entry.Version, expected)
		}
	})
	defer stopReaders()
	for version := range keyspace.Version(50) {
		for index := range keyCount {
			putEntry(s, getStableEntry(makeKey(index), version), PutDemanded)
		}
		s.Drop(0)
		minVersion.Store(uint64(version) + 1)
	}
	s.Close()
}

// The test ends only if the reader finishes against a writer that never pauses.
func TestContinuousOverwritesDoNotStarveAReader(t *testing.T) {
	s := newTestStore(t, 4<<20, 1)
	values := [2][]byte{makeValue(nil, 0, keyspace.MaxValueBytes), makeValue(nil, 1, keyspace.MaxValueBytes)}
	entry := &keyspace.Entry{Value: values[0], Kind: keyspace.KindValue}
	putEntry(s, entry, PutDemanded)
	var readCount atomic.Int64
	defer startReaders(t, func(*rand.Rand, []byte) {
		if read := getEntry(s, nil); !bytes.Equal(read.Value, values[read.Version%2]) {
			t.Errorf("version %d has a torn value", read.Version)
		}
		readCount.Add(1)
	})()
	for (entry.Version < 100 || readCount.Load() < 100) && !t.Failed() {
		entry.Version++
		entry.Value = values[entry.Version%2]
		putEntry(s, entry, PutUpdate)
	}
}

func TestLeafPagesAreNotReusedDuringARead(t *testing.T) {
	s := newTestStore(t, MinMemoryLimit, 1)
	putRange(s, 0, 10, 10, PutDemanded)
	activeCount := s.readers.enter()
	s.Drop(0)
	isFreedEarly := len(s.arena.retiredPages) == 0 || s.arena.collectRetiredPages()
	activeCount.Add(-1)
	if isFreedEarly || !s.arena.collectRetiredPages() {
		t.Fatalf("isFreedEarly = %t, expected the leaf's page to be freed exactly after the read", isFreedEarly)
	}
}

// A move is too brief for the stress tests to interrupt reliably.
func TestMovingAnEntryInvalidatesAReadInProgressAndKeepsItsPin(t *testing.T) {
	const entryCount = 300
	movedCount := 0
	for index := 0; index < entryCount; index += 30 {
		s := newTestStore(t, MinMemoryLimit, 1)
		putRange(s, 0, entryCount, 100, PutDemanded)
		for other := range entryCount {
			if other%30 != 0 {
				putEntry(s, makeEntry(makeKey(other), 2, 0), PutUpdate)
			}
		}
		lookups, buffer := []Lookup{makeLookup(s, makeKey(index))}, make([]byte, 0, 100)
		state := probeGroup{make([]probe, 1), make([]prefetch.Range, 1)}
		s.prefetchGroup(lookups, &state)
		p := &state.probes[0]
		oldCell := p.candidate.getCell()
		s.pinned = oldCell
		for range entryCount {
			s.compactPage(new(int))
		}
		if p.candidate.getCell() == oldCell {
			continue
		}
		movedCount++
		if outcome := s.readEntry(&lookups[0], p, state.ranges[0], &buffer, true); outcome != readConflict || s.pinned != p.candidate.getCell() {
			t.Fatalf("key %d: outcome = %d and pinned = %d, expected readConflict and %d", index, outcome, s.pinned, p.candidate.getCell())
		}
	}
	if movedCount == 0 {
		t.Fatal("compaction moved no entry")
	}
}
