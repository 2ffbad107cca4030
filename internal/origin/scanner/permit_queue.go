package scanner

import (
	"example.com/lodestar/internal/clock"
)

// waiterTimeout is how long a refused limiter keeps its turn without asking again.
const waiterTimeout = 10 * tickInterval

// permitQueue orders limiters by start-time fair queuing. Otherwise one that takes each permit as it
// is lent would starve one that has to gather the overhead of its page.
type permitQueue struct {
	// position is that of the last limiter that took permits, before it did.
	position int64
	// waiter, unless nil, lacked permits at refusedAt.
	waiter    *Limiter
	refusedAt clock.Instant
}

// usePermits is Permits.UsePermits, but uses none while an earlier limiter waits.
func (q *permitQueue) usePermits(l *Limiter, now clock.Instant, minCount, maxCount int) (usedCount int, returnPermits func()) {
	l.position = max(l.position, q.position)
	if q.waiter != nil && q.waiter != l && q.waiter.position <= l.position && now.Sub(q.refusedAt) < waiterTimeout {
		return 0, func() {}
	}
	if usedCount, returnPermits = l.permits.UsePermits(minCount, maxCount); usedCount == 0 {
		q.waiter, q.refusedAt = l, now
		return 0, returnPermits
	}
	if q.waiter == l {
		q.waiter = nil
	}
	q.position = l.position
	l.position += int64(usedCount)
	return usedCount, returnPermits
}
