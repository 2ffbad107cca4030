package flow

import (
	"time"

	"example.com/lodestar/internal/clock"
)

// TokenBucket allows a burst of events, and then one per interval.
type TokenBucket struct {
	interval, burstDuration time.Duration
	// paidUntil is when the events so far have been paid for at one interval each.
	paidUntil clock.Instant
}

// NewTokenBucket returns a bucket that holds burstCount tokens.
func NewTokenBucket(interval time.Duration, burstCount int) TokenBucket {
	return TokenBucket{interval: interval, burstDuration: time.Duration(burstCount) * interval, paidUntil: clock.Never}
}

// TakeToken reports whether an event is allowed at now, and charges it if so.
func (b *TokenBucket) TakeToken(now clock.Instant) bool {
	b.paidUntil = max(b.paidUntil, now.Add(-b.burstDuration))
	if b.paidUntil >= now {
		return false
	}
	b.paidUntil = b.paidUntil.Add(b.interval)
	return true
}
