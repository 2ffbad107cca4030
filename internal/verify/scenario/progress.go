package scenario

import (
	"context"
	"fmt"
	"io"
	"strings"
	"sync"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/verify/history"
)

// maxMissLines bounds the causes of misses that follow a second's line.
const maxMissLines = 8

// progressPrinter writes whole lines for concurrent callers.
type progressPrinter struct {
	mutex  sync.Mutex
	output io.Writer
}

func (p *progressPrinter) printLine(format string, arguments ...any) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	_, _ = fmt.Fprintf(p.output, format+"\n", arguments...)
}

// printProgress prints, each second until ctx ends, the operations that finished in that second.
func (r *run) printProgress(ctx context.Context, start time.Time) {
	regions := r.history.Regions()
	previous := make([]history.Counts, len(regions))
	for range clock.Ticks(ctx, time.Second) {
		var line strings.Builder
		var all history.Counts
		for index, region := range regions {
			totals := r.history.GetTotals(region)
			counts := totals.Sub(previous[index])
			previous[index], all = totals, all.Add(counts)
			fmt.Fprintf(&line, "%s fresh %s local %s | ", region, formatPercentage(counts, history.Fresh), formatPercentage(counts, history.Local))
		}
		// The newest audit is up to one sampling interval old.
		auditedUntil := time.Now().Add(-2 * sampleInterval)
		originReads := r.monitor.audits.CountReads(auditedUntil.Add(-time.Second), auditedUntil)
		r.printer.printLine("%4.0fs  %swrites %s | origin %d of %d", time.Since(start).Seconds(), &line,
			formatPercentage(all, history.Acknowledged), originReads, int64(r.scenario.Fleet.OriginBudget)+r.addedBudget.Load())
		misses := r.generator.TakeMisses()
		if len(misses) > 0 {
			r.printer.printLine("       cores: %v", r.monitor.measureCPUUse(auditedUntil.Add(-time.Second), auditedUntil))
		}
		for _, cause := range misses[:min(len(misses), maxMissLines)] {
			r.printer.printLine("       %s", cause)
		}
	}
}

func formatPercentage(counts history.Counts, metric history.Metric) string {
	if counts.GetOffered(metric) == 0 {
		return "      -"
	}
	return fmt.Sprintf("%6.2f%%", counts.GetShare(metric)*100)
}
