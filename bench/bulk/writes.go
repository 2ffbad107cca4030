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
	Items       uint64        `default:"667000000" help:"Items in the key space; each has three keys."`
	Cores       int           `default:"8" help:"Cores of the origin."`
	Connections int           `default:"400" help:"Connections that share the writes."`
	RegionRTT   time.Duration `name:"region-rtt" default:"60ms" help:"Round trip between the log's replicas."`
}

// writesRetention bounds the disk space of three replicas on one machine.
const writesRetention = 20 * time.Second

func init() {
	harness.Register(harness.Benchmark{
		Name: "writes", Summary: "Durable, sequenced writes at Zipf 0.99, while a region of 135 nodes follows the log's leader",
		Flags: &writesFlags, IsLong: true, Run: runWrites,
	})
}

func runWrites(ctx context.Context, env *harness.Env) error {
	cores, _, err := env.ReserveCores(ctx, writesFlags.Cores)
	if err != nil {
		return err
	}
	config := env.NewFleetConfig()
	config.Regions, config.Items, config.Preload, config.Partitions = 3, writesFlags.Items, 0, int(fleetPartitionCount)
	config.RegionRTT.Duration, config.LogRetention.Duration = writesFlags.RegionRTT, writesRetention
	fleet, err := env.StartFleet(ctx, config, map[string]harness.Cores{"origin": cores})
	if err != nil {
		return err
	}
	for _, region := range config.GetRegionNames() {
		if err := fleet.GetServer("cache-" + region + "-0").Kill(ctx); err != nil {
			return err
		}
	}
	load, err := startWriteLoad(ctx, env, fleet, config.GetDataset(), writesFlags.Connections)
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
		contenders = append(contenders, harness.Contender{Name: fmt.Sprint(rate), Measure: func(ctx context.Context) (figures []harness.Figure, err error) {
			err = env.RunScoped(func() error {
				region, err := startSubscribers(env, fleet, leader, regionNodeCount, result.last)
				if err != nil {
					return err
				}
				originMeter, leaderMeter := startMeter(origin), startMeter(leader)
				if result, err = load.sendWrites(ctx, rate, writesFlags.Duration); err != nil {
					return err
				}
				originUsage, leaderUsage := originMeter(), leaderMeter()
				err = region.waitUntilThrough(ctx, result.last.Index, result.acknowledgedCount)
				figures = []harness.Figure{
					{Name: "Refused", Value: float64(result.refusedCount)},
					{Name: "p50, ms", Value: getMilliseconds(result.getLatency(0.5))},
					{Name: "p99.9, ms", Value: getMilliseconds(result.getLatency(0.999))},
					{Name: "Maximum, ms", Value: getMilliseconds(result.getLatency(1))},
					{Name: "Origin, cores", Value: originUsage.getCoreCount()},
					{Name: "Origin's disk writes, MB/s", Value: float64(originUsage.writtenBytes) / 1e6 / originUsage.elapsed.Seconds()},
					{Name: "Log leader, cores", Value: leaderUsage.getCoreCount()},
					{Name: "p99, ms", Value: getMilliseconds(result.getLatency(0.99))},
				}
				return err
			})
			return figures, err
		}})
	}
	_, err = env.Compare(ctx, "Writes/s", contenders...)
	return err
}
