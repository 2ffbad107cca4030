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

// GetPathDelay returns the median queue delay of the pings to the warm nodes in use, or 0 if those are
// few. It includes this machine's queues outside the process, as on a host that withholds its CPU time.
func (r *Router) GetPathDelay(now clock.Instant) time.Duration {
	var delays []time.Duration
	for _, l := range r.links {
		if l.region != nil && l.IsConnected() && l.status.Warming == "" && now.Sub(l.batch.requestedAt) < 2*flow.LatencyTarget {
			delays = append(delays, l.getPingDelay(now)-l.region.baseRoundTrip)
		}
	}
	if len(delays) < minDelaySampleCount {
		return 0
	}
	slices.Sort(delays)
	return delays[len(delays)/2]
}
