// Package scoring measures targets, such as "fresh >= 99.9%", on the data of a
// finished run, and formats the report. It starts and contacts nothing.
package scoring

import (
	"time"

	"example.com/lodestar/internal/verify/history"
)

// Window is what a run observed in one interval.
type Window struct {
	Name string
	// Filter selects the operations, and Score holds their figures.
	Filter history.Filter
	Score  history.Score
	// History holds every operation of the run. Only the measures at the level NeedsHistory use it.
	History *history.History
	// Processes are those whose metrics and logs are measured.
	Processes []Process
	// Start is the start of the run, and FaultAt its first fault or the zero time.
	Start, FaultAt time.Time
	// OriginReads counts those in the interval, and OriginBudget is per second.
	OriginReads  int64
	OriginBudget int
	// PeakRate is the most fresh reads per second that the selected regions have served, or 0 if that was not measured.
	PeakRate float64
}

// reportedFigures are the measures that every window reports, where they exist.
var reportedFigures = []struct {
	name, heading string
	unit          unit
	measure       measureFunc
}{
	{"fresh", "fresh", unitShare, func(w *Window) (float64, error) { return w.measureShare(outcomes["fresh"]) }},
	{"whole_pages", "whole pages", unitShare, (*Window).measureWholePages},
	{"worst_second", "worst second", unitShare, func(w *Window) (float64, error) { return w.measureWorstSecond(history.Fresh) }},
	{"local", "local", unitShare, func(w *Window) (float64, error) { return w.measureShare(outcomes["local"]) }},
	{"p999_seconds", "p99.9", unitSeconds, (*Window).measureTailLatency},
	{"page_p50_seconds", "page p50", unitSeconds, (*Window).measureMedianPageLatency},
	{"page_p99_seconds", "page p99", unitSeconds, (*Window).measurePageLatency},
	{"acknowledged", "writes acknowledged", unitShare, func(w *Window) (float64, error) { return w.measureShare(outcomes["acknowledged"]) }},
	{"origin_use", "origin use", unitShare, (*Window).measureOriginUse},
}

// BuildResult returns the figures of w, the growth of each series in counters, and the results of targets.
func (w *Window) BuildResult(targets []Target, counters []string) (WindowResult, error) {
	counts, start := w.Score.Counts, w.Start
	result := WindowResult{
		Name:        w.Name,
		FromSeconds: w.Filter.From.Sub(start).Seconds(), ToSeconds: w.Filter.To.Sub(start).Seconds(),
		Reads: counts[history.Reads], Writes: counts[history.Writes],
		Late: counts[history.Late], Stale: counts[history.Stale], Refused: counts[history.Refused],
		Failed:   counts[history.Failed] + counts[history.Unsent],
		SentLate: w.Score.SentLate,
		Figures:  map[string]float64{},
	}
	for _, figure := range reportedFigures {
		if value, err := figure.measure(w); err == nil {
			result.Figures[figure.name] = value
		}
	}
	for _, series := range counters {
		increase, err := w.measureIncrease(series)
		if err != nil {
			return WindowResult{}, err
		}
		result.Counters = append(result.Counters, CounterResult{Series: series, Increase: increase})
	}
	for _, target := range targets {
		result.Targets = append(result.Targets, target.Evaluate(w))
	}
	return result, nil
}
