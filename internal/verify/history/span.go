package history

import "time"

// FindSpan returns the time from the first to the last reply among the selected operations
// with metric, or 0 without one. With Refused, it is how long reads were refused.
func (h *History) FindSpan(filter Filter, metric Metric) time.Duration {
	first, last := Unbounded, time.Duration(0)
	h.Visit(filter, func(operation *Operation) {
		var counts Counts
		if h.countOperation(&counts, operation, 1); counts[metric] > 0 {
			first, last = min(first, operation.Received), max(last, operation.Received)
		}
	})
	return max(last-first, 0)
}
