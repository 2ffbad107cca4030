package transfer

import (
	"fmt"
	"testing"
	"time"

	"example.com/lodestar/internal/clock"
)

// Every chunk takes 30 ms longer than the link's round trip, whatever the window.
func TestTransferWindowGrowsDespiteAConstantDelay(t *testing.T) {
	const baseRoundTrip, roundTrip, minThroughput = 60 * time.Millisecond, 90 * time.Millisecond, 24 << 20
	window, now := newWindow(0), clock.Instant(0)
	for round := range 60 {
		throughput := 0.0
		for window.reservedBytes = 0; window.reserveBytes(MaxChunkBytes); {
			throughput += MaxChunkBytes / roundTrip.Seconds()
		}
		if round > 5 && throughput < 0.85*minThroughput {
			t.Fatalf("throughput is %.0f in round %d, expected at least %d", throughput, round, minThroughput)
		}
		window.recordChunk(now, now.Add(roundTrip), roundTrip, baseRoundTrip)
		now = now.Add(roundTrip)
	}
	window.recordChunk(now, now.Add(baseRoundTrip), baseRoundTrip, baseRoundTrip)
	if window.foreignDelay != 0 {
		t.Fatalf("foreignDelay is %v after a punctual chunk, expected 0", window.foreignDelay)
	}
}

// The chunks share one first-in, first-out link.
func TestTransferWindowFillsTheLinkWithAShortQueue(t *testing.T) {
	for _, link := range []struct {
		megabytesPerSecond int
		roundTrip          time.Duration
	}{{30, 30 * time.Millisecond}, {55, 30 * time.Millisecond}, {55, 80 * time.Millisecond}, {80, 60 * time.Millisecond}, {1000, 10 * time.Millisecond}} {
		t.Run(fmt.Sprint(link), func(t *testing.T) {
			const settleTime, duration = 2 * time.Second, 10 * time.Second
			type chunk struct{ sentAt, arrivesAt clock.Instant }
			var inFlight []chunk
			var now, linkIdleAt clock.Instant
			var chunkCount int
			var maxQueueDelay time.Duration
			window, chunkTime := newWindow(now), MaxChunkBytes*time.Microsecond/time.Duration(link.megabytesPerSecond)
			for now.Sub(0) < settleTime+duration {
				for window.reserveBytes(MaxChunkBytes) {
					linkIdleAt = max(linkIdleAt, now.Add(link.roundTrip)).Add(chunkTime)
					inFlight = append(inFlight, chunk{now, linkIdleAt})
				}
				next := inFlight[0]
				now, inFlight, window.reservedBytes = next.arrivesAt, inFlight[1:], window.reservedBytes-MaxChunkBytes
				window.recordChunk(next.sentAt, now, now.Sub(next.sentAt), link.roundTrip)
				if now.Sub(0) > settleTime {
					chunkCount, maxQueueDelay = chunkCount+1, max(maxQueueDelay, now.Sub(next.sentAt)-link.roundTrip)
				}
			}
			utilization := float64(time.Duration(chunkCount)*chunkTime) / float64(duration)
			if limit := link.roundTrip/4 + minQueueDelay + 2*chunkTime + 2*time.Millisecond; utilization < 0.85 || maxQueueDelay > limit {
				t.Fatalf("utilization is %.2f and the longest delay %v, expected at least 0.85 and at most %v", utilization, maxQueueDelay, limit)
			}
			t.Logf("utilization %.2f, longest delay %v", utilization, maxQueueDelay)
		})
	}
}
