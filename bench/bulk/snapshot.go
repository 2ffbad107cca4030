package bulk

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"example.com/lodestar/bench/harness"
	"example.com/lodestar/internal/origin/dataset"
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
	name, keyCount, expected := fmt.Sprint(base.CountKeys()), base.CountKeys(), sampleBaseData(base)
	config.LogRetention.Duration = snapshotRetention
	config.OriginBudget = 10_000_000 // The budget must not limit the export.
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
	return measureSnapshotRounds(ctx, env, fleet, base, func(figures ...harness.Figure) { results.Add(name, figures...) })
}

// measureSnapshotRounds measures the node while it applies writes and keeps its snapshot current.
func measureSnapshotRounds(ctx context.Context, env *harness.Env, fleet *harness.Fleet, base dataset.Dataset, report func(...harness.Figure)) error {
	node := fleet.GetServer("cache-r0-0")
	load, err := startWriteLoad(ctx, env, fleet, 0, base, 1)
	if err != nil {
		return err
	}
	for range env.Repeats {
		meter := startMeter(node)
		if _, err := load.sendWrites(ctx, snapshotFlags.WriteRate, snapshotRetention/2); err != nil {
			return err
		}
		used := meter()
		report(
			harness.Figure{Name: "Then: node CPU, %", Value: 100 * used.getCoreCount()},
			harness.Figure{Name: "Disk writes, MB/s", Value: used.getWriteRate()})
	}
	// The log no longer holds the export's offset, so only a current snapshot makes the node warm.
	if _, err := load.sendWrites(ctx, snapshotFlags.WriteRate, snapshotRetention); err != nil {
		return err
	}
	if err := node.Kill(ctx); err != nil {
		return err
	}
	if _, err := restartUntilWarm(ctx, fleet, node); err != nil {
		return err
	}
	return checkNode(ctx, node, base, load.getSample())
}
