package client

import (
	"time"

	"example.com/lodestar/internal/frontend/native"
)

const (
	// minBatchInterval is the least time between the socket writes of a busy link.
	minBatchInterval = 3 * time.Millisecond
	// writeSpacing, times the nodes of the client's region, is the batch interval in
	// a large fleet. It keeps the client near 10,000 socket writes per second.
	writeSpacing = 100 * time.Microsecond
	// failoverWriteSpacing, times the busy links, applies if that is longer. It is less
	// than writeSpacing, because reads that cross regions have less time to spare.
	failoverWriteSpacing = 60 * time.Microsecond
	// maxBatchOperations and maxBatchBytes bound one socket write. A full batch does not wait.
	maxBatchOperations = 512
	maxBatchBytes      = 256 << 10
)

// duplicateFinder maps a key's hash to the ID of its latest read, on any link.
type duplicateFinder [512]uint32

// getBatchDelay returns how long l must wait before its next socket write. It
// requires Client.mutex.
func (c *Client) getBatchDelay(l *link, now time.Duration) time.Duration {
	spacedInterval := max(writeSpacing*time.Duration(len(c.routes.localLinks[healthUnusable])), failoverWriteSpacing*time.Duration(c.busyLinkCount))
	interval := max(minBatchInterval, spacedInterval.Truncate(time.Millisecond))
	// The deadlines of all links fall on the same instants, and share a wake-up.
	delay := l.batchSentAt.Round(interval) + interval - now
	switch {
	case delay <= 0 || len(l.queue) >= maxBatchOperations:
		return 0
	case l.pending.count > 0:
		return delay
	case c.callPeak.Record(c.calls.count):
		return 0
	case !l.isAwaitingCallers:
		l.isAwaitingCallers, c.awaitingLinks = true, append(c.awaitingLinks, l)
	}
	return delay
}

// recordConcurrency follows the start of a call, and ends the wait for further
// callers once all have called. It requires Client.mutex.
func (c *Client) recordConcurrency() {
	if !c.callPeak.Record(c.calls.count) {
		return
	}
	for _, l := range c.awaitingLinks {
		if l.isAwaitingCallers = false; len(l.queue) > 0 {
			l.requestBatch()
		}
	}
	clear(c.awaitingLinks)
	c.awaitingLinks = c.awaitingLinks[:0]
}

// fillBatch moves l's queue to its pending attempts and to its idle writer. If it is too
// early for a batch, it returns the time to wait. It requires Client.mutex.
func (c *Client) fillBatch(l *link, now time.Time) time.Duration {
	batch := l.writer
	batch.frames = batch.frames[:0]
	if len(l.queue) == 0 && !l.needsPing && !l.needsMap {
		return 0
	}
	sentAt := now.Sub(c.startedAt)
	if delay := c.getBatchDelay(l, sentAt); delay > 0 {
		return delay
	}
	// A ping travels with the requests, so a link in use needs no additional write.
	if l.startPing(now, activeProbeInterval); l.needsPing {
		batch.frames = native.AppendFrame(batch.frames, native.TypePing, nil)
		// The wait for this batch is not the node's silence.
		l.pingSentAt, l.silence = now, 0
	}
	if l.needsMap {
		batch.frames = native.AppendFrame(batch.frames, native.TypeMapQuery, nil)
	}
	l.needsPing, l.needsMap = false, false

	firstID, takenCount := l.pending.nextID, 0
	for ; takenCount < min(len(l.queue), maxBatchOperations) && len(batch.frames) < maxBatchBytes; takenCount++ {
		switch operation := l.queue[takenCount]; {
		case operation.isDone:
			c.releaseOperation(operation)
		case operation.isRead():
			if id := l.pending.add(operation, sentAt); !c.duplicates.shareReply(&l.pending, operation, id, firstID) {
				batch.frames = native.AppendRead(batch.frames, id, operation.key, &operation.call.readOptions)
			}
		default:
			call := operation.call
			call.sentTo = l.nodeName
			batch.frames = native.AppendFrame(batch.frames, native.TypeRequest, &native.Request{
				ID: l.pending.add(operation, sentAt), Operation: call.kind, Key: []byte(operation.key), Value: call.value,
			})
		}
	}
	c.hotKeys.batchCount += min(takenCount, 1)
	clear(l.queue[:takenCount])
	if takenCount == len(l.queue) {
		l.queue = l.queue[:0]
	} else {
		l.queue = l.queue[takenCount:]
		l.requestBatch()
	}
	if len(batch.frames) < maxBatchBytes {
		l.batchSentAt = sentAt
	}
	return 0
}

// shareReply makes the read with this id share the reply of an identical one in
// its batch, whose IDs start at firstID, and reports whether there is one.
func (f *duplicateFinder) shareReply(pending *attemptTable, operation *operation, id, firstID uint64) bool {
	latest := &f[operation.hash%uint32(len(f))]
	distance := uint64(uint32(id) - *latest)
	*latest = uint32(id)
	if distance > 0 && distance <= id-firstID {
		earlier := pending.getSlot(id - distance)
		if other := earlier.operation; other.key == operation.key && other.isRead() && other.call.readOptions == operation.call.readOptions && earlier.duplicateOffset == 0 {
			earlier.duplicateOffset = uint16(distance)
			return true
		}
	}
	return false
}
