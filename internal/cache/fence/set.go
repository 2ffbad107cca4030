package fence

import (
	"iter"
	"maps"
	"math"
	"slices"

	"example.com/lodestar/internal/keyspace"
)

// maxSetKeys bounds the memory of a Set.
const maxSetKeys = 4096

// Set guards the keys of a partition while one chunk is in flight. It is keyed by hash: a collision
// can reject a valid entry, never admit an old one. Past maxSetKeys it forgets keys, and then requires
// later evidence or guards fewer hashes, so that no rate of writes makes every chunk unusable.
type Set struct {
	base     Fence
	versions map[keyspace.Hash]keyspace.Version
	// writtenAt is at or past the record of every version in versions.
	writtenAt keyspace.Index
	// If isRange, the chunk's hashes start at firstHash. The set admits none after lastHash.
	isRange             bool
	firstHash, lastHash keyspace.Hash
	hasOverflowed       bool
}

// NewSet registers a set at a partition's floor and coverage epoch. An overflow raises
// its floor, which suits a source that is ahead of the node's log, as the origin is.
func NewSet(floor keyspace.Index, epoch uint64) *Set {
	return &Set{base: Fence{Floor: floor, Epoch: epoch}, versions: map[keyspace.Hash]keyspace.Version{}, lastHash: math.MaxUint64}
}

// LimitToRange declares that the chunk has the hashes from firstHash on. An overflow then lowers GetLastHash instead of raising the floor.
func (s *Set) LimitToRange(firstHash keyspace.Hash) { s.isRange, s.firstHash = true, firstHash }

// GetLastHash returns the greatest hash that the set can admit.
func (s *Set) GetLastHash() keyspace.Hash { return s.lastHash }

// Raise records that the key with this hash has reached version, at or before writtenAt.
func (s *Set) Raise(hash keyspace.Hash, version keyspace.Version, writtenAt keyspace.Index) {
	if s.hasOverflowed && !s.guardsHash(hash) {
		return
	}
	if version > s.versions[hash] {
		s.versions[hash], s.writtenAt = version, max(s.writtenAt, writtenAt)
	}
	if len(s.versions) > maxSetKeys {
		s.forgetKeys()
	}
}

func (s *Set) guardsHash(hash keyspace.Hash) bool { return s.firstHash <= hash && hash <= s.lastHash }

func (s *Set) forgetKeys() {
	s.hasOverflowed = true
	if !s.isRange {
		s.base.Floor = max(s.base.Floor, s.writtenAt)
		clear(s.versions)
		return
	}
	hashes := slices.Sorted(maps.Keys(s.versions))
	if firstIndex, _ := slices.BinarySearch(hashes, s.firstHash); len(hashes)-firstIndex > maxSetKeys/2 {
		s.lastHash = hashes[firstIndex+maxSetKeys/2]
	}
	maps.DeleteFunc(s.versions, func(hash keyspace.Hash, _ keyspace.Version) bool { return !s.guardsHash(hash) })
}

// CanAdmit reports whether the set can judge a chunk that is current through asOf.
// If it cannot, the chunk is discarded.
func (s *Set) CanAdmit(asOf keyspace.Index) bool { return asOf >= s.base.Floor }

// GetFence returns the fence of one key.
func (s *Set) GetFence(hash keyspace.Hash) Fence {
	keyFence := s.base
	keyFence.version = s.versions[hash]
	if s.hasOverflowed && !s.guardsHash(hash) {
		keyFence.version = math.MaxUint64
	}
	return keyFence
}

// GetHashes returns the hashes of the written keys that the node has learned of since registration, or nil after an overflow.
func (s *Set) GetHashes() iter.Seq[keyspace.Hash] {
	if s.hasOverflowed {
		return nil
	}
	return maps.Keys(s.versions)
}
