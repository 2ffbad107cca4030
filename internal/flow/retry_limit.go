package flow

import (
	"math"
	"time"

	"example.com/lodestar/internal/clock"
)

// retryWindow is the time constant with which a RetryLimit forgets.
const retryWindow = 5 * time.Second

// RetryLimit bounds further attempts by a share of the recent requests (I9). With
// a Share of 0.1, half a second of all requests can be resent at once, which covers
// the failure of a region, and a tenth of them in the long run.
type RetryLimit struct {
	Share float64
	// Reserve is the number of retries per retryWindow that need no requests.
	Reserve float64

	// balance is what requests have earned less what retries have taken, at decayedAt.
	balance   float64
	decayedAt clock.Instant
}

// RecordRequests credits requestCount first attempts.
func (b *RetryLimit) RecordRequests(now clock.Instant, requestCount int) {
	b.decay(now)
	b.balance += b.Share * float64(requestCount)
}

// TakeRetry reports whether one further attempt is allowed, and charges it if so.
func (b *RetryLimit) TakeRetry(now clock.Instant) bool {
	b.decay(now)
	if b.balance+b.Reserve < 1 {
		return false
	}
	b.balance--
	return true
}

// decay works in steps, which keeps the exponential off the path of most requests.
func (b *RetryLimit) decay(now clock.Instant) {
	if elapsed := now.Sub(b.decayedAt); elapsed >= retryWindow/16 || b.balance == 0 {
		b.balance *= math.Exp(-float64(elapsed.Abs()) / float64(retryWindow))
		b.decayedAt = now
	}
}
