package cache

import (
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus/testutil"

	"example.com/lodestar/internal/cache/transfer"
	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/verify/testsize"
)

// setTransferRate changes the node's limit as a donor, also for transfers in progress.
func (n *testNode) setTransferRate(rate int64) {
	n.warmer.pacing.MaxSendRate = rate
	n.warmer.pacing.RestartSendRate()
}

func TestTransferYieldsOnlyToTheNodesOwnDelay(t *testing.T) {
	testsize.SkipIfShort(t)
	t.Parallel()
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
						node.warmer.pacing.MarkUsed()
						for _, controller := range []*flow.SpareRate{&node.warmer.pacing.Send, &node.warmer.pacing.Receive} {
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
			const maxSendRate, maxReceiveRate = 10 << 20, 24 << 20
			if sendRate, receiveRate := node.warmer.pacing.Send.GetRate(), node.warmer.pacing.Receive.GetRate(); test.isExpectedAtMinimum && (sendRate > maxSendRate || receiveRate > maxReceiveRate) {
				t.Fatalf("the rates are %.0f and %.0f after 500ms, expected at most %d and %d", sendRate, receiveRate, maxSendRate, maxReceiveRate)
			}
			runTransfer(3500 * time.Millisecond)
			if sendRate, receiveRate := node.warmer.pacing.Send.GetRate(), node.warmer.pacing.Receive.GetRate(); test.isExpectedAtMinimum && (sendRate != transfer.MinRate || receiveRate > maxReceiveRate) {
				t.Fatalf("the rates are %.0f and %.0f after 4s, expected the minimum and at most %d", sendRate, receiveRate, maxReceiveRate)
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

// A chunk of 20 ms at this rate holds one entry, and a partition gets one chunk per round trip.
func TestLowTransferRateIsNotLimitedToOneEntryPerRoundTrip(t *testing.T) {
	const keyCount = 200
	f := startFleet(t, 2)
	for item := range keyCount {
		f.backend.commit(makeKey(item), make([]byte, 20))
	}
	f.run(time.Second)
	f.nodes["r1-0"].setTransferRate(2 << 10)
	f.nodes["r1-1"].setTransferRate(2 << 10)
	chunkCount := 0
	f.world.OnDeliver = func(_, _ rpc.Address, _ []byte, message wire.Message) {
		if _, isChunk := message.(*wire.TransferChunk); isChunk {
			chunkCount++
		}
	}
	f.waitUntil(time.Minute, "warm", f.startNode("r0-0", vfs.NewMem()).isWarm)
	if chunkCount > keyCount/4 {
		t.Errorf("%d keys took %d chunks, expected at most %d", keyCount, chunkCount, keyCount/4)
	}
}

// The donor's link carries its chunks and its replies to reads in one queue. Its capacity falls during the transfer.
func TestTransferKeepsReadLatencyBounded(t *testing.T) {
	testsize.SkipIfShort(t)
	t.Parallel()
	const (
		earlierCapacity, laterCapacity = 16 << 20, 4 << 20
		valueBytes, keyCount           = 4000, 12_000
		maxLatency, maxSettledLatency  = 250 * time.Millisecond, 50 * time.Millisecond
	)
	f := startFleet(t, 2)
	getKey := func(item int) string { return fmt.Sprintf("catalog:{%d}", item) }
	f.memoryLimit = 256 << 20
	donor := f.startNode("r1-0", vfs.NewMem())
	f.waitUntil(2*time.Second, "the donor", donor.isWarm)
	for item := range keyCount {
		value := make([]byte, valueBytes)
		for index := 0; index < valueBytes; index += 8 {
			binary.LittleEndian.PutUint64(value[index:], f.world.Random().Uint64())
		}
		if f.backend.commit(getKey(item), value); item%500 == 0 {
			f.run(10 * time.Millisecond) // The mock sends all new records in one frame.
		}
	}
	f.run(time.Second)
	capacity, idleAt := earlierCapacity, time.Duration(0)
	f.world.GetSendDelay = func(from rpc.Address, byteCount int) time.Duration {
		if from.HostPort != "r1-0" {
			return 0
		}
		idleAt = max(idleAt, f.world.GetElapsed()) + time.Duration(byteCount)*time.Second/time.Duration(capacity)
		return idleAt - f.world.GetElapsed()
	}
	recipient := f.startNode("r0-0", vfs.NewMem())
	measureLatency := func(duration time.Duration) (highest time.Duration) {
		var reads []*call
		for range duration / (10 * time.Millisecond) {
			reads = append(reads, f.nodes["r1-1"].get(getKey(f.world.Random().IntN(keyCount))))
			f.run(10 * time.Millisecond)
		}
		for _, read := range reads {
			highest = max(highest, read.expectStatus(frontend.StatusOK).latency)
		}
		return highest
	}
	if latency := measureLatency(time.Second); latency > maxLatency {
		t.Errorf("the highest latency is %v at the transfer's start, expected at most %v", latency, maxLatency)
	}
	capacity = laterCapacity
	if latency := measureLatency(2 * time.Second); latency > maxLatency {
		t.Errorf("the highest latency is %v after the capacity fell, expected at most %v", latency, maxLatency)
	}
	if latency := measureLatency(2 * time.Second); latency > maxSettledLatency || recipient.isWarm() {
		t.Errorf("the highest latency is %v from 2s later, and isWarm = %v, expected at most %v during the transfer", latency, recipient.isWarm(), maxSettledLatency)
	}
}
