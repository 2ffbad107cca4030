package router

import (
	"slices"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/flow"
)

// minDelaySampleCount links are needed to tell this machine's delay from a node's.
const minDelaySampleCount = 8

// getPingDelay returns the round trip, or the age of the pending ping if that is longer.
func (l *link) getPingDelay(now clock.Instant) time.Duration {
	return max(l.GetRoundTrip(), l.GetPingAge(now))
}

func (m *monitor) getPathDelay() time.Duration {
	var delays []time.Duration
	for _, l := range m.links {
		if l.region != nil && l.IsConnected() && l.status.Warming == "" && m.now.Sub(l.queue.requestedAt) < 2*flow.LatencyTarget {
			delays = append(delays, l.region.baseRoundTrip.GetQueueDelay(l.getPingDelay(m.now)))
		}
	}
	if len(delays) < minDelaySampleCount {
		return 0
	}
	slices.Sort(delays)
	return delays[len(delays)/2]
}
