package scanner

import (
	"time"

	"example.com/lodestar/internal/clock"
)

const (
	// A page at an explicit rate holds the rows of pageInterval. A scan that is late makes up for at most that much time.
	pageInterval = 100 * time.Millisecond
	// minShortageDuration exceeds the round trip of a loan, so that waiting for the first one is no shortage.
	minShortageDuration = 500 * time.Millisecond
)

// Permits supplies the permits that admission lends (I6).
type Permits interface {
	// BorrowPermits asks for permits until count are available.
	BorrowPermits(count int)
	// UsePermits counts a read for each available permit, up to maxCount. The caller calls returnPermits once, after the reads.
	UsePermits(maxCount int) (usedCount int, returnPermits func())
}

// Limiter sizes the pages of one scan or export. Each row takes a permit (I6), and rowsPerSecond,
// unless it is 0, is a further limit. Its methods are called in turns.
type Limiter struct {
	permits Permits
	dueAt   clock.Instant
	// Every page from shortageStart through shortageEnd lacked permits. Both are clock.Never after a full page.
	shortageStart, shortageEnd clock.Instant
}

// NewLimiter returns a limiter whose first page is due.
func NewLimiter(permits Permits) *Limiter {
	return &Limiter{permits: permits, dueAt: clock.Never, shortageStart: clock.Never, shortageEnd: clock.Never}
}

func getPageRowCount(rowsPerSecond, maxRowCount int) int {
	if rowsPerSecond == 0 {
		return maxRowCount
	}
	return min(max(rowsPerSecond/int(time.Second/pageInterval), 1), maxRowCount)
}

// RequestPermits asks for the permits of the next page.
func (l *Limiter) RequestPermits(rowsPerSecond, maxRowCount int) {
	l.permits.BorrowPermits(getPageRowCount(rowsPerSecond, maxRowCount))
}

// TakePermits returns the number of rows that may be read now. Unless that is 0, the caller calls returnPermits after the reads.
func (l *Limiter) TakePermits(now clock.Instant, rowsPerSecond, maxRowCount int) (rowCount int, returnPermits func()) {
	if now < l.dueAt {
		return 0, nil
	}
	fullRowCount := getPageRowCount(rowsPerSecond, maxRowCount)
	switch rowCount, returnPermits = l.permits.UsePermits(fullRowCount); {
	case rowCount == fullRowCount:
		l.shortageStart, l.shortageEnd = clock.Never, clock.Never
	case l.shortageStart == clock.Never:
		l.shortageStart, l.shortageEnd = now, now
	default:
		l.shortageEnd = now
	}
	if rowCount == 0 {
		returnPermits()
		return 0, nil
	}
	if rowsPerSecond > 0 {
		l.dueAt = max(l.dueAt, now.Add(-pageInterval)).Add(time.Duration(rowCount) * time.Second / time.Duration(rowsPerSecond))
	}
	return rowCount, returnPermits
}

// IsBudgetLimited reports whether more permits would make the pages larger.
func (l *Limiter) IsBudgetLimited() bool {
	return l.shortageEnd.Sub(l.shortageStart) >= minShortageDuration
}
