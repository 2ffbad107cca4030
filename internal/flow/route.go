package flow

import "time"

// distanceMargin is the difference in round trip below which two routes are equally near.
const distanceMargin = 25 * time.Millisecond

// Route describes one region's owner of a key as a target for failover.
type Route struct {
	// IsWarming is true if the owner is still copying the key's partition.
	IsWarming bool
	// IsBusy is true if the owner has no spare capacity.
	IsBusy    bool
	RoundTrip time.Duration
}

// IsBetterThan prefers a warm owner, then one with spare capacity, then a nearer one.
func (r Route) IsBetterThan(other Route) bool {
	switch {
	case r.IsWarming != other.IsWarming:
		return other.IsWarming
	case r.IsBusy != other.IsBusy:
		return other.IsBusy
	default:
		return r.RoundTrip+distanceMargin < other.RoundTrip
	}
}
