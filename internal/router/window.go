package router

import (
	"cmp"
	"math"
	"slices"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/network/routing"
)

const (
	// uncongestedWindowBytes is the least window of a link without a backlog. It lets a failover start at its full rate.
	uncongestedWindowBytes = 16 << 20
	congestionDuration     = time.Second
)

// replyWindow bounds the replies that queue on a connection, where nothing can expire them (I9). A server reads
// requests in order, and none while its output is blocked, so a reply or pong acknowledges all earlier requests.
// The window admits twice the requests that the server has read in a round trip plus routing.StallMargin.
type replyWindow struct {
	// unacknowledged holds the attempts that the server may not have read, oldest first.
	unacknowledged      []sentBatch
	unacknowledgedCount int
	// pingedID is the first ID that follows the pending ping.
	pingedID uint64
	// readCount and replyBytes decay with that time constant.
	readCount, replyBytes float64
	updatedAt             clock.Instant
	// minRoundTrip excludes the backlog, which would otherwise enlarge the window.
	minRoundTrip time.Duration
	// congestedUntil is in the future if the link has had a backlog within congestionDuration.
	congestedUntil clock.Instant
	// size is a number of attempts, or 0 before the first acknowledgement.
	size int
}

type sentBatch struct {
	firstID, endID uint64
	sentAt         clock.Instant
}

func (w *replyWindow) recordBatch(batch sentBatch) {
	w.unacknowledged = append(w.unacknowledged, batch)
	w.unacknowledgedCount += int(batch.endID - batch.firstID)
}

func (w *replyWindow) acknowledgeBefore(endID uint64) {
	for len(w.unacknowledged) > 0 && w.unacknowledged[0].firstID < endID {
		oldest := &w.unacknowledged[0]
		count := int(min(oldest.endID, endID) - oldest.firstID)
		w.unacknowledgedCount, w.readCount = w.unacknowledgedCount-count, w.readCount+float64(count)
		if oldest.firstID = endID; endID >= oldest.endID {
			w.unacknowledged = slices.Delete(w.unacknowledged, 0, 1)
		}
	}
}

// recordReply detects a backlog by a reply, because silence can also be that of a slow miss.
func (w *replyWindow) recordReply(now clock.Instant, id uint64, valueBytes int) {
	w.acknowledgeBefore(id + 1)
	w.replyBytes += float64(valueBytes)
	if w.hasBacklog(now) {
		w.congestedUntil = now.Add(congestionDuration)
	}
}

func (w *replyWindow) getTimeConstant() time.Duration { return w.minRoundTrip + routing.StallMargin }

func (w *replyWindow) hasBacklog(now clock.Instant) bool {
	return len(w.unacknowledged) > 0 && now.Sub(w.unacknowledged[0].sentAt) > 2*w.getTimeConstant()
}

func (w *replyWindow) updateSize(now clock.Instant) {
	decay := math.Exp(-float64(now.Sub(w.updatedAt).Abs()) / float64(w.getTimeConstant()))
	// At least one request remains. Its size does too while replies are due, which on a slow link are far apart.
	countFactor := max(decay, min(1/w.readCount, 1))
	if w.unacknowledgedCount > 0 || now < w.congestedUntil {
		decay = countFactor
	}
	w.readCount, w.replyBytes, w.updatedAt = w.readCount*countFactor, w.replyBytes*decay, now
	readsPerByte := w.readCount / (w.replyBytes + 1)
	minSize := uncongestedWindowBytes * readsPerByte
	if now < w.congestedUntil {
		minSize = min(maxBatchBytes*readsPerByte, maxBatchOperations)
	}
	w.size = int(math.Ceil(max(2*w.readCount, minSize)))
}

// countSendable returns the number of unsent attempts that fit in l's window.
func (l *link) countSendable() int {
	if l.window.size == 0 {
		return l.attempts.countUnsent()
	}
	return min(l.attempts.countUnsent(), max(l.window.size-l.window.unacknowledgedCount, 0))
}

// isWindowFull reports whether any attempt waits for the window.
func (l *link) isWindowFull() bool { return l.countSendable() < l.attempts.countUnsent() }

// maintainWindow refuses the operations that have waited half of the timeout for l's window. The others then have time for their replies.
func (r *Router) maintainWindow(l *link) {
	wasFull := l.isWindowFull()
	l.window.minRoundTrip = min(cmp.Or(l.window.minRoundTrip, l.GetRoundTrip()), l.GetRoundTrip())
	if wasFull && r.now < l.window.congestedUntil {
		l.window.congestedUntil = r.now.Add(congestionDuration)
	}
	l.window.updateSize(r.now)
	if wasFull {
		// Without a pong, attempts that wait for the origin would fill the window.
		r.requestPing(l, 0)
		r.batches.request(l)
	}
	for limit := r.now.Add(-r.config.Timeout / 2); l.isWindowFull() && l.attempts.getSlot(l.attempts.unsentID).addedAt < limit; {
		l.attempts.unsentID++
		if operation, isPrimary := l.endAttempt(l.attempts.unsentID - 1); isPrimary {
			l.throttle.RecordRefused()
			r.statistics.ThrottledCount++
			r.fail(operation, frontend.RefusalOverloaded, "the connection has no capacity for the reply", nil)
		}
	}
}
