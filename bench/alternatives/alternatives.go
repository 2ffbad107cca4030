// Package alternatives runs the main job's load, faults and checker against
// Lodestar and against two designs that a team would build on Valkey.
package alternatives

import (
	"context"
	"errors"
	"fmt"
	"time"

	"example.com/lodestar/bench/harness"
	"example.com/lodestar/internal/network/netem"
	"example.com/lodestar/internal/verify/checker"
	"example.com/lodestar/internal/verify/history"
	"example.com/lodestar/internal/verify/loadgen"
	"example.com/lodestar/internal/verify/localcluster"
	"example.com/lodestar/internal/verify/scenario"
)

const (
	originRegion = "r0"
	faultRegion  = "r1"
)

var flags struct {
	Size string `default:"full" enum:"full,small" help:"Size of the baseline scenario, whose fleet and load are used."`
}

func init() {
	harness.Register(harness.Benchmark{
		Name: "alternatives", Summary: "A cold restart and a network cut, beside cache-aside and replicated Valkey",
		Flags: &flags, IsLong: true, Run: runBenchmark,
	})
}

// system is one design, running and warm.
type system struct {
	options loadgen.Options
	// servers are the cache processes of faultRegion.
	servers          []*localcluster.Process
	blockRoutes      func([]netem.Route) error
	countOriginReads func(context.Context) (float64, error)
}

type startFunc func(context.Context, *harness.Env, localcluster.Config) (*system, error)

// fault begins, lasts for duration, and ends. Figures cover the time from its
// beginning to recoveryDuration after its end.
type fault struct {
	title                      string
	begin, end                 func(context.Context, *system) error
	duration, recoveryDuration time.Duration
}

var faults = []fault{
	{"r1 restarts empty", wipeServers, startServers, 10 * time.Second, 60 * time.Second},
	{"r1 is cut from r0", cutRegion, healRegion, 10 * time.Second, 10 * time.Second},
}

func wipeServers(ctx context.Context, s *system) (err error) {
	for _, server := range s.servers {
		err = errors.Join(err, server.Kill(ctx), server.WipeDisk())
	}
	return err
}

func startServers(_ context.Context, s *system) (err error) {
	for _, server := range s.servers {
		err = errors.Join(err, server.Start())
	}
	return err
}

func cutRegion(_ context.Context, s *system) error {
	return s.blockRoutes([]netem.Route{{From: originRegion, To: faultRegion}, {From: faultRegion, To: originRegion}})
}

func healRegion(_ context.Context, s *system) error { return s.blockRoutes(nil) }

func runBenchmark(ctx context.Context, env *harness.Env) error {
	baseline, err := scenario.Load("baseline", scenario.Size(flags.Size))
	if err != nil {
		return err
	}
	for _, f := range faults {
		newContender := func(name string, start startFunc) harness.Contender {
			return env.NewScopedContender(name, func(ctx context.Context) ([]harness.Figure, error) {
				s, err := start(ctx, env, baseline.Fleet)
				if err != nil {
					return nil, err
				}
				return measureFault(ctx, s, f, baseline)
			})
		}
		_, err := env.Compare(ctx, f.title,
			newContender("Lodestar", startLodestar), newContender("Cache-aside", startCacheAside), newContender("Replicas", startReplicas))
		if err != nil {
			return err
		}
	}
	return nil
}

// observation is the state at one instant of a run.
type observation struct {
	at          time.Time
	originReads float64
}

func measureFault(ctx context.Context, s *system, f fault, baseline *scenario.Scenario) ([]harness.Figure, error) {
	s.options.Dataset, s.options.RegionRoundTrip = baseline.Fleet.GetDataset(), baseline.Fleet.RegionRTT.Duration
	generator, err := loadgen.New(ctx, s.options)
	if err != nil {
		return nil, err
	}
	err = generator.SetMix(loadgen.Mix{
		ReadRate: baseline.Load.ReadRate * baseline.LoadScale, WriteRate: baseline.Load.WriteRate * baseline.LoadScale,
	})
	observeAfter := func(delay time.Duration) (o observation) {
		select {
		case <-time.After(time.Duration(float64(delay) * baseline.TimeScale)):
		case <-ctx.Done():
		}
		var countError error
		o.originReads, countError = s.countOriginReads(ctx)
		o.at, err = time.Now(), errors.Join(err, countError)
		return o
	}
	start := observeAfter(0)
	begin := observeAfter(10 * time.Second)
	err = errors.Join(err, f.begin(ctx, s))
	end := observeAfter(f.duration)
	err = errors.Join(err, f.end(ctx, s))
	last := observeAfter(f.recoveryDuration)
	if err := errors.Join(err, generator.Close()); err != nil {
		return nil, err
	}
	return scoreRun(generator.History(), &baseline.Fleet, start, begin, end, last)
}

func scoreRun(h *history.History, config *localcluster.Config, start, begin, end, last observation) ([]harness.Figure, error) {
	checked := checker.Check(h, checker.Options{Dataset: config.GetDataset(), StaleFamilies: config.GetStaleFamilies()})
	if verdict := checked.Verdicts[checker.Durability]; !verdict.Holds() {
		return nil, fmt.Errorf("a reply was wrong: %v", verdict)
	}
	score := func(from, to observation) history.Score {
		return h.Score(history.Filter{From: from.at, To: to.at, Regions: []string{faultRegion}})
	}
	during, after := score(begin, end), score(end, last)
	figures := []harness.Figure{
		{Name: "% answered before", Value: 100 * score(start, begin).GetShare(history.Fresh)},
		{Name: "% during", Value: 100 * during.GetShare(history.Fresh)},
		{Name: "% after", Value: 100 * after.GetShare(history.Fresh)},
		{Name: "% of writes", Value: 100 * during.Counts.Add(after.Counts).GetShare(history.Acknowledged)},
		{Name: "Origin reads", Value: last.originReads - begin.originReads},
		{Name: "Stale reads", Value: float64(checked.Verdicts[checker.BoundedStaleness].ViolationCount)},
		{Name: "Greatest staleness, s", Value: checked.MaxStaleness.Seconds()},
	}
	if duration, isWarm := after.FindRecovery(history.Local, 0.99); isWarm {
		figures = append(figures, harness.Figure{Name: "99% local, s", Value: duration.Seconds()})
	}
	return figures, nil
}
