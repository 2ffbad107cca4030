package flow

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
)

var spareLimits = Limits{MinRate: 2 * mebibyte, MaxRate: Unlimited, TargetDelay: targetQueueDelay / 2, MaxCredit: 2 * time.Millisecond}

func newSpareBottleneck() *bottleneck {
	return &bottleneck{controller: new(NewSpareRate(0, spareLimits, 16*mebibyte)), sampleInterval: SpareSampleInterval}
}

func TestSpareRateFillsTheCapacityWithAShortQueue(t *testing.T) {
	for _, capacity := range []float64{14, 25, 40, 60, 500} {
		t.Run(fmt.Sprint(capacity), func(t *testing.T) {
			b := newSpareBottleneck()
			b.expectRun(t, 2*time.Second, capacity, 0.7, 80*time.Millisecond)
			b.run(3*time.Second, capacity)
			b.expectRun(t, 30*time.Second, capacity, 0.95, 2*targetQueueDelay)
		})
	}
}

func TestSpareRateFollowsAChangeOfCapacity(t *testing.T) {
	b := newSpareBottleneck()
	b.run(5*time.Second, 64)
	b.expectRun(t, 2*time.Second, 32, 0.7, 120*time.Millisecond)
	b.run(5*time.Second, 4)
	b.expectRun(t, 5*time.Second, 4, 0.8, 4*targetQueueDelay)
	b.expectRun(t, 4*time.Second, 64, 0.7, 80*time.Millisecond)
}

func TestSpareRateIgnoresStallsThatItDoesNotCause(t *testing.T) {
	for _, stalledShare := range []float64{0.05, 0.15, 0.3} {
		t.Run(fmt.Sprint(stalledShare), func(t *testing.T) {
			b, random := newSpareBottleneck(), rand.New(rand.NewPCG(1, 2))
			b.drawStall = func() time.Duration {
				if random.Float64() < stalledShare {
					return time.Duration(10+random.IntN(40)) * time.Millisecond
				}
				return 0
			}
			b.run(5*time.Second, 40)
			b.expectRun(t, 30*time.Second, 40, 0.85, 80*time.Millisecond)
		})
	}
}

func (b *bottleneck) expectRun(t *testing.T, duration time.Duration, capacity, minUtilization float64, delayLimit time.Duration) {
	t.Helper()
	throughput, maxDelay := b.run(duration, capacity)
	t.Logf("%.1f of %.0f MiB/s for %v, longest delay %v", throughput, capacity, duration, maxDelay)
	if throughput < minUtilization*capacity || maxDelay > delayLimit {
		t.Errorf("expected at least %.1f MiB/s and at most %v", minUtilization*capacity, delayLimit)
	}
}
