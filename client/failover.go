package client

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"
)

const (
	// urgentAge is the age from which a read has no time for a second stall
	// detection, and goes straight to another region.
	urgentAge = 40 * time.Millisecond
	// maxRouteCount bounds the links that one operation is given to.
	maxRouteCount = 8

	// hedgeDelay is longer than a miss that crosses regions twice, and leaves one
	// more round trip within 250 ms.
	hedgeDelay = 150 * time.Millisecond
	// hedgeCost is the number of reads that earn one hedge: at most 5% are hedged.
	hedgeCost      = 20
	maxHedgeCredit = 1000 * hedgeCost
	// hedgePause follows a node's refusal for the origin's budget. Its slow reads then
	// wait for admission, as a hedge on another node would.
	hedgePause = time.Second
)

// The methods in this file require Client.mutex.

// routeOperation gives a new or failed operation to a link, parks it or fails it.
func (c *Client) routeOperation(operation *operation, now time.Time) {
	operation.primary = nil
	switch {
	case c.isClosed:
		c.failOperation(operation, ErrClosed)
	case operation.routeCount >= maxRouteCount:
		c.failOperation(operation, newLocalRefusal(fmt.Sprintf("%d nodes in a row failed", maxRouteCount)))
	case c.moveOperation(operation, healthReady, now) || c.moveOperation(operation, healthResponsive, now):
	case c.routes.hasLink(healthResponsive):
		c.failOperation(operation, newLocalRefusal("no owner of the key is reachable, and the other nodes are busy"))
	case c.getOutage().hasStalledLink:
		operation.referenceCount++
		c.parked = append(c.parked, operation)
	default:
		c.failOperation(operation, c.getOutage().newError())
	}
}

// moveOperation makes another link of at least health level the operation's
// primary, and reports whether there is one.
func (c *Client) moveOperation(operation *operation, level health, now time.Time) bool {
	target := c.routes.selectLink(operation, level, now.Sub(operation.call.startedAt) >= urgentAge)
	if target != nil && !operation.isRead() && c.routes.lacksOrigin(target, now) {
		target = cmp.Or(c.routes.selectWriteLink(operation.slot, now), target)
	}
	return c.assignOperation(operation, target)
}

// redirectOperation tries a ready node, once, after a node that is not ready has
// declined the operation. It prefers another region, because a region that is
// cut off has no ready node.
func (c *Client) redirectOperation(operation *operation) bool {
	if operation.isRedirected || !c.assignOperation(operation, c.routes.selectLink(operation, healthReady, true)) {
		return false
	}
	operation.isRedirected = true
	return true
}

func (c *Client) assignOperation(operation *operation, l *link) bool {
	if l == nil || operation.routeCount >= maxRouteCount {
		return false
	}
	operation.primary = l
	operation.routeCount++
	l.enqueue(operation)
	return true
}

// releaseParked routes the parked operations if that can now succeed or must
// fail, and otherwise drops those whose callers have left.
func (c *Client) releaseParked() {
	if len(c.parked) == 0 {
		return
	}
	now := time.Now()
	staysParked := !c.isClosed && !c.routes.hasLink(healthResponsive) && c.getOutage().hasStalledLink
	c.parked = slices.DeleteFunc(c.parked, func(operation *operation) bool {
		if !operation.isDone {
			if staysParked {
				return false
			}
			c.routeOperation(operation, now)
		}
		c.releaseOperation(operation)
		return true
	})
}

// updateHealth must follow each change of l's state. It moves the operations
// that l has not sent if l has become worse.
func (c *Client) updateHealth(l *link, now time.Time) {
	previous := l.health
	c.outage.isCurrent = false
	if l.health = l.computeHealth(); l.health != previous {
		c.routes.indexLinks(c.links)
	}
	if l.health >= previous {
		return
	}
	queue := l.queue
	l.queue = nil
	for _, operation := range queue {
		c.abandonAttempt(l, operation, now)
	}
}

// abandonAttempt ends a read's attempt on l, or that of a write that was not sent.
func (c *Client) abandonAttempt(l *link, operation *operation, now time.Time) {
	if !operation.isDone && operation.primary == l {
		c.routeOperation(operation, now)
	}
	c.releaseOperation(operation)
}

// evacuateReads resends the reads in flight on a link that is stalled or not
// ready, if a healthier link exists. l may still answer them first.
func (c *Client) evacuateReads(l *link, now time.Time) {
	if l.health == healthReady || l.health == healthUnusable && !l.isStalled || !c.routes.hasLink(l.health+1) {
		return
	}
	for attempt := range l.pending.listSentBefore(&l.evacuationCursor, math.MaxInt64) {
		operation := attempt.operation
		if !operation.isRead() || operation.isDone || operation.primary != l || operation.routeCount >= maxRouteCount {
			continue
		}
		if !c.moveOperation(operation, healthReady, now) && (!l.isStalled || !c.moveOperation(operation, healthResponsive, now)) {
			return // The next tick resumes at this read.
		}
	}
}

// handleDisconnect resends l's reads, and fails the writes that it may have sent.
func (c *Client) handleDisconnect(l *link, cause error) {
	now := time.Now()
	l.isConnected, l.isStalled = false, false
	c.updateHealth(l, now)
	if c.isClosed {
		cause = ErrClosed
	}
	for attempt := range l.pending.listAll() {
		operation := l.pending.end(attempt)
		if !operation.isRead() {
			c.failOperation(operation, fmt.Errorf("connection lost: %w", cause))
		}
		c.abandonAttempt(l, operation, now)
	}
}

// hedgeSlowReads sends a second attempt for each read that has been in flight on
// l for hedgeDelay, while credit lasts.
func (c *Client) hedgeSlowReads(l *link, now time.Time) {
	for attempt := range l.pending.listSentBefore(&l.hedgeCursor, now.Sub(c.startedAt)-hedgeDelay) {
		operation := attempt.operation
		if c.hedgeCredit < hedgeCost || now.Before(l.hedgesResumeAt) || !operation.isRead() || operation.isDone || operation.isHedged || operation.primary != l {
			continue
		}
		// Another node of the owner's region would forward the read to the same owner.
		target := c.routes.findOwner(c.routes.localRegion, operation.slot, healthReady, l)
		if target == nil {
			target = c.routes.findRemoteOwner(operation.slot, healthReady, l)
		} else {
			target = c.routes.avoidWarmingOwner(target, operation)
		}
		if target != nil {
			c.hedgeCredit -= hedgeCost
			operation.isHedged = true
			target.enqueue(operation)
		}
	}
}

// expireAttempts forgets the attempts whose callers have timed out, so that a
// node that answers only pings cannot exhaust the client's limits.
func (c *Client) expireAttempts(l *link, now time.Time) {
	for attempt := range l.pending.listSentBefore(new(uint64), now.Sub(c.startedAt)-c.options.Timeout) {
		c.releaseOperation(l.pending.end(attempt))
	}
}
