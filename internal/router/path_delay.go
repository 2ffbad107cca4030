package router

import (
	"slices"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/flow"
)

const (
	// minDelaySampleCount links are needed to tell this machine's delay from a node's.
	minDelaySampleCount = 8
	// baseRoundTripDrift is added to a region's base round trip at each tick, so that it follows a longer route.
	baseRoundTripDrift = 2 * time.Microsecond
)

// getPingDelay returns the round trip, or the age of the pending ping if that is longer.
func (l *link) getPingDelay(now clock.Instant) time.Duration {
	if l.IsPingPending() {
		return max(l.GetRoundTrip(), now.Sub(l.GetPingedAt()))
	}
	return l.GetRoundTrip()
}

func (m *monitor) getPathDelay() time.Duration {
	var delays []time.Duration
	for _, l := range m.links {
		if l.region != nil && l.IsConnected() && l.status.Warming == "" && m.now.Sub(l.queue.requestedAt) < 2*flow.LatencyTarget {
			delays = append(delays, l.getPingDelay(m.now)-l.region.baseRoundTrip)
		}
	}
	if len(delays) < minDelaySampleCount {
		return 0
	}
	slices.Sort(delays)
	return delays[len(delays)/2]
}
