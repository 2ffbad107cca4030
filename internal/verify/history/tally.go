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

// addOperations requires that operations holds whole pages.
func (t *Tally) addOperations(h *History, selector *selector, operations []Operation) {
	var page pageTally
	for index := range operations {
		operation := &operations[index]
		if operation.PageIndex == 1 {
			t.finishPage(&page)
		}
		if !selector.matches(operation) {
			continue
		}
		step := int((operation.Scheduled - selector.from) / slideStep)
		t.growSteps(step + 1)
		h.countOperation(&t.Steps[step], operation)
		sendDelay := operation.Sent - operation.Scheduled
		t.MaxSendDelay = max(t.MaxSendDelay, sendDelay)
		if operation.Kind.IsWrite() {
			continue
		}
		if sendDelay > LateSendDelay {
			t.SentLate++
		}
		latency := operation.Latency()
		if operation.Outcome == OutcomeUnsent || operation.Outcome == OutcomeUnknown {
			latency = Unbounded
		}
		t.Latencies.Add(latency)
		if operation.PageIndex != 0 {
			page = pageTally{isSelected: true, hasMiss: page.hasMiss || !isFresh(operation), latency: max(page.latency, latency)}
		}
	}
	t.finishPage(&page)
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
