package nearcache

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"
	"unsafe"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/keyspace"
)

const (
	start    = clock.Instant(time.Hour)
	testHash = keyspace.Hash(0x1234_5678_9abc_def0)
)

func makeTestCopy(key string, version keyspace.Version, valueBytes int, validAt clock.Instant) *Copy {
	return &Copy{Entry: keyspace.Entry{Key: []byte(key), Value: make([]byte, valueBytes), Version: version}, ValidAt: validAt}
}

func TestSizesAreAsAccounted(t *testing.T) {
	if unsafe.Sizeof(set{}) != setBytes || unsafe.Sizeof(Entry{}) > entryBytes {
		t.Errorf("a set has %d bytes and an entry %d, expected %d and at most %d", unsafe.Sizeof(set{}), unsafe.Sizeof(Entry{}), setBytes, entryBytes)
	}
}

func TestEntryExpiresWithItsEvidenceOrItsLifetime(t *testing.T) {
	for age, expected := range map[time.Duration]time.Duration{0: Lifetime, 1800 * time.Millisecond: clock.FreshnessBound - 1800*time.Millisecond} {
		e := newEntry(start, makeTestCopy("key", 1, 0, start.Add(-age)), false)
		if end := start.Add(expected); !e.CanAnswer(end-1, clock.Never) || e.CanAnswer(end, clock.Never) || e.CanAnswer(start, e.ValidAt+1) {
			t.Errorf("age %v: expiresAt is %v after the arrival, expected %v, and no answer after a step of the clock", age, e.expiresAt.Sub(start), expected)
		}
	}
}

func TestOneCallerClaimsARefresh(t *testing.T) {
	e, due := newEntry(start, makeTestCopy("key", 1, 0, start), false), start.Add(RefreshAge)
	if e.ClaimRefresh(due-1) || !e.IsRefreshDue(due) || !e.ClaimRefresh(due) || e.IsRefreshDue(due) || e.ClaimRefresh(due) {
		t.Error("expected exactly one claim from RefreshAge on, which reopens the hit path")
	}
}

func TestCollidingKeysKeepTheirOwnEntries(t *testing.T) {
	c := New(1<<20, 2)
	c.Put(start, testHash, makeTestCopy("first", 5, 0, start))
	if held := c.Get(testHash, []byte("second")); held != nil || c.Invalidate(start, testHash, []byte("second"), 8) {
		t.Fatalf("Get = %+v for another key, expected nil and nothing to invalidate", held)
	}
	c.Put(start, testHash, makeTestCopy("second", 1, 0, start))
	if first, second := c.Get(testHash, []byte("first")), c.Get(testHash, []byte("second")); first.Version != 5 || second.Version != 1 {
		t.Errorf("versions = %d and %d, expected 5 and 1", first.Version, second.Version)
	}
}

func TestEntryNeverOutlastsALaterVersion(t *testing.T) {
	c, key := New(limitBytesPerSet, 2), []byte("key")
	c.Put(start, testHash, makeTestCopy("key", 5, 0, start))
	c.Put(start, testHash, makeTestCopy("key", 4, 0, start))
	if c.Invalidate(start, testHash, key, 5) || c.Get(testHash, key).Version != 5 {
		t.Error("an earlier or equal version has changed the entry")
	}
	c.Put(start, testHash, makeTestCopy("key", 6, limitBytesPerSet, start))
	if held := c.Get(testHash, key); held != nil {
		t.Errorf("version = %d after version 6 did not fit, expected no entry", held.Version)
	}
	c.Put(start, testHash, makeTestCopy("key", 7, 0, start))
	if !c.Invalidate(start, testHash, key, 8) || c.Get(testHash, key) != nil || !c.IsHot(start, testHash) {
		t.Error("expected version 8 to remove the entry, and to leave its key hot")
	}
}

func TestRefreshedEntryOutlastsBriefOnes(t *testing.T) {
	c := New(1<<20, 2)
	c.Put(start, testHash, makeTestCopy("hot", 1, 0, start))
	c.Put(start, testHash, makeTestCopy("hot", 1, 0, start))
	for index := range 100 {
		c.Put(start+clock.Instant(index), testHash, makeTestCopy(fmt.Sprint(index), 1, 0, start))
	}
	if c.Get(testHash, []byte("hot")) == nil || c.Get(testHash, []byte("99")) == nil {
		t.Error("expected the refreshed entry and the latest one")
	}
}

func TestExpiredEntriesMakeRoom(t *testing.T) {
	c, later := New(1<<20, 2), start.Add(Lifetime)
	c.Put(start, 1, makeTestCopy("first", 1, 900<<10, start))
	for now, expected := range [2]bool{false, true} {
		c.Put([]clock.Instant{later - 1, later.Add(sweepPeriod)}[now], testHash, makeTestCopy("second", 1, 900<<10, later))
		if isStored := c.Get(testHash, []byte("second")) != nil; isStored != expected {
			t.Errorf("attempt %d: isStored = %t, expected %t", now, isStored, expected)
		}
	}
}

func TestHotKeyIsFoundAmongOthersAndForgotten(t *testing.T) {
	const hotReadCount = 32
	c, random := New(limitBytesPerSet, hotReadCount), rand.New(rand.NewPCG(1, 2))
	for range 4 * hotReadCount {
		c.CountMiss(start, testHash)
		if other := keyspace.Hash(random.Uint64()); c.CountMiss(start, other) {
			t.Fatalf("hash %x is hot after one miss", other)
		}
	}
	if !c.IsHot(start, testHash) || c.IsHot(start.Add(2*decayPeriod), testHash) {
		t.Error("expected the key to be hot until two periods have passed")
	}
}

func TestConcurrentUseKeepsVersionsAndTheLimit(t *testing.T) {
	const limitBytes, keyCount = 8 << 10, 64
	c := New(limitBytes, 2)
	var versions [keyCount]atomic.Uint64
	var mutexes [keyCount]sync.Mutex
	var group sync.WaitGroup
	for range 4 {
		group.Go(func() {
			for step := range 20_000 {
				index, now := rand.IntN(keyCount), start.Add(time.Duration(step)*time.Millisecond)
				key := fmt.Sprint(index)
				hash, returned := keyspace.HashKey([]byte(key)), keyspace.Version(versions[index].Load())
				if held := c.Get(hash, []byte(key)); held != nil && held.Version < returned || c.usedBytes.Load() > c.limitBytes {
					t.Errorf("entry = %+v after version %d, with %d bytes in use", held, returned, c.usedBytes.Load())
					return
				}
				mutexes[index].Lock()
				if next := keyspace.Version(versions[index].Load() + 1); step%4 == 0 {
					c.Invalidate(now, hash, []byte(key), next)
				} else {
					c.Put(now, hash, makeTestCopy(key, next, rand.IntN(400), now))
				}
				versions[index].Add(1)
				mutexes[index].Unlock()
			}
		})
	}
	group.Wait()
	if c.Clear(); c.usedBytes.Load() != 0 {
		t.Errorf("usedBytes = %d after Clear, expected 0", c.usedBytes.Load())
	}
}

func TestReadsDoNotAllocate(t *testing.T) {
	c, key := New(1<<20, 2), []byte("key")
	c.Put(start, testHash, makeTestCopy("key", 1, 0, start))
	if count := testing.AllocsPerRun(100, func() { _, _ = c.Get(testHash, key), c.CountMiss(start, 1) }); count != 0 {
		t.Errorf("allocation count = %v, expected 0", count)
	}
}
