package store

import (
	"math/rand/v2"
	"sync/atomic"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
)

// usage is an entry's read frequency, and a flag for a read since eviction
// last sampled it. From frequencyLogarithmic on, each step of the frequency
// stands for twice the reads.
type usage uint8

const (
	usageBits         = 5
	usageMask   usage = 1<<usageBits - 1
	usageRecent usage = 1 << 4

	// An absent key is evicted before any value, until it is read twice between two samples.
	frequencyTombstone   usage = 0
	frequencyNeverRead   usage = 1
	frequencyAged        usage = 2 // read, but not lately; aging stops here
	frequencyReadOnce    usage = 3 // the lowest that Scan treats as hot
	frequencyReadTwice   usage = 4
	frequencyLogarithmic usage = 5
	maxFrequency               = usageRecent - 1
)

func (u usage) getFrequency() usage { return u & maxFrequency }

func (u usage) exportFrequency() wire.Frequency {
	return wire.Frequency(max(u.getFrequency(), frequencyAged) - frequencyAged)
}

func (s slot) getUsageShift() uint { return uint(s.index) * usageBits & 63 }

func (s slot) getUsage() usage { return usage(s.bucket.usages>>s.getUsageShift()) & usageMask }

func (s slot) setUsage(state usage) {
	s.bucket.usages = s.bucket.usages&^(uint64(usageMask)<<s.getUsageShift()) | uint64(state)<<s.getUsageShift()
}

// getScore orders entries for eviction.
func (u usage) getScore() int { return 2*int(u.getFrequency()) + int(u/usageRecent) }

// addRead returns the usage after a read. draw is uniformly distributed.
func (u usage) addRead(draw uint32) usage {
	switch frequency := u.getFrequency(); {
	case u == frequencyTombstone || frequency == maxFrequency:
		return u | usageRecent
	case uint64(draw)*frequency.getReadsPerStep()>>32 != 0:
		return u | usageRecent
	default:
		return usageRecent | max(frequency+1, frequencyReadOnce)
	}
}

// getReadsPerStep returns the mean number of reads that raise the frequency u.
func (u usage) getReadsPerStep() uint64 {
	return 1 << ((max(u+1, frequencyLogarithmic) - frequencyLogarithmic) & 63)
}

// DrawFrequency returns the frequency of a value after a Poisson process of expectedReadCount reads, without aging.
func DrawFrequency(expectedReadCount float64) wire.Frequency {
	frequency := frequencyAged
	for ; frequency < maxFrequency; frequency++ {
		expectedReadCount -= rand.ExpFloat64() * float64(frequency.getReadsPerStep())
		if expectedReadCount < 0 {
			break
		}
	}
	return frequency.exportFrequency()
}

// getDraw returns a pseudo-random number for the read with readIndex. It has no
// other input, so a simulation is repeatable.
func getDraw(readIndex uint64) uint32 {
	return uint32(readIndex * goldenRatio >> 32)
}

// recordRead rarely stores for a hot key, so its cache line stays shared between
// cores. It gives up if the bucket's usages change meanwhile: a plain store could
// revert another entry to never read.
func (s slot) recordRead(draw uint32) {
	usages, shift := s.bucket.usages, s.getUsageShift()
	state := usage(usages>>shift) & usageMask
	if raised := state.addRead(draw); raised != state {
		atomic.CompareAndSwapUint64(&s.bucket.usages, usages, usages^uint64(state^raised)<<shift)
	}
}

// recordReplacement adjusts the usage of an entry that is deleted or created again.
func (s slot) recordReplacement(oldKind, newKind keyspace.Kind) {
	switch {
	case newKind == keyspace.KindAbsent && oldKind != keyspace.KindAbsent:
		s.setUsage(frequencyTombstone)
	case newKind != keyspace.KindAbsent && s.getUsage().getFrequency() == frequencyTombstone:
		s.setUsage(frequencyNeverRead)
	}
}

// locateHistory returns the element of the eviction history for hash, and the fingerprint that the element holds if that
// key was evicted lately. The segments' parts form one history, because one segment may do all of the evicting.
// Concurrent writers may overwrite each other's fingerprints, as colliding keys do.
func (s *segment) locateHistory(hash keyspace.Hash) (*uint8, uint8) {
	scaled := uint64(hash>>32) * uint64(len(s.segments))
	part := s.segments[scaled>>32].history
	return &part[uint64(uint32(scaled))*uint64(len(part))>>32], getTag(hash)
}

func (s *segment) recordEviction(hash keyspace.Hash, state usage) {
	addRelease(&s.evictionCount, 1)
	if state != frequencyNeverRead && state != frequencyTombstone {
		element, fingerprint := s.locateHistory(hash)
		if *element = fingerprint; !s.hasHistory.Load() {
			s.hasHistory.Store(true)
		}
	}
}

// getInitialUsage returns the usage of a new entry, and advances aging.
func (s *segment) getInitialUsage(hash keyspace.Hash, kind keyspace.Kind, mode PutMode) usage {
	unread := frequencyNeverRead
	if kind == keyspace.KindAbsent {
		unread = frequencyTombstone
	}
	if mode == PutSpeculative {
		return unread
	}
	if mode >= PutHot {
		return usageRecent | mode.getFrequency()
	}
	if s.hasHistory.Load() {
		if element, fingerprint := s.locateHistory(hash); *element == fingerprint {
			s.addAgingCredit(agingPerRefetch)
			return usageRecent | frequencyReadTwice
		}
		s.addAgingCredit(agingPerMiss)
	}
	return unread.addRead(0)
}
