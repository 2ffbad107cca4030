// Package nearcache keeps short-lived copies of frequently read keys, in a cache node, a gateway,
// a sidecar or the Go client. A copy expires with its evidence (I2, I4), so nobody sends invalidations.
//
// For I5, the owner passes every version that it returns or acknowledges to Put or Invalidate first.
// A copy is then at or past all of them. See journal/decisions/near-cache.md.
package nearcache

import (
	"bytes"
	"math/bits"
	"sync"
	"sync/atomic"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/prefetch"
)

const (
	wayCount = 4
	// setBytes is the size of a set, which is one cache line. A miss touches nothing else.
	setBytes = 64
	// A cache has one set for each limitBytesPerSet, which fills its ways with values of about 60 bytes.
	limitBytesPerSet = 1 << 10
	maxSetCount      = 1 << 16
	// Expired entries are freed within sweepPeriod, in steps of at least minSweepInterval.
	sweepPeriod      = RefreshAge
	minSweepInterval = 10 * time.Millisecond
	// A sweep prefetches the entries of the set that is sweepPrefetchDistance ahead.
	sweepPrefetchDistance = 16
)

// Cache is a set-associative table. It is safe for concurrent use, and only Put, Invalidate and Clear take a lock.
type Cache struct {
	sets         []set
	hotReadCount uint32
	// limitBytes bounds the entries.
	limitBytes int64
	// The padding keeps the fields that each Put changes from those that each Get loads.
	_         [setBytes]byte
	usedBytes atomic.Int64

	sweptAt atomic.Int64
	// sweepMutex guards sweepIndex. It is taken before a set's mutex.
	sweepMutex sync.Mutex
	sweepIndex int
}

type set struct {
	// tags has 16 bits for each way, so that a miss rarely loads an entry. Those of an empty way are 0.
	tags       atomic.Uint64
	ways       [wayCount]atomic.Pointer[Entry]
	candidates [candidateCount]atomic.Uint32
	// mutex guards the stores to tags and ways.
	mutex sync.Mutex
}

// New returns a cache of up to limitBytes, its table included. A key is hot from about hotReadCount recent misses, at most 127.
func New(limitBytes, hotReadCount int) *Cache {
	setCount := min(max(limitBytes/limitBytesPerSet, 1), maxSetCount)
	return &Cache{sets: make([]set, setCount), hotReadCount: uint32(hotReadCount), limitBytes: int64(limitBytes - setCount*setBytes)}
}

// MeasureUsage returns the number and size of the entries, expired ones included. It loads the tags of each set.
func (c *Cache) MeasureUsage() (entryCount, usedBytes int64) {
	for index := range c.sets {
		for tags := c.sets[index].tags.Load(); tags != 0; tags >>= 16 {
			entryCount += int64(min(tags&0xffff, 1))
		}
	}
	return entryCount, c.usedBytes.Load()
}

func (c *Cache) locateSet(hash keyspace.Hash) *set {
	return &c.sets[uint64(uint32(hash))*uint64(len(c.sets))>>32]
}

func getTag(hash keyspace.Hash) uint64 { return max(uint64(hash)>>48, 1) }

// Prefetch starts to load what Get and CountMiss need for a key.
func (c *Cache) Prefetch(hash keyspace.Hash) { prefetch.Object(c.locateSet(hash)) }

// PrefetchEntry starts to load the key's entry, if there is one. It waits for what Prefetch loads.
func (c *Cache) PrefetchEntry(hash keyspace.Hash) {
	s := c.locateSet(hash)
	if matches := s.matchTags(hash); matches != 0 {
		s.prefetchWay(getFirstWay(matches))
	}
}

func (s *set) prefetchWay(way int) {
	if held := s.ways[way].Load(); held != nil {
		prefetch.Object(held)
	}
}

// Get returns the entry of key, which may have expired, or nil.
func (c *Cache) Get(hash keyspace.Hash, key []byte) *Entry {
	_, held := c.locateSet(hash).findWay(hash, key)
	return held
}

// matchTags sets the top bit of each way whose tag matches, and of a few others.
func (s *set) matchTags(hash keyspace.Hash) uint64 {
	const lowBits, topBits = 0x0001_0001_0001_0001, 0x8000_8000_8000_8000
	differences := s.tags.Load() ^ getTag(hash)*lowBits
	return (differences - lowBits) &^ differences & topBits
}

func getFirstWay(matches uint64) int { return bits.TrailingZeros64(matches) / 16 % wayCount }

func (s *set) findWay(hash keyspace.Hash, key []byte) (way int, held *Entry) {
	for matches := s.matchTags(hash); matches != 0; matches &= matches - 1 {
		way = getFirstWay(matches)
		if held = s.ways[way].Load(); held != nil && bytes.Equal(held.Key, key) {
			return way, held
		}
	}
	return 0, nil
}

