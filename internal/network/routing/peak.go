package routing

import (
	"time"

	"example.com/lodestar/internal/clock"
)

const (
	// A period spans roundsPerPeriod rounds, in each of which independent arrivals reach a peak.
	roundsPerPeriod = 3
	minPeakPeriod   = 10 * time.Millisecond
	// A period in which the peak was reached more than maxPeakCount times is followed
	// by a trial period, but at most one period in trialSpacing is one.
	maxPeakCount = 16
	trialSpacing = 100
)

// peakTracker remembers the most calls that were unanswered at once, in this
// period and the previous one. The zero value is ready.
//
// A fixed set of callers, each of which waits for its reply, reaches that peak
// again as soon as all have called, and a delay would then add nothing to a batch.
// Independent arrivals keep raising the peak until the round interval limits it.
// If they are too evenly spaced to overlap, a trial period, in which no count is
// at the peak, tells them from one fast caller.
type peakTracker struct {
	periodStartedAt    clock.Instant
	peak, previousPeak int
	peakCount          int
	periodsUntilTrial  int
}

// recordCount notes the count of unanswered calls, and reports whether it is at the peak.
func (t *peakTracker) recordCount(callerCount int) bool {
	t.peak = max(t.peak, callerCount)
	if callerCount < max(t.peak, t.previousPeak, 1) || t.periodsUntilTrial == trialSpacing {
		return false
	}
	t.peakCount++
	return true
}

// advancePeriod forgets the previous period if the current one has ended.
func (t *peakTracker) advancePeriod(now clock.Instant, roundInterval time.Duration) {
	if now.Sub(t.periodStartedAt).Abs() < max(minPeakPeriod, roundsPerPeriod*roundInterval) {
		return
	}
	if t.periodsUntilTrial > 0 {
		t.periodsUntilTrial--
	} else if t.peakCount > maxPeakCount {
		t.periodsUntilTrial = trialSpacing
	}
	*t = peakTracker{periodStartedAt: now, previousPeak: t.peak, periodsUntilTrial: t.periodsUntilTrial}
}
