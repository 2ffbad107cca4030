package flow

import "time"

// StallMargin is how much longer than the round trip a ping may take.
const StallMargin = 50 * time.Millisecond

// IsOverdue reports whether a peer that has been silent since a ping is stalled.
func IsOverdue(silence, roundTrip time.Duration) bool { return silence > roundTrip+StallMargin }

// SmoothRoundTrip returns roundTrip updated by one sample. Its caps keep one
// stall from hiding the next.
func SmoothRoundTrip(roundTrip, sample time.Duration) time.Duration {
	roundTrip += (min(sample, roundTrip+StallMargin) - roundTrip) / 8
	return min(roundTrip, sample+StallMargin/2)
}
