package history

import (
	"slices"
	"time"
)

const (
	// slideStep is the distance between the starts of two one-second windows.
	slideStep      = 100 * time.Millisecond
	stepsPerSecond = int(time.Second / slideStep)
)

// Score holds the figures of the operations that one Filter selects.
type Score struct {
	Counts Counts
	// Pages counts the pages with a selected key, and WholePages those whose
	// selected keys are all Fresh.
	Pages, WholePages int64
	// P50, P99 and P999 are quantiles of the latency of any reply to a read. A
	// read without a reply has the latency Unbounded.
	P50, P99, P999 time.Duration
	// PageP50 and PageP99 are quantiles of the latency of a page's slowest key.
	PageP50, PageP99 time.Duration
	// SentLate counts the reads that were sent more than LateSendDelay after their scheduled time.
	SentLate int64
	// MaxSendDelay is the longest time from a scheduled send to the actual one. It
	// is part of the latency, and shows whether the load generator itself stalled.
	MaxSendDelay time.Duration
	// steps holds the counts of each slideStep from Filter.From.
	steps []Counts
}

// Score scores the operations that filter selects. Operations in flight are not
// yet in the history, so score a window only after they have finished.
func (h *History) Score(filter Filter) Score {
	selector := h.newSelector(filter)
	var total Tally
	total.coverInterval(selector)
	for _, part := range ScanChunks(h.GetChunks(), func(part *Tally, chunk []Operation) { part.addRuns(h, selector, appendRuns(nil, chunk)) }) {
		total.Merge(part)
	}
	return total.GetScore()
}

// GetShare returns the share of offered operations that have metric.
func (s Score) GetShare(metric Metric) float64 { return s.Counts.GetShare(metric) }

// GetWholePageShare returns WholePages as a share of Pages.
func (s Score) GetWholePageShare() float64 { return getRatio(s.WholePages, s.Pages) }

// getSeconds returns the counts of each one-second window, slideStep apart. A
// score of less than a second has one window.
func (s Score) getSeconds() []Counts {
	seconds := make([]Counts, max(len(s.steps)-stepsPerSecond+1, 1))
	for first := range seconds {
		for _, counts := range s.steps[first:min(first+stepsPerSecond, len(s.steps))] {
			seconds[first] = seconds[first].Add(counts)
		}
	}
	return seconds
}

// GetWorstSecond returns the lowest share of metric in any sliding second with
// offered operations, and that second's start, counted from Filter.From.
func (s Score) GetWorstSecond(metric Metric) (share float64, start time.Duration) {
	isFirst := true
	for step, counts := range s.getSeconds() {
		if counts.GetOffered(metric) > 0 && (isFirst || counts.GetShare(metric) < share) {
			share, start, isFirst = counts.GetShare(metric), time.Duration(step)*slideStep, false
		}
	}
	return share, start
}

// FindRecovery returns the time from Filter.From after which every sliding
// second has at least this share of metric. A second without operations falls
// short. The result is false if the last second falls short.
func (s Score) FindRecovery(metric Metric, share float64) (time.Duration, bool) {
	seconds := s.getSeconds()
	first := len(seconds)
	for first > 0 && seconds[first-1].GetOffered(metric) > 0 && seconds[first-1].GetShare(metric) >= share {
		first--
	}
	return time.Duration(first) * slideStep, first < len(seconds)
}

// FindLongestGap returns the longest interval between filter.From and filter.To
// in which no selected operation with metric got its reply. With Acknowledged,
// it is how long writes stopped; with FromOrigin, how long misses stopped.
// A commit in plain SQL does not count, because it does not pass through the fleet.
func (h *History) FindLongestGap(filter Filter, metric Metric) time.Duration {
	bounds := h.newSelector(filter)
	end := min(bounds.to, h.Now())
	filter.From = time.Time{} // An operation scheduled earlier can end in the window.
	instants := []time.Duration{bounds.from, end}
	h.Visit(filter, func(operation *Operation) {
		var counts Counts
		h.countOperation(&counts, operation, 1)
		if counts[metric] > 0 && operation.Outcome != OutcomeCommitted && operation.Received > bounds.from && operation.Received < end {
			instants = append(instants, operation.Received)
		}
	})
	slices.Sort(instants)
	var longest time.Duration
	for index, instant := range instants[1:] {
		longest = max(longest, instant-instants[index])
	}
	return longest
}
