package history

import (
	"math"
	"time"
)

// LateSendDelay is the delay after its scheduled time past which a read counts as sent late.
const LateSendDelay = 100 * time.Millisecond

// Tally is the sums from which a Score is computed. The tallies of one Filter on
// different histories can be merged.
type Tally struct {
	Pages         int64         `json:"pages"`
	WholePages    int64         `json:"whole_pages"`
	SentLate      int64         `json:"sent_late"`
	MaxSendDelay  time.Duration `json:"max_send_delay_ns"`
	Latencies     Histogram     `json:"latencies"`
	PageLatencies Histogram     `json:"page_latencies"`
	// Steps holds the counts of each slideStep from Filter.From.
	Steps []Counts `json:"steps"`
}

// Merge adds other to t.
func (t *Tally) Merge(other *Tally) {
	t.Pages, t.WholePages, t.SentLate = t.Pages+other.Pages, t.WholePages+other.WholePages, t.SentLate+other.SentLate
	t.MaxSendDelay = max(t.MaxSendDelay, other.MaxSendDelay)
	t.Latencies.Merge(&other.Latencies)
	t.PageLatencies.Merge(&other.PageLatencies)
	t.growSteps(len(other.Steps))
	for step, counts := range other.Steps {
		t.Steps[step] = t.Steps[step].Add(counts)
	}
}

// GetScore returns the figures of t.
func (t *Tally) GetScore() Score {
	score := Score{
		Pages: t.Pages, WholePages: t.WholePages, SentLate: t.SentLate, MaxSendDelay: t.MaxSendDelay, steps: t.Steps,
		P50: t.Latencies.GetQuantile(500), P99: t.Latencies.GetQuantile(990), P999: t.Latencies.GetQuantile(999),
		PageP50: t.PageLatencies.GetQuantile(500), PageP99: t.PageLatencies.GetQuantile(990),
	}
	for _, counts := range t.Steps {
		score.Counts = score.Counts.Add(counts)
	}
	return score
}

// coverInterval adds the steps of a bounded interval in which nothing was offered.
func (t *Tally) coverInterval(s *selector) {
	if s.to != math.MaxInt64 {
		t.growSteps(int((s.to - s.from) / slideStep))
	}
}

func (t *Tally) growSteps(count int) {
	if count > len(t.Steps) {
		t.Steps = append(t.Steps, make([]Counts, count-len(t.Steps))...)
	}
}

// pageTally is the selected keys of one page, so far.
type pageTally struct {
	isSelected, hasMiss bool
	latency             time.Duration
}

// addRuns requires that runs, a result of appendRuns, holds whole pages.
func (t *Tally) addRuns(h *History, selector *selector, runs [][]Operation) {
	var page pageTally
	for _, run := range runs {
		operation := &run[0]
		if operation.PageIndex == 1 {
			t.finishPage(&page)
		}
		count := selector.countMatches(run)
		if count == 0 {
			continue
		}
		step := int((operation.Scheduled - selector.from) / slideStep)
		t.growSteps(step + 1)
		h.countOperation(&t.Steps[step], operation, count)
		sendDelay := operation.Sent - operation.Scheduled
		t.MaxSendDelay = max(t.MaxSendDelay, sendDelay)
		if operation.Kind.IsWrite() {
			continue
		}
		if sendDelay > LateSendDelay {
			t.SentLate += count
		}
		latency := operation.Latency()
		if operation.Outcome == OutcomeUnsent || operation.Outcome == OutcomeUnknown {
			latency = Unbounded
		}
		t.Latencies.addCount(latency, count)
		if operation.PageIndex != 0 {
			page = pageTally{isSelected: true, hasMiss: page.hasMiss || !isFresh(operation), latency: max(page.latency, latency)}
		}
	}
	t.finishPage(&page)
}

// appendRuns divides operations into runs: consecutive keys of one page that differ in
// nothing that a Tally counts or a Filter tests, but the key. Most pages are one run.
func appendRuns(runs [][]Operation, operations []Operation) [][]Operation {
	for len(operations) > 0 {
		length := 1
		for length < len(operations) && continuesRun(&operations[length-1], &operations[length]) {
			length++
		}
		runs, operations = append(runs, operations[:length]), operations[length:]
	}
	return runs
}

func continuesRun(a, b *Operation) bool {
	return a.PageIndex != 0 && b.PageIndex == a.PageIndex+1 && a.Scheduled == b.Scheduled && a.Sent == b.Sent && a.Received == b.Received &&
		a.Node == b.Node && a.Region == b.Region && a.Client == b.Client && a.Class == b.Class && a.Kind == b.Kind && a.Outcome == b.Outcome && a.Source == b.Source
}

func (t *Tally) finishPage(page *pageTally) {
	if !page.isSelected {
		return
	}
	t.Pages++
	if !page.hasMiss {
		t.WholePages++
	}
	t.PageLatencies.Add(page.latency)
	*page = pageTally{}
}
