// Package plot draws a fleet's history as SVG: fresh share, local share, origin
// reads against the budget, and client reads. The live page and the report file both use it.
package plot

// Timeline is a fleet's history.
type Timeline struct {
	// Regions names the lines, in the order of the legend.
	Regions []string `json:"regions"`
	// Samples and Events are in time order.
	Samples []Sample `json:"samples"`
	Events  []Event  `json:"events"`
}

// Sample describes an interval of about one second.
type Sample struct {
	// Seconds is the time at which the sample is drawn.
	Seconds float64 `json:"seconds"`
	// DurationSeconds is the length of the interval. 0 stands for 1.
	DurationSeconds float64 `json:"duration_seconds,omitempty"`
	// Regions holds the client reads by region. A region without reads has a gap in its lines.
	Regions map[string]ReadCounts `json:"regions"`
	// OriginReads and OriginBudget are per second. A budget of 0 means that neither is known.
	OriginReads  int64 `json:"origin_reads"`
	OriginBudget int64 `json:"origin_budget"`
}

// ReadCounts counts key reads. Local is part of Fresh, which is part of Total.
type ReadCounts struct {
	Total int64 `json:"total"`
	Fresh int64 `json:"fresh"`
	Local int64 `json:"local"`
}

// Add returns the sum of c and other.
func (c ReadCounts) Add(other ReadCounts) ReadCounts {
	return ReadCounts{c.Total + other.Total, c.Fresh + other.Fresh, c.Local + other.Local}
}

// Event is a fault or a recovery step, which is marked across all plots.
type Event struct {
	Seconds float64 `json:"seconds"`
	Label   string  `json:"label"`
}
