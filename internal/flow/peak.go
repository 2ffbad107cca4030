package flow

const (
	// A period in which the peak was reached more than maxPeakCount times is followed
	// by a trial period, but at most one period in trialSpacing is one.
	maxPeakCount = 16
	trialSpacing = 100
)

// PeakTracker remembers the most requests that were unanswered at once, in this
// period and the previous one. The zero value is ready.
//
// A fixed set of callers, each of which waits for its reply, reaches that peak
// again as soon as all have called, and a delay would then add nothing to a batch.
// Independent arrivals keep raising the peak until the batch interval limits it.
// If they are too evenly spaced to overlap, a trial period, in which no count is
// at the peak, tells them from one fast caller.
type PeakTracker struct {
	peak, previousPeak int
	peakCount          int
	periodsUntilTrial  int
}

// Record notes the count of unanswered requests, and reports whether it is at the peak.
func (t *PeakTracker) Record(requestCount int) bool {
	t.peak = max(t.peak, requestCount)
	if requestCount < max(t.peak, t.previousPeak) || t.periodsUntilTrial == trialSpacing {
		return false
	}
	t.peakCount++
	return true
}

// StartPeriod forgets the previous period. A period should span a few batch intervals.
func (t *PeakTracker) StartPeriod() {
	if t.periodsUntilTrial > 0 {
		t.periodsUntilTrial--
	} else if t.peakCount > maxPeakCount {
		t.periodsUntilTrial = trialSpacing
	}
	t.previousPeak, t.peak, t.peakCount = t.peak, 0, 0
}
