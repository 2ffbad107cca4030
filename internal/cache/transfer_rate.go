package cache

import (
	"time"

	"example.com/lodestar/internal/clock"
)

// journal/bulk-transfer.md has the measurements behind these values.
const (
	// targetQueueDelay is the delay of small messages above which a rate falls.
	targetQueueDelay = 10 * time.Millisecond
	// The factors by which one sample changes a rate.
	slowStartFactor   = 1.06
	increaseFactor    = 1.015
	maxDecreaseFactor = 0.8
	minDecreaseFactor = 0.5
	// maxHeadroom is the ratio of a rate to its throughput above which it is not the limit.
	maxHeadroom = 1.25
)

// rateController paces one direction of a node's bulk transfers. Its rate rises
// while it is the limit, and falls when the node's small messages are delayed.
// All rates are in bytes per second.
type rateController struct {
	minRate, maxRate, rate float64
	// hasDecreased ends the slow start.
	hasDecreased bool
	// maxCredit is how long unused rate carries over.
	maxCredit time.Duration
	// busyUntil is when the bytes so far have been paid for at the rate.
	busyUntil clock.Instant

	// byteCount and wasLimited describe the time since sampledAt.
	sampledAt  clock.Instant
	byteCount  int
	wasLimited bool
	// throughput is the smoothed rate that the transfers have achieved.
	throughput float64
}

// newRateController starts at minRate. maxRate takes precedence over minRate.
func newRateController(now clock.Instant, minRate, maxRate float64, maxCredit time.Duration) rateController {
	minRate = min(minRate, maxRate)
	return rateController{minRate: minRate, maxRate: maxRate, rate: minRate, maxCredit: maxCredit, busyUntil: now.Add(-maxCredit), sampledAt: now}
}

// getActiveRate returns the rate, or 0 if chunks have stopped.
func (c *rateController) getActiveRate() float64 {
	if c.throughput < 1 {
		return 0
	}
	return c.rate
}

// getWait returns how long a chunk that is ready at now must wait.
func (c *rateController) getWait(now clock.Instant) time.Duration {
	wait := max(c.busyUntil.Sub(now), 0)
	c.wasLimited = c.wasLimited || wait > 0
	return wait
}

// chargeBytes pays for byteCount, or refunds it if it is negative.
func (c *rateController) chargeBytes(now clock.Instant, byteCount int) {
	c.byteCount += byteCount
	c.busyUntil = max(c.busyUntil, now.Add(-c.maxCredit)).Add(time.Duration(float64(byteCount) / c.rate * float64(time.Second)))
}

// recordSample adjusts the rate. A node that serves no requests has none to delay, and uses maxRate.
func (c *rateController) recordSample(now clock.Instant, queueDelay time.Duration, isServing bool) {
	if elapsed := now.Sub(c.sampledAt); elapsed > 0 {
		c.throughput += (float64(c.byteCount)/elapsed.Seconds() - c.throughput) / 4
	}
	switch {
	case !isServing:
		c.rate, c.hasDecreased = c.maxRate, false
	case queueDelay > targetQueueDelay:
		// A rate far above the throughput would take many samples to have an effect.
		factor := min(max(float64(targetQueueDelay)/float64(queueDelay), minDecreaseFactor), maxDecreaseFactor)
		c.rate, c.hasDecreased = min(c.rate, maxHeadroom*c.throughput)*factor, true
	case !c.wasLimited || c.rate > maxHeadroom*c.throughput:
		// Something else is the limit, so a short delay says nothing about a higher rate.
	case c.hasDecreased:
		c.rate *= increaseFactor
	default:
		c.rate *= slowStartFactor
	}
	c.rate = min(max(c.rate, c.minRate), c.maxRate)
	c.sampledAt, c.byteCount, c.wasLimited = now, 0, false
}
