package flow

import (
	"time"

	"example.com/lodestar/internal/clock"
)

// journal/decisions/bulk-transfer.md has the measurements behind these values.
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

// Controller paces one class of bulk traffic. Its rate rises while it is the
// limit, and falls when small messages are delayed.
type Controller struct {
	bytePacer
	// hasDecreased ends the slow start.
	hasDecreased bool
}

// NewController starts at limits.MinRate.
func NewController(now clock.Instant, limits Limits) Controller {
	return Controller{bytePacer: newBytePacer(now, limits, limits.MinRate)}
}

// SetMinRate replaces Limits.MinRate.
func (c *Controller) SetMinRate(minRate float64) {
	c.limits.MinRate = minRate
	c.setRate(c.rate)
}

// RecordSample adjusts the rate. A process that serves no requests has none to delay, and uses MaxRate.
func (c *Controller) RecordSample(now clock.Instant, queueDelay time.Duration, isServing bool) {
	sample := c.endSample(now)
	switch {
	case !isServing:
		c.rate, c.hasDecreased = c.limits.MaxRate, false
	case queueDelay > c.limits.TargetDelay:
		// A rate far above the throughput would take many samples to have an effect.
		factor := min(max(float64(c.limits.TargetDelay)/float64(queueDelay), minDecreaseFactor), maxDecreaseFactor)
		c.rate, c.hasDecreased = min(c.rate, maxHeadroom*c.throughput)*factor, true
	case !sample.wasLimited || c.rate > maxHeadroom*c.throughput:
		// Something else is the limit, so a short delay says nothing about a higher rate.
	case c.hasDecreased:
		c.rate *= increaseFactor
	default:
		c.rate *= slowStartFactor
	}
	c.setRate(c.rate)
}
