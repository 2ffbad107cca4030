package bulk

import (
	"context"
	"fmt"
	"time"

	"example.com/lodestar/bench/harness"
)

var writesFlags struct {
	Rates       []int         `default:"150000,300000" help:"Offered writes per second."`
	Duration    time.Duration `default:"15s" help:"Length of one run."`
	Cores       int           `default:"8" help:"Cores of the origin."`
	Connections int           `default:"400" help:"Connections that share the writes."`
	RegionRTT   time.Duration `name:"region-rtt" default:"60ms" help:"Round trip between the log's replicas."`
}

// writesRetention bounds the disk space of three replicas on one machine.
const writesRetention = 20 * time.Second

func init() {
	harness.Register(harness.Benchmark{
		Name: "writes", Summary: "Durable, sequenced writes of 2 billion keys at Zipf 0.99, while a region of 135 nodes follows the log's leader",
		Flags: &writesFlags, IsLong: true, Run: runWrites,
	})
}

func runWrites(ctx context.Context, env *harness.Env) error {
	cores, _, err := env.ReserveCores(ctx, writesFlags.Cores)
	if err != nil {
		return err
	}
	config := newReferenceConfig(env, 3)
	config.RegionRTT.Duration, config.LogRetention.Duration = writesFlags.RegionRTT, writesRetention
	fleet, err := startFleetWithoutNodes(ctx, env, config, map[string]harness.Cores{"origin": cores})
	if err != nil {
		return err
	}
	load, err := startWriteLoad(ctx, env, fleet, 0, config.GetDataset(), writesFlags.Connections)
	if err != nil {
		return err
	}
	// The first writes show the log's offset.
	result, err := load.sendWrites(ctx, writesFlags.Connections, time.Second)
	if err != nil {
		return err
	}
	origin, leader := fleet.GetServer("origin"), getLogReplica(fleet)
	var contenders []harness.Contender
	for _, rate := range writesFlags.Rates {
		contenders = append(contenders, env.NewScopedContender(fmt.Sprint(rate), func(ctx context.Context) ([]harness.Figure, error) {
			region, err := startSubscribers(env, fleet, leader, regionNodeCount, regionNodeCount, result.last)
			if err != nil {
				return nil, err
			}
			originMeter, leaderMeter := startMeter(origin), startMeter(leader)
			if result, err = load.sendWrites(ctx, rate, writesFlags.Duration); err != nil {
				return nil, err
			}
			originUsage, leaderUsage := originMeter(), leaderMeter()
			return []harness.Figure{
				{Name: "Origin, cores", Value: originUsage.getCoreCount()},
				{Name: "Origin's disk writes, MB/s", Value: originUsage.getWriteRate()},
				{Name: "Log leader, cores", Value: leaderUsage.getCoreCount()},
				{Name: "Refused", Value: float64(result.refusedCount)},
				{Name: "p50, ms", Value: getMilliseconds(result.latencies.GetQuantile(500))},
				{Name: "p99, ms", Value: getMilliseconds(result.latencies.GetQuantile(990))},
				{Name: "p99.9, ms", Value: getMilliseconds(result.latencies.GetQuantile(999))},
				{Name: "Maximum, ms", Value: getMilliseconds(result.latencies.GetQuantile(1000))},
			}, region.waitUntilThrough(ctx, result.last.Index, result.acknowledgedCount)
		}))
	}
	_, err = env.Compare(ctx, "Writes/s", contenders...)
	return err
}
