package reads

import (
	"context"
	"fmt"
	"strings"
	"time"

	"example.com/lodestar/bench/harness"
	"example.com/lodestar/bench/load"
	"example.com/lodestar/internal/config"
)

const (
	pipelineDepth      = 32
	pageKeyCount       = 24
	connectionsPerCore = 50

	rateFigure       = "k keys/s"
	efficiencyFigure = "k keys/CPU-s"
	diskFigure       = "snapshot MB/s"
)

var readCostFlags struct {
	PageKeys   int     `default:"24" help:"Keys of an MGET. Its request must fit in one packet, and its reply in a socket's buffer."`
	ValueBytes int     `help:"The size of every value, from 8. The default is the sizes of the base data set."`
	Skew       float64 `default:"0.99" help:"The Zipf exponent of the reads; 0 is uniform."`
}

func init() {
	harness.Register(harness.Benchmark{Name: "reads", Summary: "GET, pipelined GET and MGET throughput", Flags: &flags, Run: compareReads})
	harness.Register(harness.Benchmark{Name: "read-cost", Summary: "Keys per CPU-second on one core, beside 2,000 writes/s of distinct keys, and those of the system calls alone", Flags: &readCostFlags, Run: compareReadCost})
	harness.Register(harness.Benchmark{Name: "sizes", Summary: "GET throughput with values from 16 B to 1 MiB", Run: compareValueSizes})
	harness.Register(harness.Benchmark{Name: "connections", Summary: "Throughput with 1 to 10,000 connections", Run: compareConnectionCounts})
}

func (s *sample) getDiskFigure() harness.Figure {
	return harness.Figure{Name: diskFigure, Value: float64(s.diskBytes) / 1e6 / s.Elapsed.Seconds()}
}

func (b *testbed) newThroughputContender(name string, t *target, traffic load.Options) harness.Contender {
	return harness.Contender{Name: name, Measure: func(ctx context.Context) ([]harness.Figure, error) {
		s, err := b.runLoad(ctx, t, traffic)
		return append(getThroughputFigures(float64(s.KeyCount), s.Elapsed, s.cpuTime), s.getDiskFigure()), err
	}}
}

// compareThroughput runs contenders, and a closed loop against every target. It returns nil if --reads-only excludes title.
func (b *testbed) compareThroughput(ctx context.Context, title string, traffic load.Options, contenders ...harness.Contender) (*harness.Results, error) {
	if !strings.Contains(title, flags.Only) {
		return nil, nil
	}
	for _, t := range b.targets {
		contenders = append(contenders, b.newThroughputContender(t.name, t, traffic))
		if t.fleet != nil && traffic.Command == load.MultiGet {
			versioned := traffic
			versioned.Command = load.VersionedMulti
			contenders = append(contenders, b.newThroughputContender(t.name+", LS.MGET", t, versioned))
		}
	}
	results, err := b.env.Compare(ctx, title, contenders...)
	if err == nil {
		b.printRatios(results)
	}
	return results, err
}

func getThroughputFigures(keyCount float64, elapsed, cpuTime time.Duration) []harness.Figure {
	return []harness.Figure{{Name: rateFigure, Value: keyCount / 1e3 / elapsed.Seconds()}, {Name: efficiencyFigure, Value: keyCount / 1e3 / cpuTime.Seconds()}}
}

func (b *testbed) printRatios(results *harness.Results) {
	if flags.Peers {
		fmt.Fprintf(b.env.Output, "Lodestar / best peer: %.2f in keys/s, %.2f in keys per CPU-second.\n\n",
			results.GetMedian(lodestarName, rateFigure)/b.getBestPeer(results, rateFigure),
			results.GetMedian(lodestarName, efficiencyFigure)/b.getBestPeer(results, efficiencyFigure))
	}
}

// shape is a kind of request.
type shape struct {
	name     string
	command  load.Command
	keyCount int
}

var (
	singleGet    = shape{"unpipelined GET", load.Get, 1}
	pipelinedGet = shape{"GET at depth 32", load.Get, pipelineDepth}
	pageGet      = shape{"MGET of 24", load.MultiGet, pageKeyCount}
)

func (s shape) makeTraffic(trace *load.Trace, connectionCount int) load.Options {
	return load.Options{WriteRate: flags.WriteRate, Trace: trace, Command: s.command, KeysPerRequest: s.keyCount, ConnectionCount: connectionCount}
}

