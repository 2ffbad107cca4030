package flow

import (
	"math"
	"time"

	"example.com/lodestar/internal/clock"
)

const (
	// throttleWindow is the time constant with which a Throttle forgets.
	throttleWindow = 160 * time.Millisecond
	// A peer is offered throttleFactor times the requests that it accepts, plus
	// throttleSlack per window. The excess shows when it has room again.
	throttleFactor = 1.5
	throttleSlack  = 16
)

// Throttle refuses at the sender most of what an overloaded peer would refuse,
// because a refusal costs the peer a message too (I9). It refuses nothing while
// the peer accepts two thirds of the requests. The zero value is ready.
type Throttle struct {
	acceptedCount, refusedCount float64
	updatedAt                   clock.Instant
	refusedShare                float64
}

// RecordAccepted counts a request that the peer did not refuse for overload.
func (t *Throttle) RecordAccepted() { t.acceptedCount++ }

// RecordRefused counts a request that the peer refused for overload, or that IsRefused selected.
func (t *Throttle) RecordRefused() { t.refusedCount++ }

// IsRefused reports whether to refuse a request whose rank is uniform in [0, 1).
func (t *Throttle) IsRefused(rank float64) bool { return rank < t.refusedShare }

// Update recomputes the refused share. Call it every few milliseconds while requests are sent.
func (t *Throttle) Update(now clock.Instant) {
	elapsed := now.Sub(t.updatedAt).Abs()
	t.updatedAt, t.refusedShare = now, 0
	if t.acceptedCount+t.refusedCount < 1 {
		return
	}
	factor := math.Exp(-float64(elapsed) / float64(throttleWindow))
	t.acceptedCount *= factor
	t.refusedCount *= factor
	if offered, allowed := t.acceptedCount+t.refusedCount, throttleFactor*t.acceptedCount+throttleSlack; offered > allowed {
		t.refusedShare = 1 - allowed/offered
	}
}
