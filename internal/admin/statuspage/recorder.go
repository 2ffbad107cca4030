package statuspage

import (
	"context"
	"fmt"
	"slices"
	"time"

	"example.com/lodestar/internal/admin/statuspage/plot"
	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/status"
)

const (
	pollInterval = time.Second
	// recentPollCount is the number of intervals that the headline and the figures cover.
	recentPollCount = 3
	// historyLength is how far back the plots reach, and minPlotLength how much they show at first.
	historyLength = 5 * time.Minute
	minPlotLength = 30 * time.Second
)

// recording is the latest status of the fleet and its recent history. It is
// immutable. Its samples and events hold Unix seconds.
type recording struct {
	fleet *status.Fleet
	// earlierFleets holds the statuses before fleet, oldest first.
	earlierFleets []*status.Fleet
	samples       []plot.Sample
	events        []plot.Event
}

// collectFleet is status.Collect, except that it asks the cache nodes of previous
// directly when no log replica lists them. previous may be nil.
func collectFleet(ctx context.Context, client *status.Client, previous *status.Fleet) *status.Fleet {
	client.RequestsHotKeys = true
	fleet := status.Collect(ctx, client)
	if previous == nil {
		return fleet
	}
	extended, unlistedShards := *client, fleet.ListShardsWithoutNodes()
	extended.Seeds = slices.Clone(client.Seeds)
	for _, node := range previous.GetProcesses(pki.RoleCache) {
		if slices.Contains(unlistedShards, node.Shard) {
			extended.Seeds = append(extended.Seeds, node.Member)
		}
	}
	if len(extended.Seeds) == len(client.Seeds) {
		return fleet
	}
	return status.Collect(ctx, &extended)
}

func getUnixSeconds(fleet *status.Fleet) float64 { return float64(fleet.CollectedUnixMS) / 1000 }

// extend returns r followed by fleet.
func (r *recording) extend(fleet *status.Fleet) *recording {
	now := getUnixSeconds(fleet)
	sample := plot.Sample{Seconds: now, DurationSeconds: max(now-getUnixSeconds(r.fleet), 0), Regions: map[string]plot.ReadCounts{}}
	for region, outcomes := range status.CountTraffic(r.fleet, fleet).Regions {
		reads := outcomes.Reads
		sample.Regions[region] = plot.ReadCounts{Total: int64(reads.CountAll()), Fresh: int64(reads.CountFresh()), Local: int64(reads.Local)}
	}
	if origin := fleet.GetOrigin(); origin != nil {
		sample.OriginReads, sample.OriginBudget = origin.ReadsLastSecond, int64(origin.Budget)
	}
	// The upper bound discards the history that a backward step of the clock leaves in the future.
	isExpired := func(seconds float64) bool { return seconds < now-historyLength.Seconds() || seconds >= now }
	return &recording{
		fleet:         fleet,
		earlierFleets: append(slices.Clone(r.earlierFleets[max(len(r.earlierFleets)+1-recentPollCount, 0):]), r.fleet),
		samples:       append(slices.DeleteFunc(slices.Clone(r.samples), func(s plot.Sample) bool { return isExpired(s.Seconds) }), sample),
		events:        append(slices.DeleteFunc(slices.Clone(r.events), func(e plot.Event) bool { return isExpired(e.Seconds) }), findEvents(r.fleet, fleet)...),
	}
}

// findEvents describes each change of the active origin replica, and the processes that became unreachable, returned or
// restarted. The processes of one region that do the same are one event.
func findEvents(previous, current *status.Fleet) (events []plot.Event) {
	earlierProcesses := map[string]*status.Process{}
	for index := range previous.Processes {
		earlierProcesses[previous.Processes[index].Name] = &previous.Processes[index]
	}
	for _, shard := range current.Shards {
		if earlier := earlierProcesses[shard.ActiveOrigin]; earlier != nil && earlier.Origin != nil && earlier.Origin.IsStandby {
			events = append(events, plot.Event{Seconds: getUnixSeconds(current), Label: shard.ActiveOrigin + " active"})
		}
	}
	type change struct{ region, description string }
	var changes []change
	names := map[change][]string{}
	for _, process := range current.Processes {
		earlier := earlierProcesses[process.Name]
		if earlier == nil || earlier.StartedUnixMS == process.StartedUnixMS {
			continue
		}
		next := change{process.Region, "up"}
		if process.State == status.StateUnreachable {
			next.description = "unreachable"
		} else if earlier.State != status.StateUnreachable {
			next.description = "restarted"
		}
		if names[next] == nil {
			changes = append(changes, next)
		}
		names[next] = append(names[next], process.Name)
	}
	for _, c := range changes {
		subject := names[c][0]
		if len(names[c]) > 1 {
			subject = fmt.Sprintf("%s: %d processes", c.region, len(names[c]))
		}
		events = append(events, plot.Event{Seconds: getUnixSeconds(current), Label: subject + " " + c.description})
	}
	return events
}

// buildTimeline returns the history, with times that count up to 0.
func (r *recording) buildTimeline() *plot.Timeline {
	now := getUnixSeconds(r.fleet)
	timeline := new(plot.Timeline)
	for _, region := range r.fleet.Regions {
		timeline.Regions = append(timeline.Regions, region.Name)
	}
	for _, sample := range r.samples {
		sample.Seconds -= now
		timeline.Samples = append(timeline.Samples, sample)
	}
	if len(r.samples) == 0 {
		timeline.Samples = []plot.Sample{{}}
	}
	if start := -minPlotLength.Seconds(); timeline.Samples[0].Seconds > start {
		timeline.Samples = slices.Insert(timeline.Samples, 0, plot.Sample{Seconds: start})
	}
	for _, event := range r.events {
		event.Seconds -= now
		timeline.Events = append(timeline.Events, event)
	}
	return timeline
}

// countRecentTraffic returns the traffic of the last recentPollCount polls.
func (r *recording) countRecentTraffic() *status.Traffic {
	return status.CountTraffic(append(slices.Clone(r.earlierFleets), r.fleet)...)
}
