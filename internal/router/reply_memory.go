package router

import (
	"slices"

	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/native"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/routing"
)

// reserveFrame reports whether partial may hold all of the current frame. To wait for
// memory instead would let slow nodes delay the pongs and small replies of healthy ones.
func (c *Connection) reserveFrame(frameBytes int) bool {
	r := c.router
	if frameBytes <= maxRetainedBytes || c.reservedBytes > 0 || r.config.MaxIncompleteReplyBytes == 0 {
		return true
	}
	if c.discardedBytes > 0 || r.incompleteReplyBytes+frameBytes > r.config.MaxIncompleteReplyBytes {
		return false
	}
	r.incompleteReplyBytes += frameBytes
	c.reservedBytes, c.partial = frameBytes, append(make([]byte, 0, frameBytes), c.partial...)
	return true
}

func (c *Connection) releaseFrame() {
	c.router.incompleteReplyBytes -= c.reservedBytes
	c.partial, c.reservedBytes, c.discardedBytes = emptyBuffer(c.partial), 0, 0
}

// discardStalledFrames frees the memory that silent nodes would hold until DeadTimeout.
func (r *Router) discardStalledFrames() {
	for _, l := range r.links {
		if c := l.connection; l.GetState() == routing.StateStalled && c.reservedBytes > 0 {
			prefix, discardedBytes := slices.Clone(c.partial[:native.ResultsPrefixBytes]), len(c.partial)-native.ResultsPrefixBytes
			c.releaseFrame()
			c.partial, c.discardedBytes = prefix, discardedBytes
		}
	}
}

// queueDiscardedRead makes a read without a primary attempt wait for resendDiscardedReads.
func (r *Router) queueDiscardedRead(operation *Operation) {
	if !r.takeResend(operation) {
		r.fail(operation, frontend.RefusalOverloaded, "the memory for incomplete replies is in use", nil)
		return
	}
	r.timers.watch(operation)
	operation.primary = attemptRef{&r.discarded, r.discarded.attempts.add(operation, r.now)}
}

// resendDiscardedReads routes the reads whose replies fit in the first half of the limit. On a congested network,
// immediate resends would keep every connection within a frame, and so cause further discards (I9).
func (r *Router) resendDiscardedReads() {
	queue := &r.discarded.attempts
	if queue.countUnsent() > 0 {
		r.discardStalledFrames()
	}
	for freeBytes := r.config.MaxIncompleteReplyBytes/2 - r.incompleteReplyBytes; freeBytes > 0 && queue.countUnsent() > 0; {
		queue.unsentID++
		if operation, isPrimary := r.discarded.endAttempt(queue.unsentID - 1); isPrimary {
			freeBytes -= keyspace.MaxValueBytes
			r.route(operation)
		}
	}
	r.expireAttempts(&r.discarded)
}
