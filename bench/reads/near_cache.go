package reads

import (
	"context"
	"fmt"
	"path/filepath"

	"example.com/lodestar/bench/harness"
	"example.com/lodestar/bench/load"
)

const copyHitsMetric = "lodestar_gateway_copy_hits_total"

func init() {
	harness.Register(harness.Benchmark{
		Name: "gateway-skew", Summary: "MGET of 24 through a one-core gateway over 20 nodes, from uniform to Zipf 1.2, with its near cache's hit ratio", Run: compareSkews,
	})
}

func compareSkews(ctx context.Context, env *harness.Env) error {
	current, err := env.GetLodestarPath(ctx)
	if err != nil {
		return err
	}
	defer func() { env.Lodestar = current }()
	reserved, generatorCores, err := env.ReserveCores(ctx, max(len(env.Cores)*3/4, 2))
	if err != nil {
		return err
	}
	b := &testbed{env: env, config: env.NewFleetConfig(), serverCores: reserved[:1], supportCores: reserved[1:], threadCount: min(len(generatorCores), 4)}
	b.config.NodesPerRegion, b.config.GatewaysPerRegion = backendCount, 1
	for _, env.Lodestar = range append([]string{current}, flags.Baseline...) {
		fleet, err := env.StartFleet(ctx, b.config, b.assignCores(b.config, gatewayName))
		if err != nil {
			return err
		}
		b.targets = append(b.targets, &target{Server: fleet.GetServer(gatewayName), name: filepath.Base(env.Lodestar), fleet: fleet, keepsRunning: true})
	}
	for _, exponent := range []float64{0, flatZipfExponent, harness.ZipfExponent, 1.2} {
		traffic := pageGet.makeTraffic(load.NewTrace(b.config.GetDataset(), exponent).ExpandToItems(), 500)
		var contenders []harness.Contender
		for _, t := range b.targets {
			contenders = append(contenders, harness.Contender{Name: t.name, Measure: func(ctx context.Context) ([]harness.Figure, error) {
				return b.measureHits(ctx, t, traffic)
			}})
		}
		if _, err := env.Compare(ctx, fmt.Sprintf("8 items, Zipf %v", exponent), contenders...); err != nil {
			return err
		}
	}
	return nil
}

// measureHits counts the warm-up in the hit ratio, so that is a little low.
func (b *testbed) measureHits(ctx context.Context, t *target, traffic load.Options) ([]harness.Figure, error) {
	const readsMetric = "lodestar_gateway_reads_total"
	hitCount, readCount := t.getMetric(ctx, copyHitsMetric), t.getMetric(ctx, readsMetric)
	s, err := b.runLoad(ctx, t, traffic)
	hitCount, readCount = t.getMetric(ctx, copyHitsMetric)-hitCount, t.getMetric(ctx, readsMetric)-readCount
	return append(getThroughputFigures(float64(s.KeyCount), s.Elapsed, s.cpuTime), harness.Figure{Name: "hits, %", Value: 100 * hitCount / readCount}), err
}
