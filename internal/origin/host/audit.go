package host

import (
	"sort"
	"time"

	"example.com/lodestar/internal/clock"
)

const (
	// windowMilliseconds is the length of the limiter's sliding window.
	windowMilliseconds = 1000
	// retentionMilliseconds is how long the audit keeps each millisecond's count.
	retentionMilliseconds = 11 * 60 * 1000
)

// AuditReport holds an Audit's totals and counts.
type AuditReport struct {
	StartedUnixMS int64 `json:"started_unix_ms"`
	Budget        int   `json:"budget"`
	ReadsTotal    int64 `json:"reads_total"`
	RejectedTotal int64 `json:"rejected_total"`
	// ReadsPerMS holds a Unix millisecond and a count for each millisecond with a
	// read, oldest first.
	ReadsPerMS [][2]int64 `json:"reads_per_ms"`
	// BudgetChanges holds a Unix millisecond and the budget of every second that
	// ends at or after it, oldest first. It covers the time of the retained counts.
	BudgetChanges [][2]int64 `json:"budget_changes,omitempty"`
}

// Audit counts every read and rejects those over the budget. It implements
// origin.Auditor, and its methods are called in turns.
type Audit struct {
	startedAt clock.Instant
	report    AuditReport

	// allowedCounts is a ring of the reads allowed in each of the milliseconds of
	// the window that ends with windowEnd, counted from startedAt.
	allowedCounts [windowMilliseconds]int
	allowedSum    int
	windowEnd     int64
}

// NewAudit returns an audit that starts at now, which is wallTime.
func NewAudit(budget int, now clock.Instant, wallTime time.Time) *Audit {
	return &Audit{startedAt: now, report: AuditReport{StartedUnixMS: wallTime.UnixMilli(), Budget: budget}}
}

// RecordRead implements origin.Auditor.
func (a *Audit) RecordRead(now clock.Instant, isShareHeld bool) bool {
	unixMS := a.getUnixMS(now)
	millisecond := unixMS - a.report.StartedUnixMS
	a.countRead(unixMS)
	a.advanceWindow(millisecond)
	if !isShareHeld || a.allowedSum >= a.report.Budget {
		a.report.RejectedTotal++
		return false
	}
	a.allowedCounts[millisecond%windowMilliseconds]++
	a.allowedSum++
	return true
}

// SetBudget implements origin.Auditor.
func (a *Audit) SetBudget(now clock.Instant, budget int) {
	changes := a.report.BudgetChanges
	for len(changes) > 1 && changes[1][0] < a.getUnixMS(now)-retentionMilliseconds {
		changes = changes[1:]
	}
	changes = append(changes, [2]int64{a.getUnixMS(now), int64(budget)})
	a.report.Budget, a.report.BudgetChanges = budget, changes
}

// GetReport returns the totals, and the counts from sinceUnixMS on.
func (a *Audit) GetReport(sinceUnixMS int64) AuditReport {
	report := a.report
	report.ReadsPerMS = append([][2]int64{}, a.getCountsSince(sinceUnixMS)...)
	return report
}

func (a *Audit) getUnixMS(now clock.Instant) int64 {
	return a.report.StartedUnixMS + now.Sub(a.startedAt).Milliseconds()
}

func (a *Audit) getCountsSince(unixMS int64) [][2]int64 {
	counts := a.report.ReadsPerMS
	return counts[sort.Search(len(counts), func(index int) bool { return counts[index][0] >= unixMS }):]
}

func (a *Audit) countRead(unixMS int64) {
	counts := a.report.ReadsPerMS
	if len(counts) == 0 || counts[len(counts)-1][0] != unixMS {
		counts = append(a.getCountsSince(unixMS-retentionMilliseconds), [2]int64{unixMS, 0})
	}
	counts[len(counts)-1][1]++
	a.report.ReadsPerMS = counts
	a.report.ReadsTotal++
}

func (a *Audit) advanceWindow(millisecond int64) {
	for a.windowEnd = max(a.windowEnd, millisecond-windowMilliseconds); a.windowEnd < millisecond; {
		a.windowEnd++
		expired := &a.allowedCounts[a.windowEnd%windowMilliseconds]
		a.allowedSum -= *expired
		*expired = 0
	}
}
