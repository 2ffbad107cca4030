// Package commands times the operator's commands on a secured local fleet.
package commands

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"time"

	"example.com/lodestar/bench/harness"
	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/verify/localcluster"
)

var flags struct {
	NodesPerRegion int    `default:"2" help:"Cache nodes in each of three regions, 60 ms apart."`
	Partitions     int    `default:"256" help:"Partition count."`
	Items          uint64 `default:"50000" help:"Items in the data set."`
}

func init() {
	harness.Register(harness.Benchmark{Name: "commands", Summary: "wall time of the operator's commands, with TLS", Flags: &flags, IsLong: true, Run: run})
}

type timer struct {
	env   *harness.Env
	fleet *harness.Fleet
}

func (t *timer) runCommand(ctx context.Context, arguments ...string) error {
	arguments = slices.Concat(arguments, []string{"--config", t.fleet.GetConfigPath()})
	if output, err := exec.CommandContext(ctx, t.env.Lodestar, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("%q: %w: %s", arguments, err, output)
	}
	return nil
}

// newRow times one command. before and after are optional, and not timed.
func (t *timer) newRow(name string, before, after func(context.Context) error, arguments ...string) harness.Contender {
	return harness.Contender{Name: name, Measure: func(ctx context.Context) ([]harness.Figure, error) {
		if before != nil {
			if err := before(ctx); err != nil {
				return nil, err
			}
		}
		startedAt := time.Now()
		err := t.runCommand(ctx, arguments...)
		elapsed := time.Since(startedAt)
		if after != nil {
			err = errors.Join(err, after(ctx))
		}
		return []harness.Figure{{Name: "ms", Value: 1000 * elapsed.Seconds()}}, err
	}}
}

func (t *timer) waitUntilReady(ctx context.Context) error {
	return t.runCommand(ctx, "status", "--wait", "5m")
}

func run(ctx context.Context, env *harness.Env) error {
	settings := localcluster.NewConfig()
	settings.NodesPerRegion, settings.Partitions, settings.Items, settings.BasePort = flags.NodesPerRegion, flags.Partitions, flags.Items, 0
	settings.SecureClients, settings.RegionRTT.Duration, settings.CacheMemory = true, 60*time.Millisecond, 2*config.MinCacheMemory
	fleet, err := env.StartFleet(ctx, settings, nil)
	if err != nil {
		return err
	}
	t := &timer{env: env, fleet: fleet}
	hungNode, drainedNode, replica := fleet.GetServer("cache-r1-0"), fleet.GetServer("cache-r2-0"), fleet.GetServer("log-2")
	exportDirectory, err := env.MakeDirectory()
	if err != nil {
		return err
	}
	export := &localcluster.Process{DataDir: exportDirectory}
	_, err = env.Compare(ctx, fmt.Sprintf("%d cache nodes", 3*flags.NodesPerRegion),
		t.newRow("status", t.waitUntilReady, nil, "status"),
		t.newRow("explain", nil, nil, "explain", "price:{1}"),
		t.newRow("set", nil, nil, "set", "price:{2}", "v"),
		t.newRow("get", nil, nil, "get", "price:{2}"),
		t.newRow("budget, raised", nil, nil, "budget", "50000"),
		t.newRow("budget, lowered", nil, nil, "budget", "40000"),
		t.newRow("export", func(context.Context) error { return export.WipeDisk() }, nil, "export", "--output", exportDirectory),
		t.newRow("status, with a hung node", func(context.Context) error { return hungNode.Pause() }, func(context.Context) error { return hungNode.Resume() }, "status"),
		t.newRow("replace-log", func(ctx context.Context) error {
			return errors.Join(t.waitUntilReady(ctx), replica.Stop(ctx), replica.WipeDisk(), replica.Start())
		}, nil, "replace-log", replica.Name),
		t.newRow("drain", func(ctx context.Context) error {
			// A node that has returned gets its share a few partitions at a time.
			return fleet.WaitUntil(ctx, func() error {
				metrics, err := drainedNode.ScrapeMetrics(ctx)
				if warmCount := int(metrics[`lodestar_partitions{state="warm"}`]); err == nil && warmCount < flags.Partitions/flags.NodesPerRegion {
					return fmt.Errorf("%s has only %d partitions", drainedNode.Name, warmCount)
				}
				return err
			})
		}, func(ctx context.Context) error {
			_ = drainedNode.Kill(ctx) // It has exited, or is about to.
			return drainedNode.Start()
		}, "drain", drainedNode.Name),
	)
	return err
}
