package cache

import (
	"testing"
	"time"

	"example.com/lodestar/internal/cache/store"
	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/keyspace"
)

func TestFilterLearnsAKeyWhoseEntryPredatesIt(t *testing.T) {
	for name, residentVersion := range map[string]keyspace.Version{"never written": 0, "ahead of its record": 1} {
		t.Run(name, func(t *testing.T) {
			f, owner := startFleetWithFilters(t)
			p := &owner.partitions[pricePartition]
			// As during a restore, the entry arrives before the filter does.
			filter := p.filter.Swap(nil)
			owner.process.Do(func() {
				entry := keyspace.Entry{Key: []byte(priceKey), Version: residentVersion, Kind: keyspace.KindAbsent}
				o := observation{Entry: entry, hash: keyspace.HashKey(entry.Key), validAt: clock.Never}
				owner.install(p, &o, owner.registerFence(p), store.PutDemanded)
			})
			p.filter.Store(filter)
			f.write(priceKey)
			f.run(time.Second)
			owner.store.Drop(pricePartition)
			owner.get(priceKey).expectValue(1, false)
		})
	}
}
