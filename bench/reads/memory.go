package reads

import (
	"context"
	"fmt"
	"math/rand/v2"

	"example.com/lodestar/bench/harness"
	"example.com/lodestar/bench/load"
	"example.com/lodestar/internal/cache"
	"example.com/lodestar/internal/cache/store"
	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin/dataset"
)

const (
	entriesMetric  = "lodestar_store_entries"
	overwriteCount = 10
	familyCount    = len(dataset.Families)
)

func init() {
	harness.Register(harness.Benchmark{Name: "memory", Summary: "Bytes per entry beyond key and value, and live data after overwrites", Run: compareMemory})
}

func compareMemory(ctx context.Context, env *harness.Env) error {
	var results harness.Results
	for _, itemCount := range []uint64{max(env.Items/10, 1), env.Items} {
		fleetConfig := env.NewFleetConfig()
		fleetConfig.Items = itemCount
		err := runTestbed(ctx, env, 1, fleetConfig, func(b *testbed) error { return b.measureMemory(ctx, &results) })
		if err != nil {
			return err
		}
	}
	results.Print(env.Output, "After a run of reads and writes")
	return measureOverwrites(ctx, env)
}

func (b *testbed) measureMemory(ctx context.Context, results *harness.Results) error {
	data := b.config.GetDataset()
	entryCount, liveBytes := float64(data.CountKeys()), 0.0
	var key []byte
	for item := range data.Items {
		for familyIndex := range familyCount {
			key = dataset.AppendKey(key[:0], familyIndex, item)
			liveBytes += float64(len(key) + data.GetValueSize(familyIndex))
		}
	}
	traffic := pipelinedGet.makeTraffic(load.NewTrace(data, 0), connectionsPerCore)
	for _, t := range b.targets {
		if _, err := b.runLoad(ctx, t, traffic); err != nil {
			return err
		}
		residentBytes, err := t.GetResidentBytes()
		if err != nil {
			return err
		}
		name := fmt.Sprintf("%s, %.0f entries", t.name, entryCount)
		results.Add(name, harness.Figure{Name: "Resident MB", Value: float64(residentBytes) / 1e6},
			harness.Figure{Name: "Process overhead, B/entry", Value: (float64(residentBytes) - liveBytes) / entryCount})
		if t.fleet == nil {
			continue
		}
		err = t.runResumed(ctx, func() error {
			metrics, err := t.ScrapeMetrics(ctx)
			results.Add(name, harness.Figure{Name: "Store overhead, B/entry", Value: (metrics["lodestar_store_resident_bytes"] - liveBytes) / entryCount},
				harness.Figure{Name: "Go heap objects", Value: metrics["go_memstats_heap_objects"]},
				harness.Figure{Name: "Go heap goal, MB", Value: metrics["go_memstats_next_gc_bytes"] / 1e6})
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// measureOverwrites writes the data set eleven times to the store of a node that
// cannot hold all of it, with sizes from 0.5 to 1.5 times each family's.
func measureOverwrites(ctx context.Context, env *harness.Env) error {
	const nodeBytesPerItem, batchSize, firstVersion = 430, 32, 1 << 30
	fleetConfig := env.NewFleetConfig()
	data, partitionCount := fleetConfig.GetDataset(), keyspace.PartitionCount(fleetConfig.Partitions)
	nodeBytes := max(int64(env.Items)*nodeBytesPerItem, config.MinCacheMemory)
	plan, err := cache.PlanMemory(nodeBytes)
	if err != nil {
		return err
	}
	entries, err := store.New(store.Options{MemoryLimit: plan.StoreBytes, PartitionCount: partitionCount})
	if err != nil {
		return err
	}
	defer entries.Close()
	lookups, value, version := make([]store.Lookup, batchSize), make([]byte, 2*data.CatalogBytes), keyspace.Version(firstVersion)
	keyCount := data.CountKeys()
	for written := uint64(0); written < (1+overwriteCount)*keyCount && ctx.Err() == nil; {
		for index := range lookups {
			lookup, familyIndex := &lookups[index], int(written%uint64(familyCount))
			lookup.Key = dataset.AppendKeyAt(lookup.Key[:0], written%keyCount)
			lookup.Hash, lookup.Partition = keyspace.HashKey(lookup.Key), partitionCount.LocateKey(lookup.Key)
			size := data.GetValueSize(familyIndex)
			lookup.Value = value[:size/2+rand.IntN(size+1)]
			written++
		}
		entries.Prefetch(lookups)
		for _, lookup := range lookups {
			version++
			entries.Put(lookup.Partition, lookup.Hash, &keyspace.Entry{Key: lookup.Key, Value: lookup.Value, Version: version, Kind: keyspace.KindValue}, store.PutDemanded)
		}
	}
	var results harness.Results
	stats := entries.GetStats()
	results.Add(fmt.Sprintf("Node of %d MB, store of %d MB", nodeBytes/1e6, plan.StoreBytes/1e6),
		harness.Figure{Name: "Entries", Value: float64(stats.EntryCount)},
		harness.Figure{Name: "Live, % of the store's limit", Value: 100 * float64(stats.LiveBytes) / float64(plan.StoreBytes)},
		harness.Figure{Name: "Live, % of the node's limit", Value: 100 * float64(stats.LiveBytes) / float64(nodeBytes)})
	results.Print(env.Output, "After ten overwrites")
	return ctx.Err()
}
