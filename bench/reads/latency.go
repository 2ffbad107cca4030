package reads

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/lodestar/bench/harness"
	"example.com/lodestar/bench/load"
	"example.com/lodestar/internal/verify/localcluster"
)

const (
	otherNodeName    = "cache-r1-0"
	sentBytesMetric  = "lodestar_transfer_sent_bytes_total"
	unlimitedBytes   = 1 << 40
	snapshotsCounter = "lodestar_snapshots_total"
)

func init() {
	harness.Register(harness.Benchmark{
		Name: "latency", Summary: "Open-loop latency on one core at half the best peer's peak rate, also while donating and during a snapshot",
		Run: compareLatency,
	})
}

func compareLatency(ctx context.Context, env *harness.Env) error {
	fleetConfig := env.NewFleetConfig()
	fleetConfig.Regions = 2
	trace := load.NewTrace(fleetConfig.GetDataset(), harness.ZipfExponent)
	return runTestbed(ctx, env, 1, fleetConfig, func(b *testbed) error {
		steadyTargets := b.targets
		for _, t := range steadyTargets {
			if t.fleet == nil {
				continue
			}
			if err := b.addBusyTargets(ctx, t); err != nil {
				return err
			}
		}
		busyTargets := b.targets
		for _, request := range []shape{singleGet, pageGet} {
			if !strings.Contains(request.name, flags.Only) {
				continue
			}
			b.targets = steadyTargets
			traffic := request.makeTraffic(trace, connectionsPerCore)
			peaks, err := b.compareThroughput(ctx, request.name+", peak", traffic)
			if err != nil {
				return err
			}
			peakRate := cmp.Or(b.getBestPeer(peaks, rateFigure), peaks.GetMedian(lodestarName, rateFigure))
			traffic.RequestRate = peakRate * 1e3 / 2 / float64(request.keyCount)
			var contenders []harness.Contender
			for _, t := range busyTargets {
				contenders = append(contenders, harness.Contender{Name: t.name, Measure: func(ctx context.Context) ([]harness.Figure, error) {
					return b.measureLatency(ctx, t, traffic)
				}})
			}
			if _, err := env.Compare(ctx, fmt.Sprintf("%s, %.0f requests/s", request.name, traffic.RequestRate), contenders...); err != nil {
				return err
			}
		}
		return nil
	})
}

func (b *testbed) measureLatency(ctx context.Context, t *target, traffic load.Options) ([]harness.Figure, error) {
	s, err := b.runLoad(ctx, t, traffic)
	getMicroseconds := func(perMille int64) float64 {
		return float64(s.Latencies.GetQuantile(perMille)) / float64(time.Microsecond)
	}
	return []harness.Figure{
		{Name: "p50, µs", Value: getMicroseconds(500)}, {Name: "p99, µs", Value: getMicroseconds(990)}, {Name: "p99.9, µs", Value: getMicroseconds(999)},
		{Name: "CPU, %", Value: 100 * s.cpuTime.Seconds() / s.Elapsed.Seconds()},
		s.getDiskFigure(), {Name: "donated MB/s", Value: s.donatedBytes / 1e6 / s.Elapsed.Seconds()},
	}, err
}

// addBusyTargets adds the node of steady as a donor, and a second node that writes a full snapshot.
func (b *testbed) addBusyTargets(ctx context.Context, steady *target) error {
	donor := *steady
	recipient := donor.fleet.GetServer(otherNodeName)
	donor.name += ", donating"
	donor.prepare = func(ctx context.Context) error {
		sentBytes := donor.getMetric(ctx, sentBytesMetric)
		if err := errors.Join(recipient.WipeDisk(), recipient.Start()); err != nil {
			return err
		}
		return donor.fleet.WaitUntil(ctx, func() error {
			if donor.getMetric(ctx, sentBytesMetric) == sentBytes {
				return errors.New("the node has not started to donate")
			}
			return nil
		})
	}
	donor.finish = recipient.Kill
	if err := recipient.Kill(ctx); err != nil {
		return err
	}
	b.targets = append(slices.Clip(b.targets), &donor)

	// Most snapshots only append changes. The first after warming from a donor is a full one.
	fleetConfig := b.config
	fleetConfig.TransferRate = unlimitedBytes
	writer, err := b.addFleet(ctx, steady.name+", full snapshot", steady.executable, fleetConfig)
	if err != nil {
		return err
	}
	hasWarmed := false
	writer.prepare = func(ctx context.Context) error {
		if hasWarmed && writer.getMetric(ctx, snapshotsCounter) == 0 {
			return nil
		}
		hasWarmed = true
		nodes := []*localcluster.Process{writer.Process}
		return errors.Join(writer.Kill(ctx), writer.WipeDisk(), writer.Start(), writer.fleet.WaitUntilReady(ctx, nodes), writer.fleet.WaitUntilWarm(ctx, nodes))
	}
	return nil
}
