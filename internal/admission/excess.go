package admission

import (
	"time"

	"example.com/lodestar/internal/frontend"
)

// excessDemand sizes the retry-after of budget refusals. With a fixed delay, the
// retries of a lasting overload multiply the load on every node.
type excessDemand struct {
	// refusalCount approximates the refusals of the last window.
	refusalCount float64
}

// recordRefusal returns the time that permitCount permits need for the recent refusals.
func (e *excessDemand) recordRefusal(permitCount int) time.Duration {
	e.refusalCount++
	return time.Duration(min(e.refusalCount/float64(max(permitCount, 1))*float64(window), float64(frontend.MaxMeanRetryAfter)))
}

func (e *excessDemand) decayCount(elapsed time.Duration) {
	e.refusalCount *= 1 - float64(elapsed)/float64(window)
}
