// Package stall holds the rule by which roles and the Go client detect a peer
// that is connected and does not answer pings.
package stall

import "time"

// Margin is how much longer than the round trip a ping may take.
const Margin = 50 * time.Millisecond

// IsOverdue reports whether a peer that has been silent since a ping is stalled.
func IsOverdue(silence, roundTrip time.Duration) bool { return silence > roundTrip+Margin }

// SmoothRoundTrip returns roundTrip updated by one sample. Its caps keep one
// stall from hiding the next.
func SmoothRoundTrip(roundTrip, sample time.Duration) time.Duration {
	roundTrip += (min(sample, roundTrip+Margin) - roundTrip) / 8
	return min(roundTrip, sample+Margin/2)
}
