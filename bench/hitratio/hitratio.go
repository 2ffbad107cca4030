// Package hitratio compares the hit ratios of the store and otter at equal
// entry counts, on synthetic traces.
package hitratio

import (
	"context"
	"encoding/binary"
	"math/rand/v2"

	"github.com/maypok86/otter/v2"

	"example.com/lodestar/bench/harness"
	"example.com/lodestar/internal/cache/store"
	"example.com/lodestar/internal/keyspace"
)

const partitionCount keyspace.PartitionCount = 16

type options struct {
	MemoryLimit int64  `default:"8388608" help:"The store's memory limit in bytes."`
	ValueBytes  int    `default:"100" help:"The size of every value."`
	Seed        uint64 `default:"1" help:"The seed of the traces."`
}

func init() {
	flags := &options{}
	harness.Register(harness.Benchmark{Name: "hitratio", Summary: "Hit ratio under eviction, beside otter", Flags: flags, Run: flags.compareCaches})
}

func (o *options) compareCaches(ctx context.Context, env *harness.Env) error {
	var contenders []harness.Contender
	for _, current := range traces {
		random := rand.New(rand.NewPCG(o.Seed, 0))
		contenders = append(contenders, harness.Contender{Name: current.name, Measure: func(context.Context) ([]harness.Figure, error) {
			requests := current.generate(random, int(o.MemoryLimit)/(o.ValueBytes+24))
			storePercent, entryCount, err := o.measureStore(requests)
			if err != nil {
				return nil, err
			}
			otterPercent := measureOtter(requests, entryCount)
			return []harness.Figure{
				{Name: "Store, %", Value: storePercent}, {Name: "otter, %", Value: otterPercent}, {Name: "Difference", Value: storePercent - otterPercent},
			}, nil
		}})
	}
	_, err := env.Compare(ctx, "Trace", contenders...)
	return err
}

// measureStore returns the hit ratio and the highest entry count.
func (o *options) measureStore(requests []uint64) (hitPercent float64, entryCount int, err error) {
	cache, err := store.New(store.Options{MemoryLimit: o.MemoryLimit, PartitionCount: partitionCount})
	if err != nil {
		return 0, 0, err
	}
	defer cache.Close()
	entry := keyspace.Entry{Key: make([]byte, 8), Value: make([]byte, o.ValueBytes), Version: 1, Kind: keyspace.KindValue}
	lookups, buffer, hitCount := make([]store.Lookup, 1), make([]byte, o.ValueBytes), 0
	for _, key := range requests {
		binary.LittleEndian.PutUint64(entry.Key, key)
		lookups[0] = store.Lookup{Key: entry.Key, Hash: keyspace.HashKey(entry.Key), Partition: partitionCount.LocateKey(entry.Key)}
		if cache.GetBatch(lookups, buffer); lookups[0].Kind != 0 {
			hitCount++
			continue
		}
		cache.Put(lookups[0].Partition, lookups[0].Hash, &entry, store.PutDemanded)
		entryCount = max(entryCount, int(cache.GetStats().EntryCount))
	}
	return 100 * float64(hitCount) / float64(len(requests)), entryCount, nil
}

func measureOtter(requests []uint64, entryCount int) (hitPercent float64) {
	// A synchronous executor keeps otter within its size and loses none of its reads.
	cache := otter.Must(&otter.Options[uint64, struct{}]{MaximumSize: entryCount, Executor: func(task func()) { task() }})
	hitCount := 0
	for _, key := range requests {
		if _, isHit := cache.GetIfPresent(key); isHit {
			hitCount++
		} else {
			cache.Set(key, struct{}{})
		}
	}
	return 100 * float64(hitCount) / float64(len(requests))
}
