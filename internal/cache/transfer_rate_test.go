package cache

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus/testutil"

	"example.com/lodestar/internal/cache/transfer"
	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/network/rpc"
)

// setTransferRate changes the node's limit as a donor, also for transfers in progress.
func (n *testNode) setTransferRate(rate int64) {
	n.pacing.MaxSendRate = rate
	n.pacing.RestartSendRate()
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
			f.run(2 * transfer.PacingIdleTimeout)
			node, getDelay, addedDelay := f.nodes[test.observedNode], f.world.GetDelay, time.Duration(0)
			f.world.GetDelay = func(from, to rpc.Address) time.Duration {
				if from.HostPort == test.delayedNode {
					return getDelay(from, to) + addedDelay
				}
				return getDelay(from, to)
			}
			runTransfer := func(duration time.Duration) {
				for range duration / time.Millisecond {
					node.process.Do(func() {
						node.pacing.MarkUsed()
						for _, controller := range []*flow.SpareRate{&node.pacing.Send, &node.pacing.Receive} {
							if controller.GetWait(node.process.Now()) == 0 {
								controller.ChargeBytes(node.process.Now(), transfer.MaxChunkBytes)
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
			addedDelay = 20 * time.Millisecond
			runTransfer(500 * time.Millisecond)
			if rate := node.pacing.Send.GetRate(); test.isExpectedAtMinimum && rate > float64(f.transferRate)*2/3 {
				t.Fatalf("the send rate is %.0f after 500ms, expected at most two thirds of %d", rate, f.transferRate)
			}
			earlierReceiveRate := node.pacing.Receive.GetRate()
			runTransfer(3500 * time.Millisecond)
			if sendRate, receiveRate := node.pacing.Send.GetRate(), node.pacing.Receive.GetRate(); test.isExpectedAtMinimum && (sendRate != transfer.MinRate || receiveRate > earlierReceiveRate/2) {
				t.Fatalf("the rates are %.0f and %.0f after 4s, expected the minimum and at most %.0f", sendRate, receiveRate, earlierReceiveRate/2)
			}
			// A slow recipient accepts a longer queue.
			addedDelay = 100 * time.Millisecond
			runTransfer(11500 * time.Millisecond)
			node.process.Do(node.updateGauges)
			sendRate, receiveRate := testutil.ToFloat64(node.metrics.transferSendRate), testutil.ToFloat64(node.metrics.transferReceiveRate)
			if test.isExpectedAtMinimum && (sendRate != transfer.MinRate || receiveRate != transfer.MinRate) {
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
