package flow

import (
	"math"
	"time"

	"example.com/lodestar/internal/clock"
)

// journal/decisions/spare-capacity.md has the measurements behind these values.
const (
	// SpareSampleInterval is the time between calls of SpareRate.RecordSample that the gains assume.
	SpareSampleInterval = 25 * time.Millisecond
	// In each sample, the rate's logarithm changes by a gain times the delay's relative distance
	// from its target. searchGain applies after searchSampleCount samples without a queue.
	trackingGain      = 0.008
	searchGain        = 0.2
	searchSampleCount = 20
	// A change of the delay by dampingDelay changes the rate by a factor of e.
	dampingDelay = 120 * time.Millisecond
	// After overloadSampleCount consecutive samples above 1.5 times the target, the search restarts at half of the initial rate.
	overloadSampleCount = 16
	// maxUnusedRatio is the ratio of the rate to its throughput at which it stops rising.
	maxUnusedRatio = 2
)

// SpareRate paces bulk traffic at the capacity that other traffic leaves. It is a
// proportional-integral controller of the queue delay. What a stall takes from the rate
// returns when the stall ends, so unlike Controller it needs no high MinRate on a noisy host.
type SpareRate struct {
	bytePacer
	// standingDelay is the lesser of the last two samples, of which lastDelay is the later.
	standingDelay, lastDelay time.Duration
	// emptySampleCount is the number of samples since the last that found a queue.
	emptySampleCount int
	// lateSampleCount is the number of consecutive samples that count towards overloadSampleCount.
	lateSampleCount int
	restartRate     float64
}

// NewSpareRate starts at initialRate.
func NewSpareRate(now clock.Instant, limits Limits, initialRate float64) SpareRate {
	return SpareRate{bytePacer: newBytePacer(now, limits, initialRate), emptySampleCount: searchSampleCount, restartRate: initialRate / 2}
}

// RecordSample adjusts the rate. A process that serves no requests has none to delay, and uses MaxRate.
func (r *SpareRate) RecordSample(now clock.Instant, queueDelay time.Duration, isServing bool) {
	sample := r.endSample(now)
	if !isServing {
		r.setRate(r.limits.MaxRate)
		return
	}
	factor := math.Exp(r.recordDelay(min(queueDelay, MaxQueueDelay)))
	// A short delay says nothing about a rate far above the throughput, and lowering that rate has no effect.
	testedRate := maxUnusedRatio * max(r.throughput, sample.throughput)
	if r.lateSampleCount >= overloadSampleCount {
		testedRate = min(testedRate, r.restartRate)
	}
	if r.standingDelay > r.limits.TargetDelay {
		r.setRate(min(r.rate, testedRate) * factor)
	} else {
		r.setRate(min(r.rate*factor, max(r.rate, testedRate)))
	}
}

// recordDelay returns the change of the rate's logarithm.
func (r *SpareRate) recordDelay(queueDelay time.Duration) float64 {
	previousDelay, emptyDelay := r.standingDelay, r.limits.TargetDelay*3/4
	r.standingDelay, r.lastDelay = min(queueDelay, r.lastDelay), queueDelay
	r.emptySampleCount++
	if r.standingDelay > emptyDelay {
		r.emptySampleCount = 0
	}
	r.lateSampleCount++
	if queueDelay <= r.limits.TargetDelay*3/2 {
		r.lateSampleCount = 0
	}
	gain := trackingGain
	if r.emptySampleCount >= searchSampleCount && queueDelay <= emptyDelay {
		gain = searchGain
	}
	distance := 1 - float64(r.standingDelay)/float64(r.limits.TargetDelay)
	return gain*distance - float64(r.standingDelay-previousDelay)/float64(dampingDelay)
}
