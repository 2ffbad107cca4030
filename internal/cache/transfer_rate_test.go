package cache

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus/testutil"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/network/rpc"
)

// Every chunk takes 30 ms longer than the link's round trip, whatever the window.
func TestTransferWindowAllowsTheMinimumRateDespiteAConstantDelay(t *testing.T) {
	const baseRoundTrip, roundTrip = 60 * time.Millisecond, 90 * time.Millisecond
	window, now := newTransferWindow(0), clock.Instant(0)
	for round := range 50 {
		throughput := 0.0
		for window.reservedBytes = 0; window.reserveBytes(256 << 10); {
			throughput += 256 << 10 / roundTrip.Seconds()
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
	n.pacing.send = n.newSendController()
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
			runTransfer := func(duration time.Duration) {
				for range duration / time.Millisecond {
					node.process.Do(func() {
						for _, controller := range []*flow.Controller{&node.usePacing().send, &node.usePacing().receive} {
							if controller.GetWait(node.process.Now()) == 0 {
								controller.ChargeBytes(node.process.Now(), maxChunkBytes)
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
