package cache

import (
	"bytes"
	"time"

	"example.com/lodestar/internal/cache/freshness"
	"example.com/lodestar/internal/cache/hotkey"
	"example.com/lodestar/internal/keyspace"
)

const (
	// A hot copy is refreshed at copyRefreshAge, but at most once per minCopyLifetime.
	copyRefreshAge  = 500 * time.Millisecond
	minCopyLifetime = 100 * time.Millisecond
)

// storeCopy keeps a as its key's hot copy, if it is fresh by its own age and no
// proof covers the key. a is at or past every version that the node has seen.
func (n *Node) storeCopy(p *partition, a *answer) {
	if now := n.env.Now(); freshness.IsFresh(a.validAt, now) && !freshness.IsFresh(p.getProof(), now) {
		n.hotCopies.Put(a.hash, hotkey.Copy{
			Entry:     keyspace.Entry{Key: bytes.Clone(a.Key), Value: a.getOwnedValue(), Version: a.Version, Kind: a.Kind},
			WrittenAt: a.writtenAt, AsOf: a.asOf, ValidAt: a.validAt,
			RefreshAt: min(max(a.validAt.Add(copyRefreshAge), now.Add(minCopyLifetime)), a.validAt.Add(freshness.Bound)),
		})
	}
}

// refreshCopy renews the hot copy of key in the background.
func (n *Node) refreshCopy(p *partition, key []byte) {
	if n.findFill(p, key) != nil {
		return
	}
	if f := n.startFill(p, key); f != nil {
		f.isRefresh = true
		f.demand.lastDeadline = n.env.Now().Add(copyRefreshAge)
		n.advanceFill(f)
	}
}
