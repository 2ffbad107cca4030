package scenario

import (
	"fmt"
	"slices"
	"strings"

	"example.com/lodestar/internal/admin/statuspage/plot"
	"example.com/lodestar/internal/verify/report"
)

// buildPlotTimeline returns the load's history with the steps as events.
func (r *run) buildPlotTimeline() *plot.Timeline {
	start := r.marks[markStart]
	var events []plot.Event
	for _, entry := range r.timeline.entries {
		events = append(events, plot.Event{Seconds: entry.startedAt.Sub(start).Seconds(), Label: abbreviateStep(entry.description)})
	}
	timeline := &plot.Timeline{Regions: r.history.Regions(), Events: events}
	report.AddSamples(timeline, r.scoreRegions(), r.monitor.audits, start, r.marks[markEnd])
	return timeline
}

// abbreviateStep replaces each run of several cache nodes of one region in a step's description by their count.
func abbreviateStep(description string) string {
	getRegion := func(word string) string {
		if parts := strings.Split(word, "-"); len(parts) == 3 && parts[0] == "cache" {
			return parts[1]
		}
		return ""
	}
	words := strings.Fields(description)
	for first := 0; first < len(words); first++ {
		region, end := getRegion(words[first]), first+1
		for region != "" && end < len(words) && getRegion(words[end]) == region {
			end++
		}
		if end-first > 1 {
			words = slices.Replace(words, first, end, fmt.Sprintf("%s (%d nodes)", region, end-first))
		}
	}
	return strings.Join(words, " ")
}
