package scanner

import (
	"fmt"
	"time"

	"example.com/lodestar/internal/clock"
)

const (
	// A page at an explicit rate holds the rows of pageInterval. A scan that is late makes up for at most that much time.
	pageInterval = 100 * time.Millisecond
	// minShortageDuration exceeds the round trip of a loan, so that waiting for the first one is no shortage.
	minShortageDuration = 500 * time.Millisecond
	// maxBorrowedDivisor bounds the unused permits of a scan to a part of the budget, because a new miss cannot get them.
	maxBorrowedDivisor = 10
	// A page waits for overheadFactor times its overhead. Past maxBorrowedDivisor it waits for only twice that, and half of the budget at most.
	overheadFactor = 8
)

// Permits supplies the permits that admission lends (I6).
type Permits interface {
	// GetBudget returns the number of all permits.
	GetBudget() int
	// AcquirePermits asks for permits until count are available. It gets minCount even if only one server lends any.
	AcquirePermits(minCount, count int)
	// UsePermits counts a read for each available permit, up to maxCount, unless fewer than minCount
	// are available. The caller calls returnPermits once, after the reads.
	UsePermits(minCount, maxCount int) (usedCount int, returnPermits func())
}

// PageSize is what the number of a page's permits depends on.
type PageSize struct {
	// RowsPerSecond, unless it is 0, and MaxRowCount limit the rows that pages return.
	RowsPerSecond, MaxRowCount int
	// Overhead is the most rows that the database reads for a page beyond those, such as one of each partition that it merges.
	Overhead int
}

// CheckOverhead returns an error if no page with overhead gets the permit of a row.
func CheckOverhead(overhead, budget int) error {
	if minBudget := 2 * (overhead + 1); overhead > 0 && budget < minBudget {
		return fmt.Errorf("each page reads %d rows beyond its own to merge the table's partitions, and the budget is %d, expected at least %d", overhead, budget, minBudget)
	}
	return nil
}

// countPermits returns the permits of the smallest page that is worth its overhead, and of a full one.
func (s PageSize) countPermits(budget int) (minCount, fullCount int) {
	fullRowCount, maxRowCount := s.MaxRowCount, s.MaxRowCount
	if s.RowsPerSecond > 0 {
		maxRowCount = min(maxRowCount, s.RowsPerSecond)
		fullRowCount = min(max(s.RowsPerSecond/int(time.Second/pageInterval), 1), maxRowCount)
	}
	minCount = max(min(overheadFactor*s.Overhead, budget/maxBorrowedDivisor), 2*s.Overhead)
	minCount = max(min(minCount, budget/2, s.Overhead+maxRowCount), 1)
	return minCount, max(minCount, s.Overhead+fullRowCount)
}

// Limiter sizes the pages of one scan or export. Each row that the database reads takes a permit (I6). Its methods are called in turns.
type Limiter struct {
	permits Permits
	queue   *permitQueue
	// position grows by the permits that the limiter takes, from at least the queue's.
	position int64
	dueAt    clock.Instant
	// Every page from shortageStart through shortageEnd lacked permits. Both are clock.Never after a full page.
	shortageStart, shortageEnd clock.Instant
}

// NewLimiter returns a limiter whose first page is due. It shares s.Permits equally with the other limiters of s.
func (s *Scanner) NewLimiter() *Limiter {
	return &Limiter{permits: s.Permits, queue: &s.queue, dueAt: clock.Never, shortageStart: clock.Never, shortageEnd: clock.Never}
}

// RequestPermits asks for the permits of the next page.
func (l *Limiter) RequestPermits(size PageSize) {
	budget := l.permits.GetBudget()
	minCount, fullCount := size.countPermits(budget)
	l.permits.AcquirePermits(minCount, max(min(fullCount, budget/maxBorrowedDivisor), minCount))
}

// TakePermits returns the number of rows that may be read now, which includes the overhead.
// Unless that is 0, the caller calls returnPermits after the reads.
func (l *Limiter) TakePermits(now clock.Instant, size PageSize) (permitCount int, returnPermits func()) {
	if now < l.dueAt {
		return 0, nil
	}
	minCount, fullCount := size.countPermits(l.permits.GetBudget())
	switch permitCount, returnPermits = l.queue.usePermits(l, now, minCount, fullCount); {
	case permitCount == fullCount:
		l.shortageStart, l.shortageEnd = clock.Never, clock.Never
	case l.shortageStart == clock.Never:
		l.shortageStart, l.shortageEnd = now, now
	default:
		l.shortageEnd = now
	}
	if permitCount == 0 {
		returnPermits()
		return 0, nil
	}
	if rowCount := permitCount - size.Overhead; size.RowsPerSecond > 0 && rowCount > 0 {
		l.dueAt = max(l.dueAt, now.Add(-pageInterval)).Add(time.Duration(rowCount) * time.Second / time.Duration(size.RowsPerSecond))
	}
	return permitCount, returnPermits
}

// IsBudgetLimited reports whether more permits would make the pages larger.
func (l *Limiter) IsBudgetLimited() bool {
	return l.shortageEnd.Sub(l.shortageStart) >= minShortageDuration
}
