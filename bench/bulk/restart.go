package bulk

import (
	"context"
	"fmt"
	"time"

	"example.com/lodestar/bench/harness"
)

var restartFlags struct {
	Cores     int  `default:"1" help:"Cores of the node."`
	Snapshots bool `default:"true" negatable:"" help:"Measure a restart that loads the snapshots too."`
}

func init() {
	harness.Register(harness.Benchmark{
		Name: "restart", Summary: "A node stops on SIGTERM and serves locally again, from the memory that it kept or from its snapshots",
		Flags: &restartFlags, Run: runRestart,
	})
}

func runRestart(ctx context.Context, env *harness.Env) error {
	cores, _, err := env.ReserveCores(ctx, restartFlags.Cores)
	if err != nil {
		return err
	}
	config := env.NewFleetConfig()
	config.Partitions, config.KeepsMemory = nodePartitionCount, true
	fleet, err := env.StartFleet(ctx, config, map[string]harness.Cores{"cache-r0-0": cores})
	if err != nil {
		return err
	}
	node, base := fleet.GetServer("cache-r0-0"), config.GetDataset()
	expected := sampleBaseData(base)
	newContender := func(name string, keepsMemory bool) harness.Contender {
		return harness.Contender{Name: name, Measure: func(ctx context.Context) ([]harness.Figure, error) {
			signalledAt := time.Now()
			err := node.Stop(ctx)
			stopTime := time.Since(signalledAt)
			if err == nil && !keepsMemory {
				err = node.DiscardKeptMemory()
			}
			if err != nil {
				return nil, err
			}
			startTime, err := restartUntilWarm(ctx, fleet, node)
			if err != nil {
				return nil, err
			}
			return []harness.Figure{
				{Name: "SIGTERM to exit, s", Value: stopTime.Seconds()},
				{Name: "Start to local, s", Value: startTime.Seconds()},
			}, checkNode(ctx, node, base, expected)
		}}
	}
	contenders := []harness.Contender{newContender("Kept memory", true)}
	if restartFlags.Snapshots {
		contenders = append(contenders, newContender("Snapshots", false))
	}
	_, err = env.Compare(ctx, fmt.Sprintf("%d entries", base.CountKeys()), contenders...)
	return err
}
