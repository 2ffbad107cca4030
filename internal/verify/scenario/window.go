package scenario

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/verify/history"
)

// maxSendDelay is the delay past which the report blames the load generator for a read.
const maxSendDelay = history.LateSendDelay

// scoredWindow is a Window, resolved against a finished run.
type scoredWindow struct {
	*run
	filter    history.Filter
	processes []*process
	score     history.Score
}

// reportedFigures are the measures that every window reports, where they exist.
var reportedFigures = []struct {
	name, heading string
	unit          unit
	measure       measureFunc
}{
	{"fresh", "fresh", unitShare, func(w *scoredWindow) (float64, error) { return w.measureShare(outcomes["fresh"]) }},
	{"whole_pages", "whole pages", unitShare, (*scoredWindow).measureWholePages},
	{"worst_second", "worst second", unitShare, func(w *scoredWindow) (float64, error) { return w.measureWorstSecond(history.Fresh) }},
	{"local", "local", unitShare, func(w *scoredWindow) (float64, error) { return w.measureShare(outcomes["local"]) }},
	{"p999_seconds", "p99.9", unitSeconds, (*scoredWindow).measureTailLatency},
	{"acknowledged", "writes acknowledged", unitShare, func(w *scoredWindow) (float64, error) { return w.measureShare(outcomes["acknowledged"]) }},
	{"origin_use", "origin use", unitShare, (*scoredWindow).measureOriginUse},
}

func (r *run) scoreWindow(ctx context.Context, window *Window) (WindowResult, error) {
	filter, err := r.buildFilter(ctx, window)
	if err != nil {
		return WindowResult{}, err
	}
	processes, err := r.selectProcesses(ctx, cmp.Or(window.On, string(pki.RoleCache)))
	if err != nil {
		return WindowResult{}, err
	}
	scored := &scoredWindow{run: r, filter: filter, processes: processes, score: r.history.Score(filter)}
	return scored.buildResult(window)
}

func (w *scoredWindow) buildResult(window *Window) (WindowResult, error) {
	counts, start := w.score.Counts, w.marks[markStart]
	result := WindowResult{
		Name:        window.Name,
		FromSeconds: w.filter.From.Sub(start).Seconds(), ToSeconds: w.filter.To.Sub(start).Seconds(),
		Reads: counts[history.Reads], Writes: counts[history.Writes],
		Late: counts[history.Late], Stale: counts[history.Stale], Refused: counts[history.Refused],
		Failed:   counts[history.Failed] + counts[history.Unsent],
		SentLate: w.score.SentLate,
		Figures:  map[string]float64{},
	}
	for _, figure := range reportedFigures {
		if value, err := figure.measure(w); err == nil {
			result.Figures[figure.name] = value
		}
	}
	for _, series := range window.Counters {
		increase, err := w.measureIncrease(series)
		if err != nil {
			return WindowResult{}, err
		}
		result.Counters = append(result.Counters, CounterResult{Series: series, Increase: increase})
	}
	targets := window.Checks
	if w.scenario.Size == SizeFull {
		targets = slices.Concat(window.Targets, targets)
	}
	for _, target := range targets {
		result.Targets = append(result.Targets, target.evaluate(w))
	}
	return result, nil
}

func (r *run) buildFilter(ctx context.Context, window *Window) (history.Filter, error) {
	filter := history.Filter{
		From: r.marks[window.From.mark].Add(window.From.offset), To: r.marks[window.To.mark].Add(window.To.offset),
		Regions: window.Regions, Classes: window.getClasses(), MatchKey: r.buildKeyMatcher(window),
	}
	if !filter.From.Before(filter.To) {
		return filter, fmt.Errorf("its length is %v, expected more than 0", filter.To.Sub(filter.From))
	}
	nodes, err := r.selectProcesses(ctx, window.RepliedBy)
	for _, node := range nodes {
		filter.Nodes = append(filter.Nodes, node.Name)
	}
	return filter, err
}

func (w *Window) getClasses() (classes []history.Class) {
	for _, name := range w.Classes {
		classes = append(classes, history.Class(slices.Index(history.ClassNames[:], name)))
	}
	return classes
}

func (r *run) buildKeyMatcher(window *Window) func(history.Key) bool {
	fleet := &r.scenario.Fleet
	hottestItems := map[uint64]bool{}
	for rank := range min(window.HottestItems, fleet.Items) {
		hottestItems[r.generator.GetItem(rank+1)] = true
	}
	// An empty hot_key gives the zero Key, price:{0}, which is the workload's default.
	hotKey, _ := history.ParseKey(r.scenario.Load.HotKey)
	return func(key history.Key) bool {
		isPreloaded := float64(key.Item()) < fleet.Preload*float64(fleet.Items)
		switch {
		case len(window.Families) > 0 && !slices.Contains(window.Families, key.Family()):
			return false
		case window.HottestItems > 0 && !hottestItems[key.Item()]:
			return false
		case window.Keys == keysHot:
			return key == hotKey
		}
		return window.Keys == "" || isPreloaded == (window.Keys == keysPreloaded)
	}
}
