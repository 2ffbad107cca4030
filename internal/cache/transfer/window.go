package transfer

import (
	"math"
	"time"

	"example.com/lodestar/internal/clock"
)

const (
	// minTransferWindow keeps a node warming when its reads alone delay every chunk.
	minTransferWindow     = 2 * MaxChunkBytes
	initialTransferWindow = 2 << 20
	// A chunk should queue for minQueueDelay plus a quarter of its donor's round trip.
	minQueueDelay = 5 * time.Millisecond
	// maxForeignDelay bounds window.foreignDelay.
	maxForeignDelay = 40 * time.Millisecond
	// unchangedRatioMargin is the greatest difference in window.bestRatio between rounds that have queued equally.
	unchangedRatioMargin = 0.03
)

// window bounds the chunk bytes that a node has requested and not yet
// received. Lookups share links and a processor with chunks, so they wait in any
// queue that chunks form. The window therefore follows delay, not loss: it grows
// until even the fastest chunk of a round has queued. See journal/decisions/bulk-transfer.md.
type window struct {
	limitBytes, reservedBytes int
	// foreignDelay is how long chunks are delayed whatever the window, as on a busy host or a longer route.
	foreignDelay time.Duration
	// firstQueued is the first of the latest rounds that have all queued equally, or zero.
	firstQueued queuedRound
	// linkDelay is by how much the mean chunk of the last round was slower than the fastest.
	linkDelay time.Duration
	// hasQueued ends the slow start, in which the limit doubles in each round.
	hasQueued bool

	// A round ends with the first reply to a request that was sent during it.
	roundStartedAt clock.Instant
	// bestRatio is the round's highest ratio of the target round trip to a chunk's.
	bestRatio float64
	// leastDelay is the least time of the round by which a chunk exceeded its base round trip.
	leastDelay time.Duration
	// totalDelay is the sum of that time over the round's chunkCount chunks.
	totalDelay time.Duration
	chunkCount int
	// wasFull is set once the limit has delayed a request in this round.
	wasFull bool
}

type queuedRound struct {
	limitBytes int
	bestRatio  float64
}

func newWindow(now clock.Instant) window {
	return window{limitBytes: initialTransferWindow, roundStartedAt: now, leastDelay: maxForeignDelay}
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
	w.leastDelay = min(w.leastDelay, roundTrip-baseRoundTrip)
	w.totalDelay += roundTrip - baseRoundTrip
	w.chunkCount++
	w.foreignDelay = min(w.foreignDelay, w.leastDelay)
	target := baseRoundTrip + baseRoundTrip/4 + minQueueDelay + w.foreignDelay
	w.bestRatio = max(w.bestRatio, float64(target)/float64(max(roundTrip, 1)))
	if sentAt >= w.roundStartedAt {
		w.adjustLimit()
		w.linkDelay = w.totalDelay/time.Duration(w.chunkCount) - w.leastDelay
		w.totalDelay, w.chunkCount = 0, 0
		w.roundStartedAt, w.bestRatio, w.leastDelay, w.wasFull = now, 0, maxForeignDelay, false
	}
}

// adjustLimit ends a round.
func (w *window) adjustLimit() {
	isQueuing := w.bestRatio < 1
	w.hasQueued = w.hasQueued || w.leastDelay > minQueueDelay
	if !isQueuing {
		w.firstQueued = queuedRound{}
	} else if math.Abs(w.bestRatio-w.firstQueued.bestRatio) > unchangedRatioMargin {
		w.firstQueued = queuedRound{w.limitBytes, w.bestRatio}
	}
	switch {
	case w.firstQueued.limitBytes-w.limitBytes >= max(MaxChunkBytes, w.limitBytes/8) && w.leastDelay < maxForeignDelay:
		// A smaller window has not shortened the round trip.
		w.foreignDelay, w.limitBytes = w.leastDelay, w.firstQueued.limitBytes
	case isQueuing && w.limitBytes == minTransferWindow:
		w.foreignDelay = w.leastDelay
	case w.wasFull && !w.hasQueued:
		w.limitBytes *= 2
	case w.wasFull || isQueuing:
		// A change shows only in the round after the next, so each round makes half of it.
		w.limitBytes = max(int(float64(w.limitBytes)*(1+min(w.bestRatio, 2))/2), minTransferWindow)
	}
}