// Put replaces the key's entry unless that has a later version. It stores candidate if there is room, and then retains its value.
func (c *Cache) Put(now clock.Instant, hash keyspace.Hash, candidate *Copy) {
	c.PutValue(now, hash, candidate, false)
}

// PutValue is Put that, if isValueLent is true, stores a clone of candidate's value.
func (c *Cache) PutValue(now clock.Instant, hash keyspace.Hash, candidate *Copy, isValueLent bool) {
	c.sweepExpired(now)
	s := c.locateSet(hash)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	way, held := s.findWay(hash, candidate.Key)
	if held != nil && held.Version > candidate.Version {
		return
	}
	if held == nil {
		if way = s.selectVictim(now); way < 0 {
			return
		}
	}
	var replacedBytes int64
	if replaced := s.ways[way].Load(); replaced != nil {
		replacedBytes = replaced.countBytes()
	}
	if c.reserveBytes(candidate.countBytes() - replacedBytes) {
		stored := newEntry(now, candidate, held != nil && now < held.expiresAt)
		if isValueLent {
			stored.Value = bytes.Clone(stored.Value)
		}
		s.storeWay(way, getTag(hash), stored)
	} else if held != nil {
		c.removeWay(s, way)
	}
}

func (c *Cache) reserveBytes(size int64) bool {
	for size != 0 {
		usedBytes := c.usedBytes.Load()
		if usedBytes+size > c.limitBytes {
			return false
		}
		if c.usedBytes.CompareAndSwap(usedBytes, usedBytes+size) {
			break
		}
	}
	return true
}

// selectVictim returns an empty or expired way, or else the oldest that has not been
// refreshed, or else -1. So the keys that stay hot outlast any number of brief ones.
func (s *set) selectVictim(now clock.Instant) int {
	for way := range s.ways {
		if s.ways[way].Load() == nil {
			return way
		}
	}
	victim := -1
	for way := range s.ways {
		switch held := s.ways[way].Load(); {
		case now >= held.expiresAt:
			return way
		case !held.isRefreshed && (victim < 0 || held.expiresAt < s.ways[victim].Load().expiresAt):
			victim = way
		}
	}
	return victim
}

func (s *set) storeWay(way int, tag uint64, stored *Entry) {
	s.ways[way].Store(stored)
	s.tags.Store(s.tags.Load()&^(0xffff<<(16*way)) | tag<<(16*way))
}

func (c *Cache) removeWay(s *set, way int) {
	c.usedBytes.Add(-s.ways[way].Load().countBytes())
	s.storeWay(way, 0, nil)
}

// Invalidate removes the entry of key if it is below version, and reports whether it did.
// The key then counts as hot, because the reads that its entry answered were not counted.
func (c *Cache) Invalidate(now clock.Instant, hash keyspace.Hash, key []byte, version keyspace.Version) bool {
	s := c.locateSet(hash)
	if _, held := s.findWay(hash, key); held == nil || held.Version >= version {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	way, held := s.findWay(hash, key)
	if held == nil || held.Version >= version {
		return false
	}
	c.removeWay(s, way)
	if now < held.expiresAt {
		c.markHot(now, hash)
	}
	return true
}

// Clear removes every entry.
func (c *Cache) Clear() {
	for index := range c.sets {
		c.removeExpired(&c.sets[index], clock.Instant(1<<63-1))
	}
}

// sweepExpired visits the part of the table that is due. Only Put needs the room, so a cache needs no timer.
func (c *Cache) sweepExpired(now clock.Instant) {
	if now.Sub(clock.Instant(c.sweptAt.Load())) < minSweepInterval || !c.sweepMutex.TryLock() {
		return
	}
	defer c.sweepMutex.Unlock()
	elapsed := min(now.Sub(clock.Instant(c.sweptAt.Swap(int64(now)))), sweepPeriod)
	for range 1 + time.Duration(len(c.sets))*elapsed/sweepPeriod {
		c.sweepIndex = (c.sweepIndex + 1) % len(c.sets)
		for way, later := 0, &c.sets[(c.sweepIndex+sweepPrefetchDistance)%len(c.sets)]; way < wayCount; way++ {
			later.prefetchWay(way)
		}
		c.removeExpired(&c.sets[c.sweepIndex], now)
	}
}

func (c *Cache) removeExpired(s *set, now clock.Instant) {
	for way := range s.ways {
		if held := s.ways[way].Load(); held != nil && now >= held.expiresAt {
			s.mutex.Lock()
			if s.ways[way].Load() == held {
				c.removeWay(s, way)
			}
			s.mutex.Unlock()
		}
	}
}
