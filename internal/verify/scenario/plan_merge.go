package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"example.com/lodestar/internal/admin/statuspage/plot"
	"example.com/lodestar/internal/verify/checker"
	"example.com/lodestar/internal/verify/history"
	"example.com/lodestar/internal/verify/loadgen"
	"example.com/lodestar/internal/verify/report"
	"example.com/lodestar/internal/verify/scoring"
)

// minOfferedShare is the share of the planned reads that the generators must have
// recorded. The rest is room for the randomness of the send times.
const minOfferedShare = 0.97

// CPUSample is the time for which a machine has been busy, divided by its core count.
type CPUSample struct {
	At          time.Time
	BusySeconds float64
}

// MergeParts judges a plan's run from the results of all its generators. cpuSamples
// holds, by the name of a cache node or gateway, the samples of its machine in time order.
func MergeParts(parts []*PartResult, cpuSamples map[string][]CPUSample) (*scoring.Report, error) {
	total, err := sumParts(parts)
	if err != nil {
		return nil, err
	}
	plan, err := parsePlan(layer{total.PlanName, []byte(total.PlanText)})
	if err != nil {
		return nil, err
	}
	filters, err := plan.listFilters(total.Start, total.Nodes)
	if err != nil {
		return nil, err
	}
	if len(filters) != len(total.Tallies) || len(total.Audits) == 0 {
		return nil, fmt.Errorf("the results have %d tallies and %d audits, expected %d and at least 1", len(total.Tallies), len(total.Audits), len(filters))
	}
	audits := checker.NewAuditCollector()
	merged := &scoring.Report{Scenario: total.PlanName, StartedAt: total.Start, FinalChecks: total.listFinalChecks(plan)}
	for _, audit := range total.Audits {
		at := time.UnixMilli(audit.NowUnixMillis)
		audits.AddAudit(audit, at, at)
	}
	merged.OriginBudget = int(checker.FindBudget(total.Audits, total.Start))
	merged.Timeline = total.buildTimeline(plan, audits)
	for index, window := range plan.Windows {
		filter := filters[index]
		scored := &scoring.Window{
			Name: window.Name, Filter: filter, Score: total.Tallies[index].GetScore(), Start: total.Start,
			OriginReads: audits.CountReads(filter.From, filter.To), OriginBudget: merged.OriginBudget,
		}
		names, _ := selectNodes(window.On, total.Nodes) // listFilters has checked it.
		for _, node := range total.Nodes {
			if len(names) == 0 && !node.IsGateway && !node.IsSidecar || slices.Contains(names, node.Name) {
				scored.Processes = append(scored.Processes, observeMachine(node.Name, cpuSamples[node.Name], filter))
			}
		}
		result, err := scored.BuildResult(window.Targets, nil)
		if err != nil {
			return nil, err
		}
		merged.Windows = append(merged.Windows, result)
	}
	total.Checked.CheckBudget(checker.Options{Audits: total.Audits, ShardCount: history.CountShards(total.Nodes), FleetBudget: total.OriginBudget})
	merged.Conclude(total.Checked)
	return merged, nil
}

// GetEnd returns when the load of the result's plan ended.
func (total *PartResult) GetEnd() (time.Time, error) {
	plan, err := parsePlan(layer{total.PlanName, []byte(total.PlanText)})
	if err != nil {
		return time.Time{}, err
	}
	return total.Start.Add(plan.GetDuration()), nil
}

// sumParts requires exactly one result from each generator of one run.
func sumParts(parts []*PartResult) (*PartResult, error) {
	if len(parts) == 0 {
		return nil, errors.New("result count is 0, expected one from each generator")
	}
	parts = slices.SortedFunc(slices.Values(parts), func(a, b *PartResult) int { return cmp.Compare(a.Index, b.Index) })
	total := *parts[0]
	total.Tallies, total.Checked, total.Replies, total.Failures = make([]history.Tally, len(total.Tallies)), checker.Report{}, loadgen.ReplyCheck{}, nil
	for index, part := range parts {
		switch {
		case part.Format != partResultFormat:
			return nil, fmt.Errorf("a result has format %d, expected %d", part.Format, partResultFormat)
		case part.RunID != total.RunID || len(part.Tallies) != len(total.Tallies):
			return nil, fmt.Errorf("the results are of runs %s and %s, expected one run", total.RunID, part.RunID)
		case part.Index != index || len(parts) != len(total.Generators):
			return nil, fmt.Errorf("result count is %d, expected one from each of the %d generators", len(parts), len(total.Generators))
		}
		for tallyIndex := range part.Tallies {
			total.Tallies[tallyIndex].Merge(&part.Tallies[tallyIndex])
		}
		total.Checked.Merge(part.Checked)
		total.Replies.CheckedCount += part.Replies.CheckedCount
		total.Replies.WrongCount += part.Replies.WrongCount
		total.Replies.FirstWrong = cmp.Or(total.Replies.FirstWrong, part.Replies.FirstWrong)
		total.ClockUncertainty, total.StartSkew = max(total.ClockUncertainty, part.ClockUncertainty), max(total.StartSkew, part.StartSkew)
		for _, failure := range part.Failures {
			total.Failures = append(total.Failures, total.Generators[index].Name+": "+failure)
		}
	}
	total.Checked.Merge(reportWrongReplies(total.Replies))
	return &total, nil
}

