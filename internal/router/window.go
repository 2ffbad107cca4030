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
	windowSize
	// region is nil unless the link leads to a node.
	region *regionWindow
	// expiredSince is the time of the first of the consecutive replies to expired requests, or 0.
	expiredSince clock.Instant
}

// windowSize converts a rate of replies to a number of attempts.
type windowSize struct {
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
		if w.region != nil {
			w.region.readCount += float64(count)
		}
		if oldest.firstID = endID; endID >= oldest.endID {
			w.unacknowledged = slices.Delete(w.unacknowledged, 0, 1)
		}
	}
}

// recordReply detects a queue by a reply, because silence can also be that of a slow miss.
func (w *replyWindow) recordReply(now clock.Instant, id uint64, valueBytes int) {
	w.acknowledgeBefore(id + 1)
	w.recordBytes(valueBytes)
	if w.hasQueue(now) {
		w.congestedUntil = now.Add(congestionDuration)
		if w.region != nil && w.region.chargedCount >= w.region.size {
			w.region.congestedUntil = w.congestedUntil
		}
	}
}

func (w *replyWindow) recordBytes(valueBytes int) {
	w.replyBytes += float64(valueBytes)
	if w.region != nil {
		w.region.replyBytes += float64(valueBytes)
	}
}

// detectExpiredBacklog follows the replies of a frame. It reports whether those to expired requests have used the link
// for as long as makes a queue, and will do so for as long again. The window admits that many only if the values have grown.
func (w *replyWindow) detectExpiredBacklog(now clock.Instant, timeout time.Duration) bool {
	expiredCount := 0
	for _, batch := range w.unacknowledged {
		if now.Sub(batch.sentAt) <= timeout {
			break
		}
		expiredCount += int(batch.endID - batch.firstID)
	}
	if expiredCount == 0 {
		w.expiredSince = 0
		return false
	}
	w.expiredSince = cmp.Or(w.expiredSince, now)
	return now.Sub(w.expiredSince) > 2*w.getTimeConstant() && float64(expiredCount)*w.replyBytes/w.readCount > max(2*w.replyBytes, maxBatchBytes)
}

func (w *windowSize) getTimeConstant() time.Duration { return w.minRoundTrip + routing.StallMargin }

func (w *replyWindow) hasQueue(now clock.Instant) bool {
	return len(w.unacknowledged) > 0 && now.Sub(w.unacknowledged[0].sentAt) > 2*w.getTimeConstant()
}

func (w *replyWindow) updateSize(now clock.Instant, sharerCount int) {
	w.resize(now, sharerCount, w.unacknowledgedCount > 0)
}

// resize divides the least sizes by sharerCount, the number of dispatchers that may have such a window in use.
func (w *windowSize) resize(now clock.Instant, sharerCount int, hasDueReplies bool) {
	decay := math.Exp(-float64(now.Sub(w.updatedAt).Abs()) / float64(w.getTimeConstant()))
	// At least one request remains. Its size does too while replies are due, which on a slow link are far apart.
	countFactor := max(decay, min(1/w.readCount, 1))
	if hasDueReplies || now < w.congestedUntil {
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

// countSendable returns the number of unsent attempts that fit in c's window and in its region's.
func (c *channel) countSendable() int {
	count := c.window.region.limitRoom(c, c.attempts.countUnsent())
	if c.window.size == 0 {
		return count
	}
	return min(count, max(c.window.size-c.window.unacknowledgedCount, 0))
}

// isWindowFull reports whether any attempt waits for the window.
func (c *channel) isWindowFull() bool { return c.countSendable() < c.attempts.countUnsent() }

// acknowledgePong removes the batches that preceded the latest answered ping from c's window.
func (d *Dispatcher) acknowledgePong(c *channel) {
	for w := &c.window; len(w.unacknowledged) > 0 && w.unacknowledged[0].messageNumber < c.connection.pongedMessage.Load(); {
		w.acknowledgeBefore(w.unacknowledged[0].endID)
		c.chargeRegion(0)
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
	d.refuseWaiting(c, d.now.Add(-d.config.Timeout/2))
}

// discardExpiredReplies has c's connection replaced. The attempts that wait for it do not move to other nodes: an overload stays where it is (I9).
func (d *Dispatcher) discardExpiredReplies(c *channel) {
	d.updateChannel(c, requestReconnect)
	d.refuseWaiting(c, d.now)
}

// refuseWaiting refuses the attempts that were added before limit, while c's window is full.
func (d *Dispatcher) refuseWaiting(c *channel, limit clock.Instant) {
	for c.isWindowFull() && c.attempts.getSlot(c.attempts.unsentID).addedAt < limit {
		c.attempts.unsentID++
		if operation, isPrimary := c.endAttempt(c.attempts.unsentID - 1); isPrimary {
			c.throttle.RecordRefused()
			d.report.counts.ThrottledCount++
			d.fail(operation, frontend.RefusalOverloaded, "the connection has no capacity for the reply", nil)
		}
	}
}
