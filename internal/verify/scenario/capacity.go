package scenario

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/verify/history"
	"example.com/lodestar/internal/verify/loadgen"
)

const (
	// A load is served if servedShare of a probe's reads are fresh.
	probeDuration = 3 * time.Second
	servedShare   = 0.999
	// The search ends when the least load that failed is within capacityPrecision times the most that was served.
	capacityPrecision = 1.1
	// maxProbeFactor bounds the search, in both directions, as a factor on the scenario's load.
	maxProbeFactor = 64
)

// applyCapacityShare scales the load to Scenario.CapacityShare of the fleet's capacity.
func (r *run) applyCapacityShare(ctx context.Context) (err error) {
	if r.scenario.CapacityShare == 0 || r.scenario.Size == SizeSmall {
		return nil
	}
	capacity := r.scenario.Capacity
	r.peakRate = capacity
	if capacity == 0 {
		if capacity, err = r.measureCapacity(ctx); err != nil {
			return fmt.Errorf("measure the capacity: %w", err)
		}
	}
	r.scenario.LoadScale = r.scenario.CapacityShare * capacity / r.scenario.Load.ReadRate
	r.capacityNote = fmt.Sprintf("Capacity %.0f key reads/s, peak %.0f fresh/s; the base load is %.0f/s.", capacity, r.peakRate, r.scenario.CapacityShare*capacity)
	r.printer.printLine("%s", r.capacityNote)
	return nil
}

// measureCapacity returns the most key reads per second that the fleet serves. It doubles or halves the load, and then bisects.
func (r *run) measureCapacity(ctx context.Context) (float64, error) {
	defer r.generator.SetLoadFactor(1)
	served, failed := 0.0, math.Inf(1)
	for factor := 1.0; failed > capacityPrecision*served; {
		if factor > maxProbeFactor || factor < 1.0/maxProbeFactor {
			return 0, fmt.Errorf("it is not within a factor of %d of the scenario's load", maxProbeFactor)
		}
		isServed, err := r.probeLoad(ctx, factor)
		if err != nil {
			return 0, err
		}
		if isServed {
			served, factor = factor, min(2*factor, math.Sqrt(factor*failed))
		} else {
			failed, factor = factor, max(factor/2, math.Sqrt(factor*served))
		}
	}
	return served * r.scenario.getMix(loadgen.Mix{}).ReadRate, nil
}

// probeLoad offers factor times the load, and then none until the fleet has settled.
func (r *run) probeLoad(ctx context.Context, factor float64) (isServed bool, err error) {
	ctx, cancel := withTimeout(ctx, stepTimeout)
	defer cancel()
	earlier := r.history.GetTotals()
	r.generator.SetLoadFactor(factor)
	if err := errors.Join(
		r.generator.SetMix(r.scenario.getMix(loadgen.Mix{})), clock.Sleep(ctx, probeDuration),
		r.generator.SetMix(loadgen.Mix{}), r.generator.Flush(ctx), r.probeNodes(ctx, r.getRunning(servingRoles...)),
	); err != nil {
		return false, err
	}
	counts := r.history.GetTotals().Sub(earlier)
	r.peakRate = max(r.peakRate, float64(counts[history.Fresh])/probeDuration.Seconds())
	r.printer.printLine("Probe at %7.0f key reads/s: %s fresh", float64(counts[history.Reads])/probeDuration.Seconds(), formatPercentage(counts, history.Fresh))
	if counts.GetShare(history.Fresh) >= servedShare {
		return true, nil
	}
	// Clients and nodes remember an overload for a moment.
	return false, clock.Sleep(ctx, probeDuration)
}
