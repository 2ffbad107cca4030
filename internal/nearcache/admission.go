package nearcache

import (
	"sync/atomic"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/keyspace"
)

// Most keys are read once in an entry's lifetime, and storing those would cost more than the hits
// save. So each set counts the misses of a few candidates. Concurrent misses may count as one.

const (
	// ProxyHotReadCount is the argument of New where a hit saves a message to another process.
	ProxyHotReadCount = 3

	candidateCount = 4
	// decayPeriod halves the counts.
	decayPeriod = Lifetime
)

// candidate has 16 bits of a key's hash, 8 of the period of its last miss, and 8 of its count.
type candidate uint32

func makeCandidate(now clock.Instant, hash keyspace.Hash, count uint32) candidate {
	return candidate(getTag(hash))<<16 | candidate(uint8(now/clock.Instant(decayPeriod)))<<8 | candidate(count)
}

func (c candidate) hasKey(hash keyspace.Hash) bool { return uint64(c>>16) == getTag(hash) }

func (c candidate) getCount(now clock.Instant) uint32 {
	return uint32(uint8(c)) >> (uint8(now/clock.Instant(decayPeriod)) - uint8(c>>8))
}

func (c *Cache) locateCandidate(hash keyspace.Hash) *atomic.Uint32 {
	return &c.locateSet(hash).candidates[hash>>32%candidateCount]
}

// CountMiss records a read that no entry answered, and reports whether its key is hot.
func (c *Cache) CountMiss(now clock.Instant, hash keyspace.Hash) bool {
	slot := c.locateCandidate(hash)
	previous := candidate(slot.Load())
	count := previous.getCount(now)
	switch {
	case previous.hasKey(hash):
		count = min(count+1, 2*c.hotReadCount)
	case count > 1:
		// This is a majority vote, so a hot key is found among any number of others.
		slot.Store(uint32(previous&^0xffff | makeCandidate(now, hash, count-1)&0xffff))
		return false
	default:
		count = 1
	}
	slot.Store(uint32(makeCandidate(now, hash, count)))
	return count >= c.hotReadCount
}

// IsHot reports whether the key with this hash has missed often enough to be stored.
func (c *Cache) IsHot(now clock.Instant, hash keyspace.Hash) bool {
	current := candidate(c.locateCandidate(hash).Load())
	return current.hasKey(hash) && current.getCount(now) >= c.hotReadCount
}

func (c *Cache) markHot(now clock.Instant, hash keyspace.Hash) {
	c.locateCandidate(hash).Store(uint32(makeCandidate(now, hash, 2*c.hotReadCount)))
}
