package transfer

import (
	"time"

	"example.com/lodestar/internal/clock"
)

const (
	// minTransferWindow keeps a node warming when its reads alone delay every chunk.
	minTransferWindow     = 1 << 20
	initialTransferWindow = 2 << 20
	// A chunk should queue for minQueueDelay plus a quarter of its donor's round trip.
	minQueueDelay = 5 * time.Millisecond
	// minRateQueueDelay is accepted in addition, to reach MinReceiveRate. A busy host
	// or a longer route delays every chunk, however small the window.
	minRateQueueDelay = 40 * time.Millisecond
)

// window bounds the chunk bytes that a node has requested and not yet
// received. Lookups share links and a processor with chunks, so they wait in any
// queue that chunks form. The window therefore follows delay, not loss: it grows
// until even the fastest chunk of a round has queued. See journal/bulk-transfer.md.
type window struct {
	limitBytes, reservedBytes int
	// isBelowMinRate is set while the node receives less than MinReceiveRate.
	isBelowMinRate bool

	// A round ends with the first reply to a request that was sent during it.
	roundStartedAt clock.Instant
	// bestRatio is the round's highest ratio of the target round trip to a chunk's.
	bestRatio float64
	// wasFull is set once the limit has delayed a request in this round.
	wasFull bool
}

func newWindow(now clock.Instant) window {
	return window{limitBytes: initialTransferWindow, roundStartedAt: now}
}

// reserveBytes reports whether a request for byteCount may be sent now.
func (w *window) reserveBytes(byteCount int) bool {
	if w.reservedBytes > 0 && w.reservedBytes+byteCount > w.limitBytes {
		w.wasFull = true
		return false
	}
	w.reservedBytes += byteCount
	return true
}

// recordChunk adjusts the limit for a chunk that took roundTrip, without its wait
// at the donor, on a link whose least round trip is baseRoundTrip.
func (w *window) recordChunk(sentAt, now clock.Instant, roundTrip, baseRoundTrip time.Duration) {
	target := baseRoundTrip + baseRoundTrip/4 + minQueueDelay
	if w.isBelowMinRate {
		target += minRateQueueDelay
	}
	w.bestRatio = max(w.bestRatio, float64(target)/float64(max(roundTrip, 1)))
	if sentAt < w.roundStartedAt {
		return
	}
	if w.bestRatio < 1 || w.wasFull {
		// A change shows only in the round after the next, so each round makes half of it.
		w.limitBytes = max(int(float64(w.limitBytes)*(1+min(w.bestRatio, 2))/2), minTransferWindow)
	}
	w.roundStartedAt, w.bestRatio, w.wasFull = now, 0, false
}
