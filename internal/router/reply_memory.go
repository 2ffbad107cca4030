package router

import (
	"slices"

	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/native"
)

// reserveFrame reports whether partial may hold all of the current frame. To wait for
// memory instead would let slow nodes delay the pongs and small replies of healthy ones.
func (c *Connection) reserveFrame(frameBytes int) bool {
	usedBytes, limitBytes := &c.router.limits.incompleteReplyBytes, c.router.config.MaxIncompleteReplyBytes
	if frameBytes <= maxRetainedBytes || c.reservedBytes > 0 || limitBytes == 0 {
		return true
	}
	if c.discardedBytes > 0 || int(usedBytes.Load())+frameBytes > limitBytes {
		return false
	}
	usedBytes.Add(int64(frameBytes))
	c.reservedBytes, c.partial = frameBytes, append(c.router.limits.takeFrameBuffer(frameBytes), c.partial...)
	return true
}

// takeFrameBuffer reuses the buffer of the previous large frame if it has about the same size. With a new one
// for each frame, a small heap needs so many collections that the runtime lets it exceed its limit.
func (l *limits) takeFrameBuffer(frameBytes int) (buffer []byte) {
	buffer, l.spareFrame = l.spareFrame, nil
	if cap(buffer) < frameBytes || cap(buffer) > frameBytes+frameBytes/8 {
		return slices.Grow([]byte(nil), frameBytes)
	}
	return buffer[:0]
}

func (c *Connection) releaseFrame() {
	if c.reservedBytes > 0 {
		c.router.limits.incompleteReplyBytes.Add(-int64(c.reservedBytes))
		c.router.limits.spareFrame = c.partial
	}
	c.partial, c.reservedBytes, c.discardedBytes = emptyBuffer(c.partial), 0, 0
}

func (d *Dispatcher) releaseLostFrame(lost *Connection) {
	if d.index == 0 {
		lost.releaseFrame()
	}
}

// discardStalledFrames frees the memory that silent nodes would hold until DeadTimeout, if any dispatcher's read waits for it.
func (d *Dispatcher) discardStalledFrames() {
	if d.index > 0 || !d.router.limits.lacksReplyMemory.Swap(false) {
		return
	}
	for _, stalled := range d.channels {
		if c := stalled.connection; stalled.isStalled && c.reservedBytes > 0 {
			prefix, discardedBytes := slices.Clone(c.partial[:native.ResultsPrefixBytes]), len(c.partial)-native.ResultsPrefixBytes
			c.releaseFrame()
			c.partial, c.discardedBytes = prefix, discardedBytes
		}
	}
}

// queueDiscardedRead makes a read without a primary attempt wait for resendDiscardedReads.
func (d *Dispatcher) queueDiscardedRead(operation *Operation) {
	if !d.takeResend(operation) {
		d.fail(operation, frontend.RefusalOverloaded, "the memory for incomplete replies is in use", nil)
		return
	}
	d.timers.watch(operation)
	operation.setPrimary(attemptRef{&d.discarded, d.discarded.attempts.add(operation, d.now)})
	d.router.limits.lacksReplyMemory.Store(true)
}

// resendDiscardedReads routes the reads whose replies fit in the first half of the limit. On a congested network,
// immediate resends would keep every connection within a frame, and so cause further discards (I9).
func (d *Dispatcher) resendDiscardedReads() {
	queue, shared := &d.discarded.attempts, &d.router.limits
	for queue.countUnsent() > 0 && shared.takeRereadMemory(d.tickCount) {
		for isPrimary := false; !isPrimary && queue.countUnsent() > 0; {
			var operation *Operation
			queue.unsentID++
			if operation, isPrimary = d.discarded.endAttempt(queue.unsentID - 1); isPrimary {
				d.route(operation)
			}
		}
	}
	if queue.countUnsent() > 0 {
		shared.lacksReplyMemory.Store(true)
	}
	d.expireAttempts(&d.discarded)
}
