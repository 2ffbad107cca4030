package admission

import (
	"testing"
	"time"

	"example.com/lodestar/internal/frontend"
)

func TestRetryAfterFollowsExcessDemand(t *testing.T) {
	const permitCount = 1000
	var excess excessDemand
	for _, test := range []struct {
		refusalsPerSecond int
		least, greatest   time.Duration
	}{{3000, 2800 * time.Millisecond, 3300 * time.Millisecond}, {100_000, frontend.MaxMeanRetryAfter, frontend.MaxMeanRetryAfter}, {100, 0, 200 * time.Millisecond}} {
		var delay time.Duration
		for range 10 * time.Second / tickInterval {
			excess.decayCount(tickInterval)
			for range time.Duration(test.refusalsPerSecond) * tickInterval / time.Second {
				delay = excess.recordRefusal(permitCount)
			}
		}
		if delay < test.least || delay > test.greatest {
			t.Errorf("delay at %d refusals/s = %v, expected %v to %v", test.refusalsPerSecond, delay, test.least, test.greatest)
		}
	}
}
