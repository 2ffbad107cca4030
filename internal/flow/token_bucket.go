package flow

import (
	"time"

	"example.com/lodestar/internal/clock"
)

// TokenBucket allows a burst of events, and then one per interval.
type TokenBucket struct {
	interval, burstDuration time.Duration
	// emptyAt is when the bucket held, or will hold, exactly no tokens.
	emptyAt clock.Instant
}

// NewTokenBucket returns a bucket that holds burstCount tokens.
func NewTokenBucket(interval time.Duration, burstCount int) TokenBucket {
	return TokenBucket{interval: interval, burstDuration: time.Duration(burstCount) * interval, emptyAt: clock.Never}
}

// TakeToken reports whether an event is allowed at now, and charges it if so.
func (b *TokenBucket) TakeToken(now clock.Instant) bool {
	if b.emptyAt >= now {
		return false
	}
	b.AddTokens(now, -1)
	return true
}

// GetTokens returns the tokens at now.
func (b *TokenBucket) GetTokens(now clock.Instant) float64 {
	return float64(min(now.Sub(b.emptyAt), b.burstDuration)) / float64(b.interval)
}

// AddTokens adds count tokens, up to the burst. A negative count may leave the bucket below 0.
func (b *TokenBucket) AddTokens(now clock.Instant, count float64) {
	b.emptyAt = max(b.emptyAt, now.Add(-b.burstDuration)).Add(-time.Duration(count * float64(b.interval)))
}

// GetWait returns how long the bucket stays below 0 tokens.
func (b *TokenBucket) GetWait(now clock.Instant) time.Duration { return max(b.emptyAt.Sub(now), 0) }
