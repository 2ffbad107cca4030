package store

import (
	"sync/atomic"

	"example.com/lodestar/internal/keyspace"
)

// usage is an entry's read frequency, and a flag for a read since the eviction
// sweep last passed it.
type usage uint8

const (
	usageBits         = 5
	usageMask   usage = 1<<usageBits - 1
	usageRecent usage = 1 << 4

	frequencyNeverRead usage = 0
	frequencyAged      usage = 1 // read, but not lately; aging stops here
	frequencyReadOnce  usage = 2 // the lowest that Scan treats as hot
	frequencyReadTwice usage = 3
	maxFrequency             = usageRecent - 1
)

func (u usage) getFrequency() usage { return u & maxFrequency }

func (s slot) getUsageShift() uint { return uint(s.index) * usageBits & 63 }

func (s slot) getUsage() usage { return usage(s.bucket.usages>>s.getUsageShift()) & usageMask }

func (s slot) setUsage(state usage) {
	s.bucket.usages = s.bucket.usages&^(uint64(usageMask)<<s.getUsageShift()) | uint64(state)<<s.getUsageShift()
}

// recordRead stores nothing once the usage is saturated, so the cache line of a
// hot key stays shared between cores. It gives up if the bucket's usages change
// meanwhile: a plain store could revert another entry to never read.
func (s slot) recordRead() {
	usages, shift := s.bucket.usages, s.getUsageShift()
	if state := usage(usages>>shift) & usageMask; state != usageMask {
		raised := usageRecent | min(max(state.getFrequency()+1, frequencyReadOnce), maxFrequency)
		atomic.CompareAndSwapUint64(&s.bucket.usages, usages, usages^uint64(state^raised)<<shift)
	}
}

// locateHistory returns the element of the eviction history for hash, and the
// fingerprint that the element holds if that key was evicted lately.
func (s *Store) locateHistory(hash keyspace.Hash) (*uint8, uint8) {
	return &s.history[uint64(hash>>32)*uint64(len(s.history))>>32], getTag(hash)
}

func (s *Store) recordEviction(hash keyspace.Hash, state usage) {
	addRelease(&s.evictionCount, 1)
	if state.getFrequency() != frequencyNeverRead {
		element, fingerprint := s.locateHistory(hash)
		*element, s.policy.hasHistory = fingerprint, true
	}
}

// getInitialUsage returns the usage of a new entry, and advances aging.
func (s *Store) getInitialUsage(hash keyspace.Hash, mode PutMode) usage {
	if mode == PutSpeculative {
		return frequencyNeverRead
	}
	if s.policy.hasHistory {
		if element, fingerprint := s.locateHistory(hash); *element == fingerprint {
			s.advanceAging(agingPerRefetch)
			return usageRecent | frequencyReadTwice
		}
		s.advanceAging(agingPerMiss)
	}
	return usageRecent | frequencyReadOnce
}
