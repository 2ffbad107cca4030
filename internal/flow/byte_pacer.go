package flow

import (
	"time"

	"example.com/lodestar/internal/clock"
)

// Limits configures a Controller or a SpareRate. All rates are in bytes per second.
type Limits struct {
	// MaxRate takes precedence over MinRate.
	MinRate, MaxRate float64
	// TargetDelay is the delay of small messages above which the rate falls.
	TargetDelay time.Duration
	// MaxCredit is how long unused rate carries over.
	MaxCredit time.Duration
}

// bytePacer spaces bulk traffic at a rate, and measures its throughput.
type bytePacer struct {
	limits Limits
	rate   float64
	// busyUntil is when the bytes so far have been paid for at the rate.
	busyUntil clock.Instant

	// byteCount and wasLimited describe the time since sampledAt.
	sampledAt  clock.Instant
	byteCount  int
	wasLimited bool
	throughput float64
}

func newBytePacer(now clock.Instant, limits Limits, rate float64) bytePacer {
	p := bytePacer{limits: limits, busyUntil: now.Add(-limits.MaxCredit), sampledAt: now}
	p.setRate(rate)
	return p
}

func (p *bytePacer) setRate(rate float64) {
	p.rate = min(max(rate, p.limits.MinRate), p.limits.MaxRate)
}

// HasTokens reports whether all charged bytes have been paid for at now.
func (p *bytePacer) HasTokens(now clock.Instant) bool { return now >= p.busyUntil }

// GetRate returns the rate.
func (p *bytePacer) GetRate() float64 { return p.rate }

// GetActiveRate returns the rate, or 0 if chunks have stopped.
func (p *bytePacer) GetActiveRate() float64 {
	if p.throughput < 1 {
		return 0
	}
	return p.rate
}

// GetWait returns how long a chunk that is ready at now must wait.
func (p *bytePacer) GetWait(now clock.Instant) time.Duration {
	wait := max(p.busyUntil.Sub(now), 0)
	p.wasLimited = p.wasLimited || wait > 0
	return wait
}

// ChargeBytes pays for byteCount, or refunds it if it is negative.
func (p *bytePacer) ChargeBytes(now clock.Instant, byteCount int) {
	p.byteCount += byteCount
	p.busyUntil = max(p.busyUntil, now.Add(-p.limits.MaxCredit)).Add(time.Duration(float64(byteCount) / p.rate * float64(time.Second)))
}

// trafficSample describes the time between two calls of endSample.
type trafficSample struct {
	throughput float64
	wasLimited bool
}

// endSample also updates the smoothed throughput.
func (p *bytePacer) endSample(now clock.Instant) trafficSample {
	sample := trafficSample{wasLimited: p.wasLimited}
	if elapsed := now.Sub(p.sampledAt); elapsed > 0 {
		sample.throughput = float64(p.byteCount) / elapsed.Seconds()
		p.throughput += (sample.throughput - p.throughput) / 4
	}
	p.sampledAt, p.byteCount, p.wasLimited = now, 0, false
	return sample
}
