package cache

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus/testutil"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/rpc"
)

const mebibyte = 1 << 20

// bottleneck is a first-in, first-out queue behind a sender that always has a
// chunk. The controller sees its delay one sample late.
type bottleneck struct {
	controller  rateController
	now, idleAt clock.Instant
	lastDelay   time.Duration
}

func newBottleneck(maxRate float64) *bottleneck {
	return &bottleneck{controller: newRateController(0, minSendRate, maxRate, maxRateCredit)}
}

// run returns the throughput in MiB/s and the longest delay, at a capacity in MiB/s.
func (b *bottleneck) run(duration time.Duration, capacity float64) (throughput float64, maxDelay time.Duration) {
	const chunkBytes = 64 << 10
	byteCount := 0
	for range duration / delaySampleInterval {
		for range delaySampleInterval / time.Millisecond {
			for b.now = b.now.Add(time.Millisecond); b.controller.getWait(b.now) == 0; byteCount += chunkBytes {
				b.controller.chargeBytes(b.now, chunkBytes)
				b.idleAt = max(b.idleAt, b.now).Add(time.Duration(chunkBytes / (capacity * mebibyte) * float64(time.Second)))
			}
		}
		b.controller.recordSample(b.now, b.lastDelay, true)
		b.lastDelay = max(b.idleAt.Sub(b.now), 0)
		maxDelay = max(maxDelay, b.lastDelay)
	}
	return float64(byteCount) / mebibyte / duration.Seconds(), maxDelay
}

func TestRateUsesTheSpareCapacityWithAShortQueue(t *testing.T) {
	for _, capacity := range []float64{14, 25, 60, 500} {
		t.Run(fmt.Sprint(capacity), func(t *testing.T) {
			b := newBottleneck(maxReceiveRate)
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
	if b.run(8*time.Second, 100); b.controller.rate != 64*mebibyte {
		t.Errorf("rate is %.0f after the capacity returned, expected the maximum", b.controller.rate)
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
	controller := newRateController(0, minSendRate, maxReceiveRate, maxRateCredit)
	for now := clock.Instant(0); now.Sub(0) < 10*time.Second; now = now.Add(delaySampleInterval) {
		controller.chargeBytes(now, maxChunkBytes) // half of the rate, in a burst
		controller.getWait(now)
		controller.recordSample(now.Add(delaySampleInterval), 0, true)
	}
	if controller.rate != minSendRate {
		t.Fatalf("rate is %.0f, expected %d", controller.rate, minSendRate)
	}
}

// Every chunk takes 30 ms longer than the link's round trip, whatever the window.
func TestTransferWindowAllowsTheMinimumRateDespiteAConstantDelay(t *testing.T) {
	const baseRoundTrip, roundTrip = 60 * time.Millisecond, 90 * time.Millisecond
	window, now := newTransferWindow(0), clock.Instant(0)
	for round := range 50 {
		throughput := 0.0
		for window.reservedBytes = 0; window.reserveBytes(maxChunkBytes); {
			throughput += maxChunkBytes / roundTrip.Seconds()
		}
		if round > 5 && (throughput < 0.85*minReceiveRate || throughput > 1.3*minReceiveRate) {
			t.Fatalf("throughput is %.0f in round %d, expected about %d", throughput, round, minReceiveRate)
		}
		window.isBelowMinRate = throughput < minReceiveRate
		window.recordChunk(now, now.Add(roundTrip), roundTrip, baseRoundTrip)
		now = now.Add(roundTrip)
	}
}

// setTransferRate changes the node's limit as a donor, also for transfers in progress.
func (n *testNode) setTransferRate(rate int64) {
	n.options.TransferRate = rate
	n.pacing.send = newRateController(n.process.Now(), minSendRate, float64(rate), maxRateCredit)
}

func TestTransferYieldsOnlyToTheNodesOwnDelay(t *testing.T) {
	for _, test := range []struct {
		name, delayedNode, observedNode string
		hasReads, isExpectedAtMinimum   bool
	}{
		{"busy donor", "r1-0", "r1-0", true, true},
		{"busy donor without reads", "r1-0", "r1-0", false, false},
		{"one busy peer", "r1-1", "r1-0", true, false},
		{"busy recipient", "r0-0", "r0-0", true, true},
		{"recipient of a busy donor", "r1-0", "r0-0", true, false},
	} {
		t.Run(test.name, func(t *testing.T) {
			f := startFleet(t, 2)
			f.run(2 * pacingIdleTimeout)
			node, getDelay, isDelayed := f.nodes[test.observedNode], f.world.GetDelay, false
			f.world.GetDelay = func(from, to rpc.Address) time.Duration {
				if isDelayed && from.HostPort == test.delayedNode {
					return getDelay(from, to) + 2*targetQueueDelay
				}
				return getDelay(from, to)
			}
			pacing := &node.pacing
			runTransfer := func(duration time.Duration) {
				for range duration / time.Millisecond {
					node.process.Do(func() {
						for _, controller := range []*rateController{&node.usePacing().send, &pacing.receive} {
							if controller.getWait(node.process.Now()) == 0 {
								controller.chargeBytes(node.process.Now(), maxChunkBytes)
							}
						}
					})
					if test.hasReads {
						node.get(priceKey)
					}
					f.run(time.Millisecond)
				}
			}
			runTransfer(2 * time.Second)
			isDelayed = true
			runTransfer(500 * time.Millisecond)
			node.process.Do(node.updateGauges)
			sendRate, receiveRate := testutil.ToFloat64(node.metrics.transferSendRate), testutil.ToFloat64(node.metrics.transferReceiveRate)
			if test.isExpectedAtMinimum && (sendRate != minSendRate || receiveRate != minReceiveRate) {
				t.Fatalf("the rates are %.0f and %.0f, expected their minimums", sendRate, receiveRate)
			}
			if !test.isExpectedAtMinimum && (sendRate != float64(f.transferRate) || receiveRate < sendRate) {
				t.Fatalf("the rates are %.0f and %.0f, expected at least %d", sendRate, receiveRate, f.transferRate)
			}
		})
	}
}

// The slow donor would need two minutes for one partition.
func TestRecipientPrefersTheDonorWithTheShorterQueue(t *testing.T) {
	f := startFleet(t, 3)
	for item := range 2000 {
		f.backend.commit(makeKey(item), make([]byte, 4000))
	}
	f.run(time.Second)
	f.nodes["r0-0"].setTransferRate(16 << 10)
	f.waitUntil(5*time.Second, "warm", f.startNode("r1-0", vfs.NewMem()).isWarm)
}
