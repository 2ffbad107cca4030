package bulk

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"example.com/lodestar/bench/harness"
	"example.com/lodestar/internal/localcluster"
)

var snapshotFlags struct {
	WriteRate int `default:"1150" help:"Writes per second to the node's keys. The default is one node's share of the reference fleet's."`
}

// snapshotRetention makes a node write a snapshot about every 5 s.
const snapshotRetention = 20 * time.Second

func init() {
	harness.Register(harness.Benchmark{
		Name: "snapshot", Summary: "Export, start-up from a snapshot and periodic snapshots on one core, at a tenth of --items and at --items",
		Flags: &snapshotFlags, Run: runSnapshot,
	})
}

func runSnapshot(ctx context.Context, env *harness.Env) error {
	cores, _, err := env.ReserveCores(ctx, 2)
	if err != nil {
		return err
	}
	var results harness.Results
	for _, itemCount := range []uint64{max(env.Items/10, 1), env.Items} {
		if err := env.RunScoped(func() error { return measureSnapshots(ctx, env, cores, itemCount, &results) }); err != nil {
			return err
		}
	}
	results.Print(env.Output, "Entries")
	return nil
}

func measureSnapshots(ctx context.Context, env *harness.Env, cores harness.Cores, itemCount uint64, results *harness.Results) error {
	config := env.NewFleetConfig()
	config.Items, config.Partitions = itemCount, nodePartitionCount
	base := config.GetDataset()
	name, keyCount, expected := fmt.Sprint(countKeys(base)), countKeys(base), sampleBaseData(base)
	config.LogRetention.Duration = snapshotRetention
	fleet, err := env.StartFleet(ctx, config, map[string]harness.Cores{"cache-r0-0": cores[:1], "origin": cores[1:]})
	if err != nil {
		return err
	}
	node, origin := fleet.GetServer("cache-r0-0"), fleet.GetServer("origin")
	for range env.Repeats {
		directory, err := env.MakeDirectory()
		if err := errors.Join(err, node.Kill(ctx)); err != nil {
			return err
		}
		startedAt, initialCPU := time.Now(), origin.GetCPUTime()
		if err := fleet.ExportOrigin(ctx, directory); err != nil {
			return err
		}
		results.Add(name,
			harness.Figure{Name: "Export, s", Value: time.Since(startedAt).Seconds()},
			harness.Figure{Name: "Export CPU, ns/entry", Value: getNanosecondsEach(origin.GetCPUTime()-initialCPU, keyCount)})
		if err := errors.Join(node.InstallExport(directory), os.RemoveAll(directory)); err != nil {
			return err
		}
		elapsed, err := restartUntilWarm(ctx, fleet, node)
		if err != nil {
			return err
		}
		results.Add(name,
			harness.Figure{Name: "Start to warm, s", Value: elapsed.Seconds()},
			harness.Figure{Name: "Start CPU, ns/entry", Value: getNanosecondsEach(node.GetCPUTime(), keyCount)})
		if err := checkNode(ctx, node, base, expected); err != nil {
			return err
		}
	}
	return measureSnapshotRounds(ctx, env, fleet, config, func(figures ...harness.Figure) { results.Add(name, figures...) })
}

// measureSnapshotRounds measures the node from the end of one snapshot to the end of the next, while it applies writes.
func measureSnapshotRounds(ctx context.Context, env *harness.Env, fleet *harness.Fleet, config localcluster.Config, report func(...harness.Figure)) error {
	node := fleet.GetServer("cache-r0-0")
	load, err := startWriteLoad(ctx, env, fleet, config.GetDataset(), 1)
	if err != nil {
		return err
	}
	writeContext, stopWrites := context.WithCancel(ctx)
	defer stopWrites()
	writeErrors := make(chan error, 1)
	go func() {
		_, err := load.sendWrites(writeContext, snapshotFlags.WriteRate, time.Hour)
		writeErrors <- err
	}()
	var meter func() usage
	for range env.Repeats + 1 {
		metrics, err := node.ScrapeMetrics(ctx)
		if err != nil {
			return err
		}
		const counter = "lodestar_snapshots_total"
		if err := waitForMetrics(ctx, node, func(next localcluster.Metrics) bool { return next[counter] > metrics[counter] }); err != nil {
			return err
		}
		if meter != nil {
			round := meter()
			report(
				harness.Figure{Name: "Between snapshots, s", Value: round.elapsed.Seconds()},
				harness.Figure{Name: "Node CPU meanwhile, s", Value: round.cpuTime.Seconds()},
				harness.Figure{Name: "Written meanwhile, MB", Value: float64(round.writtenBytes) / 1e6})
		}
		meter = startMeter(node)
	}
	stopWrites()
	if err := <-writeErrors; !errors.Is(err, context.Canceled) {
		return fmt.Errorf("the writes ended early: %w", err)
	}
	return nil
}
