package report

import (
	"time"

	"example.com/lodestar/internal/statuspage/plot"
	"example.com/lodestar/internal/verify/checker"
	"example.com/lodestar/internal/verify/history"
)

// BuildTimeline returns a sample for each whole second of from-to, drawn at the
// middle of that second. The times of samples and events count from from.
func BuildTimeline(operations *history.History, audits *checker.AuditCollector, from, to time.Time, events []plot.Event) *plot.Timeline {
	timeline := &plot.Timeline{Regions: operations.Regions(), Events: events}
	var budget int64
	for _, audit := range audits.GetAudits() {
		budget = audit.Budget
	}
	for start := from; !start.Add(time.Second).After(to); start = start.Add(time.Second) {
		timeline.Samples = append(timeline.Samples, plot.Sample{
			Seconds: start.Sub(from).Seconds() + 0.5, Regions: map[string]plot.ReadCounts{},
			OriginReads: audits.CountReads(start, start.Add(time.Second)), OriginBudget: budget,
		})
	}
	for _, region := range timeline.Regions {
		score := operations.Score(history.Filter{From: from, To: to, Regions: []string{region}})
		for second, sample := range timeline.Samples {
			counts := score.CountSecond(second)
			sample.Regions[region] = plot.ReadCounts{Total: counts[history.Reads], Fresh: counts[history.Fresh], Local: counts[history.Local]}
		}
	}
	return timeline
}
