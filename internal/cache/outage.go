package cache

import (
	"time"

	"example.com/lodestar/internal/cache/fill"
	"example.com/lodestar/internal/clock"
)

const (
	maxOutageRetryAfter = 2 * time.Second
	// outageEndDelay is the time without a refusal that ends an outage. It exceeds
	// maxOutageRetryAfter, so that the retries of a single client continue one.
	outageEndDelay = 3 * time.Second
)

// outage is a run of refusals because another role is unreachable.
type outage struct {
	hasRefused           bool
	startedAt, refusedAt clock.Instant
}

// recordRefusal returns the duration of the outage so far.
func (o *outage) recordRefusal(now clock.Instant) time.Duration {
	if !o.hasRefused || now.Sub(o.refusedAt) > outageEndDelay {
		o.hasRefused, o.startedAt = true, now
	}
	o.refusedAt = now
	return now.Sub(o.startedAt)
}

// getRetryJitter records a refusal, and returns the range of the random part of its
// retry-after. That grows during an outage, as does the number of operations that
// clients retry. At a fixed retry-after their load would grow without bound, and
// all of them would be accepted at once when the outage ends.
func (r *responder) getRetryJitter(reason string) time.Duration {
	var duration time.Duration
	switch reason {
	case fill.ReasonNoOrigin:
		duration = r.writeOutage.recordRefusal(r.env.Now())
	case fill.ReasonNoHead, fill.ReasonNoAdmission, fill.ReasonNameExpired:
		duration = r.readOutage.recordRefusal(r.env.Now())
	}
	return min(2*defaultRetryAfter+duration/2, maxOutageRetryAfter-defaultRetryAfter)
}
