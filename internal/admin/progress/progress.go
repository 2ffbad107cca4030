// Package progress reports how far a long command has come.
package progress

import (
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
)

const (
	// The interval between lines grows from minInterval to a tenth of the elapsed time.
	minInterval = time.Second
	maxInterval = 30 * time.Second
)

// Reporter writes plain lines, which suit a terminal and a log file alike. A
// command that ends within a second writes none. Calls of ReportCount must not overlap.
type Reporter struct {
	output    io.Writer
	startedAt time.Time

	mutex      sync.Mutex // guards printedAt, lastNotice and output
	printedAt  time.Time
	lastNotice string

	// The rate counts from the first report of the current label.
	label          string
	firstAt        time.Time
	firstDoneCount int64
}

// NewReporter returns a reporter for a command that starts now.
func NewReporter(output io.Writer) *Reporter {
	return &Reporter{output: output, startedAt: time.Now(), printedAt: time.Now()}
}

// ReportCount notes that doneCount of totalCount units are complete.
func (r *Reporter) ReportCount(label string, doneCount, totalCount int64, unit string) {
	if label != r.label {
		r.label, r.firstAt, r.firstDoneCount = label, time.Now(), doneCount
	}
	text := fmt.Sprintf("%s: %s of %s %s (%d%%)", label, humanize.Comma(doneCount), humanize.Comma(totalCount), unit, 100*doneCount/max(totalCount, 1))
	if advance := doneCount - r.firstDoneCount; advance > 0 && doneCount < totalCount {
		text += ", " + FormatRemaining(time.Since(r.firstAt).Seconds()*float64(totalCount-doneCount)/float64(advance))
	}
	r.ReportText(text)
}

// ReportText notes what the command is doing or waiting for.
func (r *Reporter) ReportText(text string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if time.Since(r.printedAt) >= min(max(time.Since(r.startedAt)/10, minInterval), maxInterval) {
		r.printedAt = time.Now()
		_, _ = fmt.Fprintln(r.output, text)
	}
}

// ReportNotice writes text at once, unless it repeats the last notice.
func (r *Reporter) ReportNotice(text string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if text != r.lastNotice {
		r.lastNotice = text
		_, _ = fmt.Fprintln(r.output, text)
	}
}

// FormatRemaining describes an estimate of the remaining time.
func FormatRemaining(seconds float64) string {
	const maxSeconds = 1000 * 3600
	return fmt.Sprintf("about %v left", max(time.Duration(min(seconds, maxSeconds)*float64(time.Second)).Round(time.Second), time.Second))
}
