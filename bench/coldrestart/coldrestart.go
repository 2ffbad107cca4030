// Package coldrestart finds the highest load per cache-node core at which a
// region's cold restart still gives 99.99% fresh reads.
package coldrestart

import (
	"context"
	"fmt"
	"math"

	"example.com/lodestar/bench/harness"
)

var flags struct {
	Baseline  string  `type:"existingfile" help:"A lodestar executable of another commit, to measure alternately."`
	NodeCores int     `default:"3" help:"Cores for the 12 cache nodes: 3 gives each region one, 1 makes them all share one."`
	Items     uint64  `default:"1000000" help:"Items in the data set."`
	MinRate   float64 `default:"200000" help:"Lower end of the search, in key reads per second over the fleet."`
	MaxRate   float64 `default:"6400000" help:"Upper end of the search."`
	Steps     int     `default:"5" help:"Trials of one search, about 35 s each. Each halves the range, on a logarithmic scale."`
}

func init() {
	harness.Register(harness.Benchmark{
		Name: "coldrestart", Summary: "the highest load per core at which a region's cold restart stays 99.99% fresh",
		Flags: &flags, IsLong: true, Run: runBenchmark,
	})
}

func runBenchmark(ctx context.Context, env *harness.Env) error {
	if flags.NodeCores != 1 && flags.NodeCores != regionCount {
		return fmt.Errorf("--coldrestart-node-cores is %d, expected 1 or %d", flags.NodeCores, regionCount)
	}
	if !(flags.MinRate > 0 && flags.MinRate <= flags.MaxRate) || flags.Steps < 1 {
		return fmt.Errorf("--coldrestart-min-rate is %v, --coldrestart-max-rate is %v and --coldrestart-steps is %d, expected a positive range and count",
			flags.MinRate, flags.MaxRate, flags.Steps)
	}
	executable, err := env.GetLodestarPath(ctx)
	if err != nil {
		return err
	}
	nodeCores, _, err := env.ReserveCores(ctx, flags.NodeCores)
	if err != nil {
		return err
	}
	newContender := func(name, executable string) harness.Contender {
		return harness.Contender{Name: name, Measure: func(ctx context.Context) ([]harness.Figure, error) {
			best, err := searchHighestRate(flags.MinRate, flags.MaxRate, flags.Steps, func(readRate float64) (*trial, error) {
				result, err := runTrial(ctx, env, executable, nodeCores, readRate)
				if err == nil {
					fmt.Fprintf(env.Output, "    %s, %v\n", name, result)
				}
				return result, err
			})
			return listFigures(best), err
		}}
	}
	contenders := []harness.Contender{newContender("Lodestar", executable)}
	if flags.Baseline != "" {
		contenders = append(contenders, newContender("baseline", flags.Baseline))
	}
	_, err = env.Compare(ctx, "Highest load that passed", contenders...)
	return err
}

// searchHighestRate returns the passed trial with the highest rate, or nil if none passed.
func searchHighestRate(low, high float64, stepCount int, run func(readRate float64) (*trial, error)) (best *trial, err error) {
	for range stepCount {
		result, err := run(math.Sqrt(low * high))
		switch {
		case err != nil:
			return nil, err
		case result.isPassed():
			best, low = result, result.readRate
		default:
			high = result.readRate
		}
	}
	return best, nil
}

func listFigures(best *trial) []harness.Figure {
	const rateName = "keys/s per node core"
	if best == nil {
		return []harness.Figure{{Name: rateName}}
	}
	return []harness.Figure{
		{Name: rateName, Value: best.readRate / float64(flags.NodeCores)},
		{Name: "r1 fresh, %", Value: 100 * best.restarted.Figures["fresh"]},
		{Name: "node cores used, %", Value: 100 * best.getNodeCoresUsed() / float64(flags.NodeCores)},
	}
}
