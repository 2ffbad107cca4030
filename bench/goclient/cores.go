package goclient

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"

	"example.com/lodestar/bench/harness"
	"example.com/lodestar/client"
	"example.com/lodestar/internal/verify/loadgen/schedule"
)

const (
	scalingNodeCount = 20
	pageKeyCount     = 24
	// callersPerCore keeps a core busy although each page waits for a round.
	callersPerCore = 400
)

var scalingFlags struct {
	Counts []int `default:"1,4,8" help:"The client's core counts."`
}

func init() {
	harness.Register(harness.Benchmark{
		Name: "client-cores", Summary: "MGet of 24 by one Go client over 20 nodes, by the client's core count", Flags: &scalingFlags, Run: compareCoreCounts,
	})
}

func compareCoreCounts(ctx context.Context, env *harness.Env) error {
	for _, coreCount := range scalingFlags.Counts {
		if err := env.RunScoped(func() error { return measureClosedLoop(ctx, env, coreCount) }); err != nil {
			return err
		}
	}
	return nil
}

func measureClosedLoop(ctx context.Context, env *harness.Env, coreCount int) error {
	config := env.NewFleetConfig()
	config.NodesPerRegion = scalingNodeCount
	fleet, err := startFleet(ctx, env, config, coreCount)
	if err != nil {
		return err
	}
	own, err := client.New(ctx, client.Options{Addrs: []string{fleet.GetServer("cache-r0-0").Address}})
	if err != nil {
		return err
	}
	defer own.Close()
	calls := drawCalls(config.GetDataset(), pageKeyCount)
	_, err = env.Compare(ctx, "Pages of 8 items", harness.Contender{
		Name: fmt.Sprintf("%d-core client", coreCount),
		Measure: func(ctx context.Context) ([]harness.Figure, error) {
			before := harness.GetCPUTime(os.Getpid())
			callCount, err := schedule.MeasureClosedLoop(ctx, callersPerCore*coreCount, env.Duration, func(_ int, random *rand.Rand) error {
				return readWithGoClient(ctx, own, &calls[random.IntN(len(calls))])
			})
			cpuTime, keyCount := harness.GetCPUTime(os.Getpid())-before, float64(callCount*pageKeyCount)
			return []harness.Figure{{Name: "k keys/s", Value: keyCount / 1e3 / env.Duration.Seconds()}, {Name: "CPU per key, ns", Value: float64(cpuTime) / keyCount}}, err
		},
	})
	return err
}
