package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/verify/sim"
)

// maxListedSeeds bounds the failing seeds that the final error names.
const maxListedSeeds = 20

const heapBytesPerWorker = 256 << 20

type simulateCommand struct {
	Seed           uint64              `default:"1" help:"First seed."`
	Count          uint64              `default:"1000" help:"Number of consecutive seeds. They run on GOMAXPROCS cores."`
	Shards         keyspace.ShardCount `default:"1" help:"Number of shards, each with the servers and cache nodes that the seed draws."`
	Database       bool                `help:"Put the fleet in front of an in-memory database that applications also write directly."`
	OriginReplicas bool                `help:"Give each origin two or three replicas, and add failovers to the faults."`
	Trace          bool                `xor:"mode" help:"Run only --seed, and print every message, operation, log line and fault."`
	Nodes          int                 `xor:"mode" help:"Run one fleet of this many cache nodes, and report its control traffic."`
}

func (c *simulateCommand) Run(ctx context.Context) error {
	switch {
	case c.Trace:
		output := bufio.NewWriter(os.Stdout)
		result := c.buildOptions().RunSeed(c.Seed, output)
		_, _ = fmt.Fprint(output, result) // Flush reports the error
		return errors.Join(output.Flush(), checkResult(result))
	case c.Nodes != 0 && c.Database:
		return errors.New("--nodes runs on the simulated origin: omit --database")
	case c.Nodes != 0 && c.OriginReplicas:
		return errors.New("--nodes runs a single origin: omit --origin-replicas")
	case c.Nodes != 0 && c.Shards > 1:
		return errors.New("--nodes reports the traffic within one shard: omit --shards, and give the size of a shard")
	case c.Nodes != 0:
		report, err := sim.RunScale(c.Seed, c.Nodes)
		if err != nil {
			return fmt.Errorf("--nodes: %w", err)
		}
		fmt.Print(report)
		return checkResult(report.Result)
	case c.Count == 0:
		return errors.New("--count is 0, expected at least 1")
	default:
		return c.runBatch(ctx)
	}
}

func (c *simulateCommand) buildOptions() *sim.BatchOptions {
	return &sim.BatchOptions{
		FirstSeed: c.Seed, SeedCount: c.Count, ShardCount: c.Shards, HasDatabase: c.Database, HasStandbys: c.OriginReplicas, WorkerCount: runtime.GOMAXPROCS(0),
		OnFailure: func(result *sim.Result) { fmt.Print(result) },
	}
}

func (c *simulateCommand) runBatch(ctx context.Context) error {
	// A seed's live heap is a few MiB, so the default would collect constantly.
	debug.SetGCPercent(800)
	// The runtime's list of sync.Pools keeps a finished seed reachable for two collections,
	// so without a limit each collection would raise the target of the next.
	debug.SetMemoryLimit(int64(runtime.GOMAXPROCS(0)) * heapBytesPerWorker)
	summary := sim.RunBatch(ctx, *c.buildOptions())
	fmt.Print(summary)
	if failed := summary.FailedSeeds; len(failed) > 0 {
		return fmt.Errorf("%d seeds failed, first %v; replay one with the same flags and --seed N --trace", len(failed), failed[:min(len(failed), maxListedSeeds)])
	}
	if ctx.Err() != nil {
		return fmt.Errorf("interrupted after %d of %d seeds", summary.SeedCount, c.Count)
	}
	return nil
}

func checkResult(result *sim.Result) error {
	if len(result.Violations) > 0 {
		return fmt.Errorf("seed %d failed", result.Seed)
	}
	return nil
}
