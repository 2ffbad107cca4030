package bulk

import (
	"context"
	"errors"
	"fmt"
	"time"

	"example.com/lodestar/bench/harness"
	"example.com/lodestar/internal/keyspace"
)

// missedWriteFlags describe the writes that a node misses.
type missedWriteFlags struct {
	Records   int `default:"13000000" help:"Records to replay."`
	WriteRate int `default:"500000" help:"Writes per second that produce them."`
}

var replayFlags, logReplayFlags missedWriteFlags

func init() {
	harness.Register(harness.Benchmark{
		Name: "replay", Summary: "A node on one core resumes from a pause, and replays records at Zipf 0.99 that are all its own",
		Flags: &replayFlags, IsLong: true, Run: runReplay,
	})
	harness.Register(harness.Benchmark{
		Name: "logreplay", Summary: "A log replica serves their shares of the missed writes to one node of the reference fleet, and to a whole region",
		Flags: &logReplayFlags, IsLong: true, Run: runLogReplay,
	})
}

func (f *missedWriteFlags) getDuration() time.Duration {
	return time.Duration(f.Records) * time.Second / time.Duration(max(f.WriteRate, 1))
}

func runReplay(ctx context.Context, env *harness.Env) error {
	cores, _, err := env.ReserveCores(ctx, 1)
	if err != nil {
		return err
	}
	config := env.NewFleetConfig()
	config.Partitions, config.LogRetention.Duration = nodePartitionCount, replayFlags.getDuration()+time.Minute
	fleet, err := env.StartFleet(ctx, config, map[string]harness.Cores{"cache-r0-0": cores})
	if err != nil {
		return err
	}
	load, err := startWriteLoad(ctx, env, fleet, 0, config.GetDataset(), 1)
	if err != nil {
		return err
	}
	node := fleet.GetServer("cache-r0-0")
	measure := func(ctx context.Context) ([]harness.Figure, error) {
		if err := node.Pause(); err != nil {
			return nil, err
		}
		written, err := load.sendWrites(ctx, replayFlags.WriteRate, replayFlags.getDuration())
		if err != nil {
			return nil, err
		}
		meter := startMeter(node)
		err = errors.Join(node.Resume(), waitUntilLocal(ctx, fleet, node))
		used := meter()
		return []harness.Figure{
			{Name: "Resume to local, s", Value: used.elapsed.Seconds()},
			{Name: "Million records per CPU-second", Value: float64(written.acknowledgedCount) / 1e6 / used.cpuTime.Seconds()},
		}, errors.Join(err, checkNode(ctx, node, config.GetDataset(), load.getSample()))
	}
	_, err = env.Compare(ctx, fmt.Sprintf("%d records", replayFlags.Records), harness.Contender{Name: "Lodestar", Measure: measure})
	return err
}

func runLogReplay(ctx context.Context, env *harness.Env) error {
	config := newReferenceConfig(env, 1)
	fleet, err := startFleetWithoutNodes(ctx, env, config, nil)
	if err != nil {
		return err
	}
	load, err := startWriteLoad(ctx, env, fleet, 0, config.GetDataset(), 1)
	if err != nil {
		return err
	}
	written, err := load.sendWrites(ctx, logReplayFlags.WriteRate, logReplayFlags.getDuration())
	if err != nil {
		return err
	}
	replica := getLogReplica(fleet)
	var contenders []harness.Contender
	for _, nodeCount := range []int{1, regionNodeCount} {
		contenders = append(contenders, env.NewScopedContender(fmt.Sprint(nodeCount), func(ctx context.Context) ([]harness.Figure, error) {
			meter := startMeter(replica)
			nodes, err := startSubscribers(env, fleet, replica, nodeCount, regionNodeCount, keyspace.Offset{LogID: written.last.LogID})
			if err != nil {
				return nil, err
			}
			err = nodes.waitUntilThrough(ctx, written.last.Index, written.acknowledgedCount)
			used := meter()
			return []harness.Figure{
				{Name: "Slowest head reply, ms", Value: getMilliseconds(nodes.getMaxHeadLatency())},
				{Name: "Replica CPU, s", Value: used.cpuTime.Seconds()},
				{Name: "Time, s", Value: used.elapsed.Seconds()},
			}, err
		}))
	}
	_, err = env.Compare(ctx, fmt.Sprintf("Nodes that are %d records behind", written.acknowledgedCount), contenders...)
	return err
}
