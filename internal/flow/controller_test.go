package flow

import (
	"fmt"
	"testing"
	"time"

	"example.com/lodestar/internal/clock"
)

const (
	mebibyte         = 1 << 20
	minRate          = 10 * mebibyte
	targetQueueDelay = 10 * time.Millisecond
)

func newTestController(maxRate float64) Controller {
	return NewController(0, Limits{MinRate: minRate, MaxRate: maxRate, TargetDelay: targetQueueDelay, MaxCredit: 2 * time.Millisecond})
}

// bottleneck is a first-in, first-out queue behind a sender that always has a
// chunk. The controller sees its delay one sample late.
type bottleneck struct {
	controller interface {
		GetRate() float64
		GetWait(clock.Instant) time.Duration
		ChargeBytes(clock.Instant, int)
		RecordSample(clock.Instant, time.Duration, bool)
	}
	sampleInterval time.Duration
	// drawStall, unless nil, returns what the host adds to a sample.
	drawStall   func() time.Duration
	now, idleAt clock.Instant
	lastDelay   time.Duration
}

func newBottleneck(maxRate float64) *bottleneck {
	return &bottleneck{controller: new(newTestController(maxRate)), sampleInterval: SampleInterval}
}

// run returns the throughput in MiB/s and the longest delay, at a capacity in MiB/s.
func (b *bottleneck) run(duration time.Duration, capacity float64) (throughput float64, maxDelay time.Duration) {
	const chunkBytes = 64 << 10
	byteCount := 0
	for range duration / b.sampleInterval {
		for range b.sampleInterval / time.Millisecond {
			for b.now = b.now.Add(time.Millisecond); b.controller.GetWait(b.now) == 0; byteCount += chunkBytes {
				b.controller.ChargeBytes(b.now, chunkBytes)
				b.idleAt = max(b.idleAt, b.now).Add(time.Duration(chunkBytes / (capacity * mebibyte) * float64(time.Second)))
			}
		}
		if b.drawStall != nil {
			b.lastDelay += b.drawStall()
		}
		b.controller.RecordSample(b.now, b.lastDelay, true)
		b.lastDelay = max(b.idleAt.Sub(b.now), 0)
		maxDelay = max(maxDelay, b.lastDelay)
	}
	return float64(byteCount) / mebibyte / duration.Seconds(), maxDelay
}

func TestRateUsesTheSpareCapacityWithAShortQueue(t *testing.T) {
	for _, capacity := range []float64{14, 25, 60, 500} {
		t.Run(fmt.Sprint(capacity), func(t *testing.T) {
			b := newBottleneck(Unlimited)
			if _, maxDelay := b.run(5*time.Second, capacity); maxDelay > 100*time.Millisecond {
				t.Errorf("the longest delay of the slow start is %v, expected at most 100ms", maxDelay)
			}
			throughput, maxDelay := b.run(30*time.Second, capacity)
			if throughput < 0.7*capacity || maxDelay > 2*targetQueueDelay {
				t.Errorf("throughput is %.1f MiB/s and the longest delay %v, expected at least %.1f and at most %v", throughput, maxDelay, 0.7*capacity, 2*targetQueueDelay)
			}
			t.Logf("throughput %.1f MiB/s, longest delay %v", throughput, maxDelay)
		})
	}
}

func TestRateFollowsAChangeOfCapacity(t *testing.T) {
	b := newBottleneck(64 * mebibyte)
	b.run(5*time.Second, 100)
	if _, maxDelay := b.run(time.Second, 32); maxDelay > 150*time.Millisecond || b.lastDelay > targetQueueDelay {
		t.Errorf("the delay rose to %v and is %v, expected at most 150ms and %v", maxDelay, b.lastDelay, targetQueueDelay)
	}
	if b.run(8*time.Second, 100); b.controller.GetRate() != 64*mebibyte {
		t.Errorf("rate is %.0f after the capacity returned, expected the maximum", b.controller.GetRate())
	}
}

func TestRateStaysWithinItsLimits(t *testing.T) {
	for _, test := range []struct{ maxRate, capacity, expected float64 }{{64, 1000, 64}, {64, 1, 10}, {2, 1000, 2}, {2, 1, 2}} {
		b := newBottleneck(test.maxRate * mebibyte)
		b.run(5*time.Second, test.capacity)
		if throughput, _ := b.run(10*time.Second, test.capacity); throughput < 0.99*test.expected || throughput > 1.01*test.expected {
			t.Errorf("throughput is %.2f MiB/s, expected %+v", throughput, test)
		}
	}
}

func TestRateDoesNotRiseWhileItIsNotTheLimit(t *testing.T) {
	controller := newTestController(Unlimited)
	for now := clock.Instant(0); now.Sub(0) < 10*time.Second; now = now.Add(SampleInterval) {
		controller.ChargeBytes(now, 256<<10) // half of the rate, in a burst
		controller.GetWait(now)
		controller.RecordSample(now.Add(SampleInterval), 0, true)
	}
	if controller.rate != minRate {
		t.Fatalf("rate is %.0f, expected %d", controller.rate, minRate)
	}
}
