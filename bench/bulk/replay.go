package bulk

import (
	"context"
	"errors"
	"fmt"
	"time"

	"example.com/lodestar/bench/harness"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/localcluster"
)

var replayFlags struct {
	Records   int `default:"13000000" help:"Records that are written while the node is paused."`
	WriteRate int `default:"500000" help:"Writes per second meanwhile."`
}

func init() {
	harness.Register(harness.Benchmark{
		Name: "replay", Summary: "A paused node that owns every key replays the log on one core; then nodes of the reference fleet replay their shares",
		Flags: &replayFlags, IsLong: true, Run: runReplay,
	})
}

func runReplay(ctx context.Context, env *harness.Env) error {
	cores, _, err := env.ReserveCores(ctx, 1)
	if err != nil {
		return err
	}
	config := env.NewFleetConfig()
	config.Partitions = int(fleetPartitionCount)
	duration := time.Duration(replayFlags.Records) * time.Second / time.Duration(replayFlags.WriteRate)
	config.LogRetention.Duration = duration + time.Minute
	fleet, err := env.StartFleet(ctx, config, map[string]harness.Cores{"cache-r0-0": cores})
	if err != nil {
		return err
	}
	load, err := startWriteLoad(ctx, env, fleet, config.GetDataset(), 1)
	if err != nil {
		return err
	}
	node, replica := fleet.GetServer("cache-r0-0"), getLogReplica(fleet)
	var results harness.Results
	for range env.Repeats {
		before, err := node.ScrapeMetrics(ctx)
		if err := errors.Join(err, node.Pause()); err != nil {
			return err
		}
		written, err := load.sendWrites(ctx, replayFlags.WriteRate, duration)
		if err != nil {
			return err
		}
		nodeMeter, replicaMeter := startMeter(node), startMeter(replica)
		err = errors.Join(node.Resume(), waitForMetrics(ctx, node, func(metrics localcluster.Metrics) bool {
			const received = "lodestar_log_received_bytes_total"
			return metrics[received] > before[received] && metrics["lodestar_log_lag_records"] == 0 && metrics["lodestar_proof_age_seconds"] < 1
		}))
		nodeUsage := nodeMeter()
		results.Add("A node with every key", append(describeReplay(replicaMeter()),
			harness.Figure{Name: "Million records per node CPU-second", Value: float64(written.acknowledgedCount) / 1e6 / nodeUsage.cpuTime.Seconds()})...)
		if err := errors.Join(err, checkNode(ctx, node, config.GetDataset(), load.getSample())); err != nil {
			return err
		}
		for _, nodeCount := range []int{1, regionNodeCount} {
			if err := env.RunScoped(func() error {
				after := keyspace.Offset{LogID: written.last.LogID, Index: written.last.Index - keyspace.Index(written.acknowledgedCount)}
				replicaMeter := startMeter(replica)
				nodes, err := startSubscribers(env, fleet, replica, nodeCount, after)
				if err != nil {
					return err
				}
				err = nodes.waitUntilThrough(ctx, written.last.Index, written.acknowledgedCount)
				nodes.loop.Do(func() {
					results.Add(fmt.Sprintf("%d of %d nodes", nodeCount, regionNodeCount), append(describeReplay(replicaMeter()),
						harness.Figure{Name: "Slowest head reply, ms", Value: getMilliseconds(nodes.maxHeadLatency)})...)
				})
				return err
			}); err != nil {
				return err
			}
		}
	}
	results.Print(env.Output, fmt.Sprintf("%d records behind", replayFlags.Records))
	return nil
}

func describeReplay(replicaUsage usage) []harness.Figure {
	return []harness.Figure{
		{Name: "Time, s", Value: replicaUsage.elapsed.Seconds()},
		{Name: "Log replica CPU, s", Value: replicaUsage.cpuTime.Seconds()},
	}
}
