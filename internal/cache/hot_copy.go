package cache

import (
	"bytes"
	"time"

	"example.com/lodestar/internal/cache/coverage"
	"example.com/lodestar/internal/cache/fill"
	"example.com/lodestar/internal/cache/freshness"
	"example.com/lodestar/internal/cache/hotkey"
	"example.com/lodestar/internal/keyspace"
)

const (
	// A hot copy is refreshed at copyRefreshAge, but at most once per minCopyLifetime.
	copyRefreshAge  = 500 * time.Millisecond
	minCopyLifetime = 100 * time.Millisecond
)

// StoreCopy keeps a as its key's hot copy, if it is fresh by its own age and no
// proof covers the key. a is at or past every version that the node has seen.
func (s *partitionSet) StoreCopy(p *coverage.Partition, a *fill.Answer) {
	s.pool.RequireSerial("stores a hot copy")
	if now := s.env.Now(); freshness.IsFresh(a.ValidAt, now) && !freshness.IsFresh(p.GetKeyProof(a.Key), now) {
		s.hotCopies.Put(a.Hash, hotkey.Copy{
			Entry:     keyspace.Entry{Key: bytes.Clone(a.Key), Value: a.GetOwnedValue(), Version: a.Version, Kind: a.Kind},
			WrittenAt: a.WrittenAt, AsOf: a.AsOf, ValidAt: a.ValidAt,
			RefreshAt: min(max(a.ValidAt.Add(copyRefreshAge), now.Add(minCopyLifetime)), a.ValidAt.Add(freshness.Bound)),
		})
	}
}
