package routing

import (
	"time"

	"example.com/lodestar/internal/clock"
)

// A BaseRoundTrip rises by the elapsed time over baseDriftDivisor, 6 ms per minute, so that it follows a longer route.
const baseDriftDivisor = 10_000

// BaseRoundTrip is the least recent round trip of a route, which no queue inflates. The zero value has no sample.
type BaseRoundTrip struct {
	least     time.Duration
	sampledAt clock.Instant
	isSampled bool
}

// RecordSample adds one round trip.
func (b *BaseRoundTrip) RecordSample(now clock.Instant, sample time.Duration) {
	if b.isSampled {
		sample = min(sample, b.least+now.Sub(b.sampledAt)/baseDriftDivisor)
	}
	*b = BaseRoundTrip{least: sample, sampledAt: now, isSampled: true}
}

// GetQueueDelay returns by how much roundTrip exceeds the base.
func (b *BaseRoundTrip) GetQueueDelay(roundTrip time.Duration) time.Duration {
	return roundTrip - b.least
}

// ClockSample is a reading of a peer's clock, and a later one of this process's.
type ClockSample struct{ Remote, Local clock.Instant }

// ConvertInstant returns a reading that the peer's clock reaches no later than this process's reaches
// local, if it runs slower by at most one part in driftDivisor.
func (s ClockSample) ConvertInstant(local clock.Instant, driftDivisor time.Duration) clock.Instant {
	elapsed := local.Sub(s.Local)
	return s.Remote.Add(elapsed - elapsed.Abs()/driftDivisor)
}
