package routing

import "time"

const (
	// A sender's limit is one message per nearMessageSpacing, and one per nearLinkSpacing for each link in use.
	nearMessageSpacing = 100 * time.Microsecond
	nearLinkSpacing    = time.Millisecond
	minNearInterval    = 3 * time.Millisecond

	// Between regions a wait adds little to the round trip, so a cache node sends about 1,000 batches per second.
	distantMessageSpacing = time.Millisecond
	minDistantInterval    = 5 * time.Millisecond
	maxDistantInterval    = 25 * time.Millisecond
)

// Pace configures a Schedule. Up to one message per MessageSpacing leaves at once.
// Above that, every link sends once per RoundInterval.
type Pace struct{ MessageSpacing, RoundInterval time.Duration }

// ComputeNearPace returns the pace for linkCount links within a region.
func ComputeNearPace(linkCount int) Pace {
	linkCount = max(linkCount, 1)
	return Pace{MessageSpacing: max(nearMessageSpacing, nearLinkSpacing/time.Duration(linkCount)), RoundInterval: max(minNearInterval, nearMessageSpacing*time.Duration(linkCount))}
}

// ComputeDistantPace returns the pace for linkCount links to other regions. Rounds
// start at the demand from which they save messages.
func ComputeDistantPace(linkCount int) Pace {
	linkCount = max(linkCount, 1)
	interval := min(max(distantMessageSpacing*time.Duration(linkCount), minDistantInterval), maxDistantInterval)
	return Pace{MessageSpacing: interval / time.Duration(linkCount), RoundInterval: interval}
}
