package scoring

import (
	"fmt"
	"strings"
	"time"

	"example.com/lodestar/internal/admin/statuspage/plot"
	"example.com/lodestar/internal/verify/checker"
	"example.com/lodestar/internal/verify/history"
)

// Report is the result of a run. It is also the JSON output of `lodestar verify`.
type Report struct {
	Scenario string `json:"scenario"`
	Size     string `json:"size,omitempty"`
	// StartedAt is when the load started, and Version identifies the build that judged it.
	StartedAt time.Time `json:"started_at"`
	Version   string    `json:"version"`
	// Capacity describes the measured capacity, if the load was derived from it.
	Capacity string `json:"capacity,omitempty"`
	// IsPassed is true if every promise holds and every target and check is met.
	IsPassed bool           `json:"passed"`
	Windows  []WindowResult `json:"windows"`
	// FinalChecks describe the fleet after the last step.
	FinalChecks []TargetResult  `json:"final_checks"`
	Promises    []PromiseResult `json:"promises"`

	OriginBudget        int     `json:"origin_budget"`
	PeakOriginReads     int64   `json:"peak_origin_reads"`
	MaxStalenessSeconds float64 `json:"max_staleness_seconds"`

	// Timeline holds the figures of each second, and the steps.
	Timeline *plot.Timeline `json:"timeline,omitempty"`
}

// WindowResult holds a window's figures and the results of its targets.
type WindowResult struct {
	Name        string  `json:"name"`
	FromSeconds float64 `json:"from_seconds"`
	ToSeconds   float64 `json:"to_seconds"`
	Reads       int64   `json:"reads"`
	Writes      int64   `json:"writes"`
	// Late, Stale, Refused and Failed divide the reads that were not fresh.
	Late    int64 `json:"late"`
	Stale   int64 `json:"stale"`
	Refused int64 `json:"refused"`
	Failed  int64 `json:"failed"`
	// SentLate counts the reads that the load generator sent more than history.LateSendDelay
	// after their scheduled time. The delay still counts against them.
	SentLate int64              `json:"sent_late"`
	Figures  map[string]float64 `json:"figures"`
	Cores    CPUUse             `json:"cores,omitempty"`
	Counters []CounterResult    `json:"counters,omitempty"`
	Targets  []TargetResult     `json:"targets"`
}

// CounterResult is the growth of a counter in a window.
type CounterResult struct {
	Series   string  `json:"series"`
	Increase float64 `json:"increase"`
}

// TargetResult is a target beside its measured figure.
type TargetResult struct {
	Target string `json:"target"`
	// Measured is Value as text, or the reason why there is no Value.
	Measured string   `json:"measured"`
	Value    *float64 `json:"value,omitempty"`
	IsMet    bool     `json:"met"`
}

// PromiseResult is the verdict on one promise.
type PromiseResult struct {
	Promise        string `json:"promise"`
	Holds          bool   `json:"holds"`
	CheckedCount   int64  `json:"checked"`
	ViolationCount int64  `json:"violations"`
	// Detail is the verdict as text, with examples of violations.
	Detail string `json:"detail"`
}

// Conclude adds the verdicts on the promises, and sets IsPassed.
func (r *Report) Conclude(checked checker.Report) {
	r.PeakOriginReads, r.MaxStalenessSeconds = checked.PeakOriginReads, checked.MaxStaleness.Seconds()
	for _, verdict := range checked.Verdicts {
		r.Promises = append(r.Promises, PromiseResult{
			Promise: verdict.Promise.String(), Holds: verdict.Holds(),
			CheckedCount: verdict.CheckedCount, ViolationCount: verdict.ViolationCount, Detail: verdict.String(),
		})
	}
	violatedCount, missedCount := r.countFailures()
	r.IsPassed = violatedCount+missedCount == 0
}

// countFailures returns the number of violated promises, and of missed targets and checks.
func (r *Report) countFailures() (violatedCount, missedCount int) {
	for _, promise := range r.Promises {
		if !promise.Holds {
			violatedCount++
		}
	}
	countMissed := func(results []TargetResult) {
		for _, result := range results {
			if !result.IsMet {
				missedCount++
			}
		}
	}
	countMissed(r.FinalChecks)
	for _, window := range r.Windows {
		countMissed(window.Targets)
	}
	return violatedCount, missedCount
}

// String starts with the verdict, and repeats it last, where a terminal shows it.
func (r *Report) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "\n%s\n%s\n", r.formatVerdict(), strings.TrimSpace(fmt.Sprintf("Run at %s with %s. %s", r.StartedAt.UTC().Format(time.RFC3339), r.Version, r.Capacity)))
	writeTargets := func(results []TargetResult) {
		for _, result := range results {
			status := "MISSED"
			if result.IsMet {
				status = "met"
			}
			fmt.Fprintf(&text, "  %-7s %-52s %s\n", status, result.Target, result.Measured)
		}
	}
	for _, window := range r.Windows {
		fmt.Fprintf(&text, "\n%s (%.1f s to %.1f s)\n", window.Name, window.FromSeconds, window.ToSeconds)
		fmt.Fprintf(&text, "  %d reads (%d late, %d stale, %d refused, %d failed), %d writes\n",
			window.Reads, window.Late, window.Stale, window.Refused, window.Failed, window.Writes)
		if window.SentLate > 0 {
			fmt.Fprintf(&text, "  the load generator sent %d reads more than %v late: it was short of CPU, or a RESP client resent them\n", window.SentLate, history.LateSendDelay)
		}
		var figures []string
		for _, figure := range reportedFigures {
			if value, exists := window.Figures[figure.name]; exists {
				figures = append(figures, figure.heading+" "+figure.unit.formatValue(value))
			} else if figure.name == "p999_seconds" && window.Reads > 0 {
				figures = append(figures, figure.heading+" unbounded")
			}
		}
		fmt.Fprintf(&text, "  %s\n", strings.Join(figures, ", "))
		if len(window.Cores) > 0 {
			fmt.Fprintf(&text, "  cores: %v\n", window.Cores)
		}
		for _, counter := range window.Counters {
			fmt.Fprintf(&text, "  %-60s %.0f\n", counter.Series, counter.Increase)
		}
		writeTargets(window.Targets)
	}
	text.WriteString("\nAfter the last step\n")
	writeTargets(r.FinalChecks)
	fmt.Fprintf(&text, "\nPromises (peak origin reads %d of %d per second; greatest staleness of a fresh read %s)\n",
		r.PeakOriginReads, r.OriginBudget, unitSeconds.formatValue(r.MaxStalenessSeconds))
	for _, promise := range r.Promises {
		fmt.Fprintf(&text, "  %s\n", strings.ReplaceAll(promise.Detail, "\n", "\n  "))
	}
	fmt.Fprintf(&text, "\n%s\n", r.formatVerdict())
	return text.String()
}

func (r *Report) formatVerdict() string {
	verdict := "FAIL"
	if r.IsPassed {
		verdict = "PASS"
	}
	violatedCount, missedCount := r.countFailures()
	name := r.Scenario
	if r.Size != "" {
		name += fmt.Sprintf(" (%s size)", r.Size)
	}
	return fmt.Sprintf("%s %s: %d promises violated, %d targets missed", verdict, name, violatedCount, missedCount)
}
