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
	// uncongestedWindowBytes is the least window of a link without a queue. It lets a failover start at its full rate.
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
	// readCount and replyBytes decay with that time constant.
	readCount, replyBytes float64
	updatedAt             clock.Instant
	// minRoundTrip excludes the queue, which would otherwise enlarge the window.
	minRoundTrip time.Duration
	// congestedUntil is in the future if the link has had a queue within congestionDuration.
	congestedUntil clock.Instant
	// size is a number of attempts, or 0 before the first acknowledgement.
	size int
}

type sentBatch struct {
	firstID, endID, messageNumber uint64
	sentAt                        clock.Instant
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

// recordReply detects a queue by a reply, because silence can also be that of a slow miss.
func (w *replyWindow) recordReply(now clock.Instant, id uint64, valueBytes int) {
	w.acknowledgeBefore(id + 1)
	w.replyBytes += float64(valueBytes)
	if w.hasQueue(now) {
		w.congestedUntil = now.Add(congestionDuration)
	}
}

func (w *replyWindow) getTimeConstant() time.Duration { return w.minRoundTrip + routing.StallMargin }

func (w *replyWindow) hasQueue(now clock.Instant) bool {
	return len(w.unacknowledged) > 0 && now.Sub(w.unacknowledged[0].sentAt) > 2*w.getTimeConstant()
}

// updateSize divides the least sizes by sharerCount, the number of windows that the connection may have in use.
func (w *replyWindow) updateSize(now clock.Instant, sharerCount int) {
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
	w.size = int(math.Ceil(max(2*w.readCount, minSize/float64(sharerCount))))
}

// countSendable returns the number of unsent attempts that fit in c's window.
func (c *channel) countSendable() int {
	if c.window.size == 0 {
		return c.attempts.countUnsent()
	}
	return min(c.attempts.countUnsent(), max(c.window.size-c.window.unacknowledgedCount, 0))
}

// isWindowFull reports whether any attempt waits for the window.
func (c *channel) isWindowFull() bool { return c.countSendable() < c.attempts.countUnsent() }

// acknowledgePong removes the batches that preceded the latest answered ping from c's window.
func (d *Dispatcher) acknowledgePong(c *channel) {
	for w := &c.window; len(w.unacknowledged) > 0 && w.unacknowledged[0].messageNumber < c.connection.pongedMessage.Load(); {
		w.acknowledgeBefore(w.unacknowledged[0].endID)
		d.updateChannel(c, 0)
	}
}

// maintainWindow refuses the operations that have waited half of the timeout for c's window. The others then have time for their replies.
func (d *Dispatcher) maintainWindow(c *channel) {
	d.acknowledgePong(c)
	wasFull, roundTrip := c.isWindowFull(), c.roundTrip.load()
	c.window.minRoundTrip = min(cmp.Or(c.window.minRoundTrip, roundTrip), roundTrip)
	if wasFull && d.now < c.window.congestedUntil {
		c.window.congestedUntil = d.now.Add(congestionDuration)
	}
	c.window.updateSize(d.now, d.activeCount)
	if wasFull {
		// Without a pong, attempts that wait for the origin would fill the window.
		d.updateChannel(c, requestPing|requestSend)
	}
	for limit := d.now.Add(-d.config.Timeout / 2); c.isWindowFull() && c.attempts.getSlot(c.attempts.unsentID).addedAt < limit; {
		c.attempts.unsentID++
		if operation, isPrimary := c.endAttempt(c.attempts.unsentID - 1); isPrimary {
			c.throttle.RecordRefused()
			d.report.counts.ThrottledCount++
			d.fail(operation, frontend.RefusalOverloaded, "the connection has no capacity for the reply", nil)
		}
	}
}