func compareReads(ctx context.Context, env *harness.Env) error {
	config := env.NewFleetConfig()
	traces := map[string]*load.Trace{"Zipf": load.NewTrace(config.GetDataset(), harness.ZipfExponent), "uniform": load.NewTrace(config.GetDataset(), 0)}
	for _, coreCount := range flags.CoreCounts {
		err := runTestbed(ctx, env, coreCount, config, func(b *testbed) error {
			for _, request := range []shape{pipelinedGet, pageGet, singleGet} {
				for _, traceName := range []string{"Zipf", "uniform"} {
					title := fmt.Sprintf("%s, %s, %d-core", request.name, traceName, coreCount)
					if _, err := b.compareThroughput(ctx, title, request.makeTraffic(traces[traceName], connectionsPerCore*coreCount)); err != nil {
						return err
					}
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func compareReadCost(ctx context.Context, env *harness.Env) error {
	fleetConfig := env.NewFleetConfig()
	if size := readCostFlags.ValueBytes; size > 0 {
		fleetConfig.ValueSizes = config.ValueSizes{Price: size, Stock: size, Catalog: size}
		fleetConfig.CacheMemory += config.ByteSize(env.Items * 4 * uint64(size))
	}
	trace := load.NewTrace(fleetConfig.GetDataset(), readCostFlags.Skew)
	page := shape{fmt.Sprintf("MGET of %d", readCostFlags.PageKeys), load.MultiGet, readCostFlags.PageKeys}
	return runTestbed(ctx, env, 1, fleetConfig, func(b *testbed) error {
		for _, request := range []shape{pipelinedGet, page, singleGet} {
			traffic := request.makeTraffic(trace, 64)
			traffic.WriteRate, traffic.HasUniformWrites = 2000, true
			roofline, err := b.startRoofline(ctx, traffic)
			if err != nil {
				return err
			}
			if _, err := b.compareThroughput(ctx, request.name, traffic, roofline); err != nil {
				return err
			}
		}
		return nil
	})
}

// compareValueSizes keeps the data set at about 100 bytes per --items.
func compareValueSizes(ctx context.Context, env *harness.Env) error {
	const entryOverheadBytes = 32
	for _, row := range []struct{ valueBytes, depth int }{
		{16, pipelineDepth}, {256, pipelineDepth}, {4 << 10, pipelineDepth}, {64 << 10, 2}, {64 << 10, pipelineDepth}, {1 << 20, 1}, {1 << 20, 8},
	} {
		valueBytes, request := row.valueBytes, shape{command: load.Get, keyCount: row.depth}
		title := fmt.Sprintf("%d B values, GET at depth %d", valueBytes, request.keyCount)
		if !strings.Contains(title, flags.Only) {
			continue
		}
		fleetConfig := env.NewFleetConfig()
		fleetConfig.Items = max(env.Items*100/uint64(3*(valueBytes+entryOverheadBytes)), 1)
		fleetConfig.ValueSizes = config.ValueSizes{Price: valueBytes, Stock: valueBytes, Catalog: valueBytes}
		fleetConfig.CacheMemory += config.ByteSize(3 * valueBytes)
		traffic := request.makeTraffic(load.NewTrace(fleetConfig.GetDataset(), harness.ZipfExponent), connectionsPerCore)
		// The written bytes per second stay the same from 256 B up.
		traffic.WriteRate = flags.WriteRate * min(256/float64(valueBytes), 1)
		err := runTestbed(ctx, env, 1, fleetConfig, func(b *testbed) error {
			_, err := b.compareThroughput(ctx, title, traffic)
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func compareConnectionCounts(ctx context.Context, env *harness.Env) error {
	config := env.NewFleetConfig()
	config.CacheMemory = max(config.CacheMemory, 2<<30) // The limit on connections follows from it.
	trace := load.NewTrace(config.GetDataset(), harness.ZipfExponent)
	return runTestbed(ctx, env, 1, config, func(b *testbed) error {
		for _, request := range []shape{singleGet, pipelinedGet} {
			// With the one that writes, the last count is a node's default limit.
			for _, connectionCount := range []int{1, 1000, 9999} {
				title := fmt.Sprintf("%s, %d connections", request.name, connectionCount)
				if _, err := b.compareThroughput(ctx, title, request.makeTraffic(trace, connectionCount)); err != nil {
					return err
				}
			}
		}
		return nil
	})
}
