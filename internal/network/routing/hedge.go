package routing

import (
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/flow"
)

const (
	// MaxReplyTimeout is longer than a miss that crosses regions twice, and leaves one more round trip within flow.LatencyTarget.
	MaxReplyTimeout = flow.LatencyTarget * 3 / 5
	// requestsPerHedge limits hedges to 5% of the requests.
	requestsPerHedge = 20
)

// ReplyTimer estimates how long a peer's replies take, as TCP's retransmission timer does. The zero value is ready.
type ReplyTimer struct{ mean, deviation time.Duration }

// RecordReply adds one reply's delay. A stall counts as no more than a reply at the timeout, so it does not hide the next one.
func (t *ReplyTimer) RecordReply(delay, roundTrip time.Duration) {
	t.mean = max(t.mean, roundTrip)
	difference := min(delay, t.GetTimeout(roundTrip)) - t.mean
	t.mean += difference / 8
	t.deviation += (difference.Abs() - t.deviation) / 4
}

// GetTimeout returns the age from which a request is late.
func (t *ReplyTimer) GetTimeout(roundTrip time.Duration) time.Duration {
	margin := min(max(4*t.deviation, StallMargin/2), StallMargin)
	return min(max(max(t.mean, roundTrip)+margin, StallMargin), MaxReplyTimeout)
}

// HedgeQuota allows one hedge per requestsPerHedge requests (I9). A sender that is too small to save
// for a whole page can borrow one, and its later requests repay that. The zero value is ready.
type HedgeQuota struct {
	savings flow.RetryLimit
	// owedCount is a number of requests. Unlike the savings, it does not decay.
	owedCount int
}

// RecordRequests credits count first attempts.
func (b *HedgeQuota) RecordRequests(now clock.Instant, count int) {
	repaidCount := min(count, b.owedCount)
	b.owedCount -= repaidCount
	b.savings.Share = 1.0 / requestsPerHedge
	b.savings.RecordRequests(now, count-repaidCount)
}

// TakeHedge reports whether the savings allow one hedge, and charges it if so.
func (b *HedgeQuota) TakeHedge(now clock.Instant) bool { return b.savings.TakeRetry(now) }

// BorrowHedge is TakeHedge on credit. continuesPage is true if the previous hedge was of the same page, which is of no use in part.
func (b *HedgeQuota) BorrowHedge(continuesPage bool) bool {
	if b.owedCount > 0 && !continuesPage {
		return false
	}
	b.owedCount += requestsPerHedge
	return true
}
