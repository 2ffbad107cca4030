package rewarm

import (
	"math"
	"time"

	"example.com/lodestar/internal/clock"
)

const (
	// A failure pauses the job. The pause doubles between these bounds until a fill succeeds.
	minFailurePause = 100 * time.Millisecond
	maxFailurePause = 2 * time.Second
)

// window bounds a job's fills as a congestion window does: it doubles per round trip until the
// first failure, and then grows by one. A failure, such as a refusal for the budget, halves it (I9).
type window struct {
	fillCount int
	size      float64
	// size doubles while it is below slowStartSize.
	slowStartSize float64
	// Fills are numbered from 1. One through reducedThrough started before the last reduction, and causes no other.
	lastNumber, reducedThrough uint64
	failurePause               time.Duration
	pausedUntil                clock.Instant
}

func newWindow() window {
	return window{size: 1, slowStartSize: math.Inf(1), failurePause: minFailurePause, pausedUntil: clock.Never}
}

func (w *window) hasRoom(now clock.Instant) bool {
	return w.fillCount < int(w.size) && now >= w.pausedUntil
}

func (w *window) pauseUntil(end clock.Instant) { w.pausedUntil = max(w.pausedUntil, end) }

// addFill returns the fill's number.
func (w *window) addFill() uint64 {
	w.fillCount++
	w.lastNumber++
	return w.lastNumber
}

func (w *window) recordSuccess(maxSize int) {
	w.failurePause = minFailurePause
	if w.size < w.slowStartSize {
		w.size++
	} else {
		w.size += 1 / w.size
	}
	w.size = min(w.size, float64(maxSize))
}

func (w *window) recordFailure(now clock.Instant, number uint64) {
	if number <= w.reducedThrough {
		return
	}
	// Failures without a success between them are an outage, and a window of one has not probed the capacity.
	if w.failurePause == minFailurePause && w.size >= 2 {
		w.slowStartSize = w.size / 2
	}
	w.reducedThrough, w.size = w.lastNumber, max(w.size/2, 1)
	w.pauseUntil(now.Add(w.failurePause))
	w.failurePause = min(2*w.failurePause, maxFailurePause)
}
