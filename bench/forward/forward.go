// Package forward measures reads that a node must fetch from another node.
package forward

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/prometheus/procfs"

	"example.com/lodestar/bench/harness"
	"example.com/lodestar/internal/keyspace"
)

const regionRoundTrip = 30 * time.Millisecond

var flags struct {
	Cores int `default:"1" help:"Cores of the asking node, and of the answering one."`
	Rate  int `default:"200000" help:"Key reads per second that are offered to the node."`
}

func init() {
	harness.Register(harness.Benchmark{Name: "forward", Summary: "forwarded and peer reads", Flags: &flags, Run: runBenchmark})
}

func runBenchmark(ctx context.Context, env *harness.Env) error {
	if _, err := env.GetLodestarPath(ctx); err != nil {
		return err
	}
	cores, _, err := env.ReserveCores(ctx, 2*flags.Cores)
	if err != nil {
		return err
	}
	if err := env.RunScoped(func() error { return measureForwardedReads(ctx, env, cores) }); err != nil {
		return err
	}
	return measurePeerReads(ctx, env, cores)
}

// measureForwardedReads sends a node only the keys that the region's other node owns.
func measureForwardedReads(ctx context.Context, env *harness.Env, cores harness.Cores) error {
	config := env.NewFleetConfig()
	config.NodesPerRegion = 2
	fleet, err := env.StartFleet(ctx, config, map[string]harness.Cores{"cache-r0-0": cores[:flags.Cores], "cache-r0-1": cores[flags.Cores:]})
	if err != nil {
		return err
	}
	asking, answering := fleet.GetServer("cache-r0-0"), fleet.GetServer("cache-r0-1")
	driver, err := connectDriver(ctx, asking.Address, config.GetDataset())
	if err != nil {
		return err
	}
	defer driver.conn.Close()
	placementMap, err := driver.queryPlacement()
	if err != nil {
		return err
	}
	owners := placementMap.FindRegion("r0").Owners
	driver.selectsKey = func(key []byte) bool {
		return placementMap.Nodes[owners[keyspace.PartitionCount(config.Partitions).LocateKey(key)]].Name == answering.Name
	}
	return compareRates(ctx, env, "Forwarded to the region's owner", driver, asking, answering)
}

// measurePeerReads reads each key once on an empty node, which fetches it from
// another region and stores it. The bulk transfer is too slow to supply keys.
func measurePeerReads(ctx context.Context, env *harness.Env, cores harness.Cores) error {
	config := env.NewFleetConfig()
	config.Regions, config.RegionRTT.Duration, config.TransferRate = 2, regionRoundTrip, 64<<10
	fleet, err := env.StartFleet(ctx, config, map[string]harness.Cores{"cache-r1-0": cores[:flags.Cores], "cache-r0-0": cores[flags.Cores:]})
	if err != nil {
		return err
	}
	asking, answering := fleet.GetServer("cache-r1-0"), fleet.GetServer("cache-r0-0")
	if err := errors.Join(asking.Kill(ctx), asking.WipeDisk(), asking.Start(), fleet.WaitUntilReady(ctx, fleet.GetProcesses())); err != nil {
		return err
	}
	driver, err := connectDriver(ctx, asking.Address, config.GetDataset())
	if err != nil {
		return err
	}
	defer driver.conn.Close()
	return compareRates(ctx, env, fmt.Sprintf("Fetched from a region %v away", regionRoundTrip), driver, asking, answering)
}

func compareRates(ctx context.Context, env *harness.Env, title string, d *driver, asking, answering *harness.Server) error {
	newContender := func(rate int, keysPerPage uint64) harness.Contender {
		return harness.Contender{Name: fmt.Sprintf("%d keys/s offered, %d at a time", rate, keysPerPage), Measure: func(context.Context) ([]harness.Figure, error) {
			before := [...]usage{readUsage(asking), readUsage(answering)}
			result, err := d.offerReads(rate, keysPerPage, env.Duration)
			after := [...]usage{readUsage(asking), readUsage(answering)}
			keyCount := float64(result.fetchedCount)
			return []harness.Figure{
				{Name: "fetched keys/s", Value: keyCount / result.elapsed.Seconds()},
				{Name: "asking node: keys per CPU-second", Value: keyCount / (after[0].cpuTime - before[0].cpuTime).Seconds()},
				{Name: "answering node: keys per CPU-second", Value: keyCount / (after[1].cpuTime - before[1].cpuTime).Seconds()},
				{Name: "asking node: writes/s", Value: float64(after[0].writeCount-before[0].writeCount) / result.elapsed.Seconds()},
				{Name: "answering node: keys per write", Value: keyCount / float64(after[1].writeCount-before[1].writeCount)},
				{Name: "p99, ms", Value: result.p99.Seconds() * 1000},
			}, errors.Join(err, before[0].err, before[1].err, after[0].err, after[1].err)
		}}
	}
	// The lower rate is that of a node of the reference fleet, whose share of a page is one item.
	_, err := env.Compare(ctx, title, newContender(15_000, 3), newContender(flags.Rate, 24))
	return err
}

type usage struct {
	cpuTime time.Duration
	// writeCount counts write system calls of every purpose.
	writeCount uint64
	err        error
}

func readUsage(server *harness.Server) usage {
	process, err := procfs.NewProc(server.GetLatestPID())
	if err != nil {
		return usage{err: err}
	}
	counts, err := process.IO()
	return usage{server.GetCPUTime(), counts.SyscW, err}
}
