package flow

import (
	"time"

	"example.com/lodestar/internal/clock"
)

// journal/bulk-transfer.md has the measurements behind these values.
const (
	// SampleInterval is the time between calls of RecordSample that the factors assume.
	SampleInterval = 50 * time.Millisecond
	// Unlimited is a rate above any link's speed.
	Unlimited = 1 << 40
	// The factors by which one sample changes a rate.
	slowStartFactor   = 1.06
	increaseFactor    = 1.015
	maxDecreaseFactor = 0.8
	minDecreaseFactor = 0.5
	// maxHeadroom is the ratio of a rate to its throughput above which it is not the limit.
	maxHeadroom = 1.25
)

// Limits configures a Controller. All rates are in bytes per second.
type Limits struct {
	// MaxRate takes precedence over MinRate.
	MinRate, MaxRate float64
	// TargetDelay is the delay of small messages above which the rate falls.
	TargetDelay time.Duration
	// MaxCredit is how long unused rate carries over.
	MaxCredit time.Duration
}

// Controller paces one class of bulk traffic. Its rate rises while it is the
// limit, and falls when small messages are delayed.
type Controller struct {
	limits Limits
	rate   float64
	// hasDecreased ends the slow start.
	hasDecreased bool
	// busyUntil is when the bytes so far have been paid for at the rate.
	busyUntil clock.Instant

	// byteCount and wasLimited describe the time since sampledAt.
	sampledAt  clock.Instant
	byteCount  int
	wasLimited bool
	throughput float64
}

// NewController starts at limits.MinRate.
func NewController(now clock.Instant, limits Limits) Controller {
	c := Controller{limits: limits, busyUntil: now.Add(-limits.MaxCredit), sampledAt: now}
	c.SetMinRate(limits.MinRate)
	return c
}

// SetMinRate replaces Limits.MinRate.
func (c *Controller) SetMinRate(minRate float64) {
	c.limits.MinRate = minRate
	c.rate = min(max(c.rate, minRate), c.limits.MaxRate)
}

// IsPaidFor reports whether all charged bytes have been paid for at now.
func (c *Controller) IsPaidFor(now clock.Instant) bool { return now >= c.busyUntil }

// GetRate returns the rate.
func (c *Controller) GetRate() float64 { return c.rate }

// GetThroughput returns the smoothed rate that the traffic has achieved.
func (c *Controller) GetThroughput() float64 { return c.throughput }

// GetActiveRate returns the rate, or 0 if chunks have stopped.
func (c *Controller) GetActiveRate() float64 {
	if c.throughput < 1 {
		return 0
	}
	return c.rate
}

// GetWait returns how long a chunk that is ready at now must wait.
func (c *Controller) GetWait(now clock.Instant) time.Duration {
	wait := max(c.busyUntil.Sub(now), 0)
	c.wasLimited = c.wasLimited || wait > 0
	return wait
}

// ChargeBytes pays for byteCount, or refunds it if it is negative.
func (c *Controller) ChargeBytes(now clock.Instant, byteCount int) {
	c.byteCount += byteCount
	c.busyUntil = max(c.busyUntil, now.Add(-c.limits.MaxCredit)).Add(time.Duration(float64(byteCount) / c.rate * float64(time.Second)))
}

// RecordSample adjusts the rate. A process that serves no requests has none to delay, and uses MaxRate.
func (c *Controller) RecordSample(now clock.Instant, queueDelay time.Duration, isServing bool) {
	if elapsed := now.Sub(c.sampledAt); elapsed > 0 {
		c.throughput += (float64(c.byteCount)/elapsed.Seconds() - c.throughput) / 4
	}
	switch {
	case !isServing:
		c.rate, c.hasDecreased = c.limits.MaxRate, false
	case queueDelay > c.limits.TargetDelay:
		// A rate far above the throughput would take many samples to have an effect.
		factor := min(max(float64(c.limits.TargetDelay)/float64(queueDelay), minDecreaseFactor), maxDecreaseFactor)
		c.rate, c.hasDecreased = min(c.rate, maxHeadroom*c.throughput)*factor, true
	case !c.wasLimited || c.rate > maxHeadroom*c.throughput:
		// Something else is the limit, so a short delay says nothing about a higher rate.
	case c.hasDecreased:
		c.rate *= increaseFactor
	default:
		c.rate *= slowStartFactor
	}
	c.rate = min(max(c.rate, c.limits.MinRate), c.limits.MaxRate)
	c.sampledAt, c.byteCount, c.wasLimited = now, 0, false
}
