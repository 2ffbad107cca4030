package reads

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"example.com/lodestar/bench/harness"
	"example.com/lodestar/bench/load"
)

const sidecarName = "sidecar-r0-0"

func init() {
	harness.Register(harness.Benchmark{
		Name: "sidecar", Summary: "Latency, throughput and memory through a sidecar, beside a client of its gateway", Run: compareSidecar,
	})
}

func compareSidecar(ctx context.Context, env *harness.Env) error {
	if _, err := env.GetLodestarPath(ctx); err != nil {
		return err
	}
	reserved, generatorCores, err := env.ReserveCores(ctx, max(len(env.Cores)*3/4, 3))
	if err != nil {
		return err
	}
	b := &testbed{env: env, config: env.NewFleetConfig(), serverCores: reserved[:1], supportCores: reserved[2:], threadCount: min(len(generatorCores), 2)}
	b.config.NodesPerRegion, b.config.GatewaysPerRegion, b.config.SidecarsPerRegion = 4, 1, 1
	coresByName := b.assignCores(b.config, gatewayName)
	coresByName[sidecarName] = reserved[1:2]
	fleet, err := env.StartFleet(ctx, b.config, coresByName)
	if err != nil {
		return err
	}
	for _, name := range []string{gatewayName, sidecarName} {
		b.targets = append(b.targets, &target{Server: fleet.GetServer(name), name: name, fleet: fleet, keepsRunning: true})
	}
	uniform, zipf := load.NewTrace(b.config.GetDataset(), 0).ExpandToItems(), load.NewTrace(b.config.GetDataset(), harness.ZipfExponent).ExpandToItems()
	for _, row := range []struct {
		request shape
		trace   *load.Trace
		name    string
		// rate is 0 for a closed loop.
		rate float64
	}{
		{singleGet, uniform, "uniform", lightPageRate}, {pageGet, uniform, "uniform", lightPageRate},
		{pageGet, zipf, "Zipf", 5000}, {pageGet, zipf, "Zipf", 0},
	} {
		title, traffic := fmt.Sprintf("%s, %s, %.0f requests/s", row.request.name, row.name, row.rate), row.request.makeTraffic(row.trace, 100)
		if traffic.RequestRate, traffic.WriteRate = row.rate, 0; row.rate == 0 {
			title = strings.Replace(title, "0 requests/s", "peak", 1)
		}
		var contenders []harness.Contender
		for _, t := range b.targets {
			contenders = append(contenders, harness.Contender{Name: t.name, Measure: func(ctx context.Context) ([]harness.Figure, error) {
				return b.measureProxy(ctx, t, traffic)
			}})
		}
		if _, err := env.Compare(ctx, title, contenders...); err != nil {
			return err
		}
	}
	return nil
}

func (b *testbed) measureProxy(ctx context.Context, t *target, traffic load.Options) ([]harness.Figure, error) {
	s, loadError := b.runLoad(ctx, t, traffic)
	residentBytes, err := t.GetResidentBytes()
	figures := getThroughputFigures(float64(s.KeyCount), s.Elapsed, s.cpuTime)
	if traffic.RequestRate > 0 {
		figures = []harness.Figure{
			{Name: "p50, µs", Value: float64(s.Latencies.GetQuantile(500)) / float64(time.Microsecond)},
			{Name: "p99, µs", Value: float64(s.Latencies.GetQuantile(990)) / float64(time.Microsecond)},
		}
	}
	return append(figures, harness.Figure{Name: "resident MiB", Value: float64(residentBytes) / (1 << 20)}), errors.Join(loadError, err)
}
