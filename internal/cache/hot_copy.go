package cache

import (
	"example.com/lodestar/internal/cache/coverage"
	"example.com/lodestar/internal/cache/fill"
	"example.com/lodestar/internal/cache/freshness"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/nearcache"
)

const (
	hotCopyBytes = 2 << 20
	// hotReadCount is high, because only a key that could saturate its owner is worth that memory.
	hotReadCount = 32
)

// StoreCopy keeps a as its key's hot copy, if it is fresh by its own age and no
// proof covers the key. a is at or past every version that the node has seen.
func (s *partitionSet) StoreCopy(p *coverage.Partition, a *fill.Answer) {
	s.pool.RequireSerial("stores a hot copy")
	if now := s.env.Now(); freshness.IsFresh(a.ValidAt, now) && !freshness.IsFresh(p.GetKeyProof(a.Key), now) {
		s.hotCopies.Put(now, a.Hash, &nearcache.Copy{
			Entry:    keyspace.Entry{Key: a.Key, Value: a.GetOwnedValue(), Version: a.Version, Kind: a.Kind},
			Evidence: frontend.Evidence{WrittenAt: a.WrittenAt, AsOf: a.AsOf, Age: a.MinAge}, ValidAt: a.ValidAt,
		})
	}
}
