package report

import (
	"time"

	"example.com/lodestar/internal/admin/statuspage/plot"
	"example.com/lodestar/internal/verify/checker"
	"example.com/lodestar/internal/verify/history"
)

// AddSamples adds a sample for each whole second of from-to, drawn at the middle of that second.
// Its time counts from from. scores cover from-to, and are parallel to timeline.Regions.
func AddSamples(timeline *plot.Timeline, scores []history.Score, audits *checker.AuditCollector, from, to time.Time) {
	collected := audits.GetAudits()
	for start := from; !start.Add(time.Second).After(to); start = start.Add(time.Second) {
		timeline.Samples = append(timeline.Samples, plot.Sample{
			Seconds: start.Sub(from).Seconds() + 0.5, Regions: map[string]plot.ReadCounts{},
			OriginReads: audits.CountReads(start, start.Add(time.Second)), OriginBudget: checker.FindBudget(collected, start.Add(time.Second)),
		})
	}
	for index, region := range timeline.Regions {
		for second, sample := range timeline.Samples {
			counts := scores[index].CountSecond(second)
			sample.Regions[region] = plot.ReadCounts{Total: counts[history.Reads], Fresh: counts[history.Fresh], Local: counts[history.Local]}
		}
	}
}
