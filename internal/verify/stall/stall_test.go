package stall

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"
)

func TestStallsTakeTheirShareOfTheTime(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, share := range []float64{0.05, DefaultShare, 0.9} {
		var totalRunning, totalStalled time.Duration
		shortest, longest := time.Hour, time.Duration(0)
		for range 100_000 {
			running, stalled := DrawCycle(random, share)
			totalRunning, totalStalled, shortest, longest = totalRunning+running, totalStalled+stalled, min(shortest, stalled), max(longest, stalled)
		}
		if actual := totalStalled.Seconds() / (totalRunning + totalStalled).Seconds(); math.Abs(actual-share) > 0.005 {
			t.Errorf("stalled share = %v, expected %v", actual, share)
		}
		if shortest.Round(time.Millisecond) != MinDuration || longest.Round(time.Millisecond) != MaxDuration {
			t.Errorf("stalls last %v to %v, expected %v to %v", shortest, longest, MinDuration, MaxDuration)
		}
	}
}