// reportWrongReplies returns each wrong reply as a violation of durability.
func reportWrongReplies(replies loadgen.ReplyCheck) (wrong checker.Report) {
	if replies.WrongCount > 0 {
		wrong.Verdicts[checker.Durability] = checker.Verdict{ViolationCount: replies.WrongCount, Examples: []checker.Violation{{
			Description: "a read returned bytes that are no value of its key", Operations: []string{replies.FirstWrong},
		}}}
	}
	return wrong
}

// observeMachine omits samples that miss a part of filter's interval, because they would understate its CPU time.
func observeMachine(nodeName string, samples []CPUSample, filter history.Filter) scoring.Process {
	observed := scoring.Process{Name: nodeName}
	if len(samples) == 0 || samples[0].At.After(filter.From) || samples[len(samples)-1].At.Before(filter.To) {
		return observed
	}
	for _, s := range samples {
		observed.Samples = append(observed.Samples, scoring.Sample{At: s.At, PID: 1, Metrics: map[string]float64{scoring.CPUSeries: s.BusySeconds}})
	}
	return observed
}

func (total *PartResult) listFinalChecks(plan *Plan) []scoring.TargetResult {
	var counts history.Counts
	for _, tally := range total.Tallies[len(plan.Windows):] {
		counts = counts.Add(tally.GetScore().Counts)
	}
	seconds := float64(plan.Marks[markEnd])
	plannedRate, offeredRate := plan.Load.ReadRate*total.LoadScale, float64(counts[history.Reads])/seconds
	return []scoring.TargetResult{
		{
			Target: "the planned load was offered", IsMet: offeredRate >= minOfferedShare*plannedRate,
			Measured: fmt.Sprintf("reads/s: %.0f planned, %.0f offered, %.0f fresh; writes/s: %.0f planned, %.0f offered, %.0f acknowledged",
				plannedRate, offeredRate, float64(counts[history.Fresh])/seconds,
				plan.Load.WriteRate*total.LoadScale, float64(counts[history.Writes])/seconds, float64(counts[history.Acknowledged])/seconds),
		},
		{
			Target: "every answer's bytes are right", IsMet: total.Replies.WrongCount == 0,
			Measured: fmt.Sprintf("%d wrong of %d", total.Replies.WrongCount, total.Replies.CheckedCount),
		},
		{
			Target: "every generator read back and checked its keys", IsMet: len(total.Failures) == 0,
			Measured: cmp.Or(strings.Join(total.Failures, "; "), fmt.Sprintf("%d generators; clock error at most %v, start at most %v apart",
				len(total.Generators), total.ClockUncertainty.Round(time.Millisecond), total.StartSkew.Round(time.Millisecond))),
		},
	}
}

func (total *PartResult) buildTimeline(plan *Plan, audits *checker.AuditCollector) *plot.Timeline {
	timeline := &plot.Timeline{Regions: history.New(total.Nodes).Regions()}
	for _, mark := range slices.Sorted(maps.Keys(plan.Marks)) {
		if mark != markStart && mark != markEnd {
			timeline.Events = append(timeline.Events, plot.Event{Seconds: float64(plan.Marks[mark]), Label: cmp.Or(plan.Faults[mark], mark)})
		}
	}
	slices.SortStableFunc(timeline.Events, func(a, b plot.Event) int { return cmp.Compare(a.Seconds, b.Seconds) })
	var scores []history.Score
	for _, tally := range total.Tallies[len(plan.Windows):] {
		scores = append(scores, tally.GetScore())
	}
	report.AddSamples(timeline, scores, audits, total.Start, total.Start.Add(plan.getOffset(instant{mark: markEnd})))
	return timeline
}
