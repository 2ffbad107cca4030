package hostsample

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// lastNodeCount of the last nodes get a row each.
const lastNodeCount = 5

// FormatTables returns two Markdown tables: when the nodes ended each phase, and what the machines did until 90% were warm.
func (r *Restart) FormatTables() string {
	var text strings.Builder
	fmt.Fprintf(&text, "| Phase of %d restarted nodes | First, s | Half, s | 90%%, s | Last, s |\n| --- | ---: | ---: | ---: | ---: |\n", len(r.restarted))
	for phase, name := range phaseNames {
		fmt.Fprintf(&text, "| %s |", name)
		for _, share := range []float64{0, 0.5, 0.9, 1} {
			fmt.Fprintf(&text, " %s |", formatSeconds(r.selectTime(phase, share)))
		}
		text.WriteString("\n")
	}
	text.WriteString("\n| Machines | Process, % | Kernel and others, % | Disk, % | Withheld, % | Idle, % | Probe, µs | Queue, ms | Copied, MB/s | Entries, M | CPU per entry, µs |\n| --- |" + strings.Repeat(" ---: |", 10) + "\n")
	groups := map[string][]*series{}
	for _, s := range r.all {
		label := s.role + " of " + s.region
		if s.times != nil {
			label = "restarted " + label
		}
		groups[label] = append(groups[label], s)
	}
	for _, label := range slices.Sorted(maps.Keys(groups)) {
		text.WriteString(r.formatUsageRow(fmt.Sprintf("Mean of %d, %s", len(groups[label]), label), groups[label], r.selectTime(phaseWarm, 0.9)))
	}
	tenth := max(len(r.restarted)/10, 1)
	text.WriteString(r.formatUsageRow("Mean of the first tenth", r.restarted[:tenth], unfinished))
	text.WriteString(r.formatUsageRow("Mean of the last tenth", r.restarted[len(r.restarted)-tenth:], unfinished))
	for _, s := range r.restarted[max(len(r.restarted)-lastNodeCount, 0):] {
		text.WriteString(r.formatUsageRow(fmt.Sprintf("%s, warm after %s s", s.name, formatSeconds(s.times[phaseWarm])), []*series{s}, unfinished))
	}
	return text.String()
}

func (r *Restart) selectTime(phase int, share float64) time.Duration {
	return selectQuantile(r.restarted, share, func(s *series) time.Duration { return s.times[phase] })
}

// formatUsageRow covers duration from the restart, and a restarted node only until it is warm.
func (r *Restart) formatUsageRow(label string, members []*series, duration time.Duration) string {
	var sums [10]float64
	count := 0.0
	for _, s := range members {
		limit := duration
		if s.times != nil {
			limit = min(limit, s.times[phaseWarm])
		}
		u, hasSamples := s.measureUsage(r.startedAt, limit)
		if !hasSamples {
			continue
		}
		count++
		entryCount, entryMicroseconds := 0.0, 0.0
		if s.times != nil && u.entryCount > 0 {
			entryCount, entryMicroseconds = u.entryCount, u.processSeconds/u.entryCount*1e6
		}
		for index, value := range [...]float64{
			100 * u.processShare, 100 * u.otherShare, 100 * u.diskShare, 100 * u.stolenShare, 100 * u.idleShare, float64(u.probeDuration.Microseconds()),
			u.queueDelay.Seconds() * 1e3, (u.receivedBytes + u.sentBytes) / u.seconds / 1e6, entryCount / 1e6, entryMicroseconds,
		} {
			sums[index] += value
		}
	}
	if count == 0 {
		return ""
	}
	row := "| " + label + " |"
	for _, sum := range sums {
		row += fmt.Sprintf(" %.1f |", sum/count)
	}
	return row + "\n"
}

func formatSeconds(duration time.Duration) string {
	if duration == unfinished {
		return "never"
	}
	return fmt.Sprintf("%.0f", duration.Seconds())
}
