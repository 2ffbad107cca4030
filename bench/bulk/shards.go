package bulk

import (
	"context"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/lodestar/bench/harness"
	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/security/pki"
)

var shardsFlags struct {
	Counts   []int         `default:"1,4" help:"Shard counts to compare."`
	Rate     int           `default:"375000" help:"Offered writes per second, divided by the shard count."`
	Duration time.Duration `default:"20s" help:"Length of one run."`
	Cores    int           `default:"5" help:"Cores of each shard, for its origin and its three log replicas."`
	Only     []int         `help:"Apply only these shards' writes, so that each shard can have a machine of its own."`
}

const (
	// Each shard has the same clients and subscribers at any shard count.
	shardConnectionCount = 100
	shardRegionSize      = 70
	shardRegionRTT       = 60 * time.Millisecond
	// shardWarmUp lets the origin's backlog limit, which follows its recent rate, reach its size.
	shardWarmUp = 2 * time.Second
)

func init() {
	harness.Register(harness.Benchmark{
		Name: "shards", Summary: "Durable, sequenced writes of 2 billion keys at Zipf 0.99 by shard count, while 70 nodes follow each log's leader",
		Flags: &shardsFlags, IsLong: true, Run: runShards,
	})
}

func runShards(ctx context.Context, env *harness.Env) error {
	cores, _, err := env.ReserveCores(ctx, len(listLoadedShards(slices.Max(shardsFlags.Counts)))*shardsFlags.Cores)
	if err != nil {
		return err
	}
	var contenders []harness.Contender
	for _, count := range shardsFlags.Counts {
		if slices.ContainsFunc(shardsFlags.Only, func(index int) bool { return index < 0 || index >= count }) {
			return fmt.Errorf("--shards-only is %v, expected indexes from 0 to %d", shardsFlags.Only, count-1)
		}
		contenders = append(contenders, env.NewScopedContender(fmt.Sprint(count), func(ctx context.Context) ([]harness.Figure, error) {
			return measureShards(ctx, env, count, cores)
		}))
	}
	_, err = env.Compare(ctx, "Shards", contenders...)
	return err
}

func listLoadedShards(count int) (indexes []int) {
	for index := range count {
		if len(shardsFlags.Only) == 0 || slices.Contains(shardsFlags.Only, index) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// shardRun is one shard's load and what it measured.
type shardRun struct {
	origin, leader *harness.Server
	load           *writeLoad
	region         *subscribers

	result                           *writeResult
	originUsage, leaderUsage         usage
	peakOriginBytes, peakLeaderBytes int64
}

func measureShards(ctx context.Context, env *harness.Env, count int, cores harness.Cores) ([]harness.Figure, error) {
	config, loaded := newReferenceConfig(env, 3), listLoadedShards(count)
	config.Shards, config.NodesPerRegion = count, count
	config.RegionRTT.Duration, config.LogRetention.Duration = shardRegionRTT, writesRetention
	coresByName := map[string]harness.Cores{}
	for _, member := range config.ListMembers(nil) {
		if rank := slices.Index(loaded, member.Shard); rank >= 0 {
			coresByName["*/"+member.Name] = cores[rank*shardsFlags.Cores:][:shardsFlags.Cores]
		}
	}
	fleet, err := startFleetWithoutNodes(ctx, env, config, coresByName)
	if err != nil {
		return nil, err
	}
	var runs []*shardRun
	for _, index := range loaded {
		shard := keyspace.ShardCount(count).GetShard(index)
		load, err := startWriteLoad(ctx, env, fleet, shard, config.GetDataset(), shardConnectionCount)
		if err != nil {
			return nil, err
		}
		runs = append(runs, &shardRun{origin: getServer(fleet, pki.RoleOrigin, shard), leader: getServer(fleet, pki.RoleLog, shard), load: load})
	}
	if err := loadShards(ctx, runs, count*shardsFlags.Rate, shardWarmUp); err != nil {
		return nil, err
	}
	for _, run := range runs {
		if run.region, err = startSubscribers(env, fleet, run.leader, shardRegionSize, shardRegionSize, run.result.last); err != nil {
			return nil, err
		}
	}
	if err := loadShards(ctx, runs, count*shardsFlags.Rate, shardsFlags.Duration); err != nil {
		return nil, err
	}
	for _, run := range runs {
		if err := run.region.waitUntilThrough(ctx, run.result.last.Index, run.result.acknowledgedCount); err != nil {
			return nil, err
		}
	}
	return summarizeShards(runs), nil
}

// loadShards offers fleetRate writes per second for duration, and waits for every reply.
func loadShards(ctx context.Context, runs []*shardRun, fleetRate int, duration time.Duration) error {
	var group errgroup.Group
	for _, run := range runs {
		watchContext, stopWatch := context.WithCancel(ctx)
		group.Go(func() (err error) {
			defer stopWatch()
			originMeter, leaderMeter := startMeter(run.origin), startMeter(run.leader)
			run.result, err = run.load.sendWrites(ctx, fleetRate, duration)
			run.originUsage, run.leaderUsage = originMeter(), leaderMeter()
			return err
		})
		group.Go(func() error {
			run.watchDisks(watchContext)
			return nil
		})
	}
	return group.Wait()
}

func (r *shardRun) watchDisks(ctx context.Context) {
	for clock.Sleep(ctx, time.Second) == nil {
		r.peakOriginBytes = max(r.peakOriginBytes, measureDirectory(r.origin.DataDir))
		r.peakLeaderBytes = max(r.peakLeaderBytes, measureDirectory(r.leader.DataDir))
	}
}

// measureDirectory returns the size of the files in directory, without those that are removed meanwhile.
func measureDirectory(directory string) (size int64) {
	_ = filepath.Walk(directory, func(_ string, file fs.FileInfo, err error) error {
		if err == nil {
			size += file.Size()
		}
		return nil
	})
	return size
}

// summarizeShards counts the rate until the last shard's last reply. The resources are the most that one shard used.
func summarizeShards(runs []*shardRun) []harness.Figure {
	var total writeResult
	for _, run := range runs {
		total.add(run.result)
	}
	findMaximum := func(get func(*shardRun) float64) (maximum float64) {
		for _, run := range runs {
			maximum = max(maximum, get(run))
		}
		return maximum
	}
	seconds := findMaximum(func(r *shardRun) float64 { return r.originUsage.elapsed.Seconds() })
	return []harness.Figure{
		{Name: "Acknowledged/s", Value: float64(total.acknowledgedCount) / seconds},
		{Name: "Refused, %", Value: 100 * float64(total.refusedCount) / float64(total.sentCount)},
		{Name: "p50, ms", Value: getMilliseconds(total.latencies.GetQuantile(500))},
		{Name: "p99, ms", Value: getMilliseconds(total.latencies.GetQuantile(990))},
		{Name: "Maximum, ms", Value: getMilliseconds(total.latencies.GetQuantile(1000))},
		{Name: "Origin, cores", Value: findMaximum(func(r *shardRun) float64 { return r.originUsage.getCoreCount() })},
		{Name: "Log leader, cores", Value: findMaximum(func(r *shardRun) float64 { return r.leaderUsage.getCoreCount() })},
		{Name: "Origin's disk writes, MB/s", Value: findMaximum(func(r *shardRun) float64 { return r.originUsage.getWriteRate() })},
		{Name: "Origin's peak size, GB", Value: findMaximum(func(r *shardRun) float64 { return float64(r.peakOriginBytes) / 1e9 })},
		{Name: "Replica's peak size, GB", Value: findMaximum(func(r *shardRun) float64 { return float64(r.peakLeaderBytes) / 1e9 })},
	}
}
