package router

import (
	"cmp"
	"fmt"
	"time"

	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/native"
)

const (
	// urgentAge is the age from which an operation has no time for a second stall
	// detection or for a batch, and goes straight to another region.
	urgentAge = 40 * time.Millisecond
	// maxRouteCount bounds the links that one operation is given to.
	maxRouteCount = 8

	// resendShare lets all operations of the last half second be resent, which is five
	// times those in flight when a silent region is detected.
	resendShare   = 0.1
	resendReserve = 4096
)

// startOperation routes a new operation.
func (d *Dispatcher) startOperation(operation *Operation) {
	if target := d.selectTarget(operation); !d.tryResidentRead(operation, target) {
		d.routeTo(operation, target)
	}
}

// route gives an operation without a primary attempt to a link, parks it or fails it.
func (d *Dispatcher) route(operation *Operation) { d.routeTo(operation, d.selectTarget(operation)) }

func (d *Dispatcher) selectTarget(operation *Operation) *channel {
	if operation.Connection != nil {
		if pinned := d.channelsByLink[operation.Connection.link]; pinned != nil && pinned.connection == operation.Connection {
			return pinned
		}
		return nil
	}
	if target := d.selectChannel(operation, healthReady, nil, d.isUrgent(operation)); target != nil {
		if target.throttle.IsRefused(operation.page.rank) {
			return cmp.Or(d.selectOverflowTarget(operation, target), target)
		}
		return target
	}
	d.limitWaitForShard(operation)
	if owner := d.selectStaleOwner(operation); owner != nil {
		return owner
	}
	return d.selectChannel(operation, healthResponsive, nil, d.isUrgent(operation))
}

// selectOverflowTarget returns an owner that can take an operation for which the node of overloaded has no capacity, or nil.
func (d *Dispatcher) selectOverflowTarget(operation *Operation, overloaded *channel) *channel {
	// A region's own overload stays there (I9).
	if overloaded.role != roleNode || overloaded.isLocal && !overloaded.isOutlier {
		return nil
	}
	s, rank := d.locateShard(operation), operation.page.rank
	if remote := s.findRemoteOwner(operation.slot, healthReady, overloaded); remote != nil && remote.status.Load == flow.LoadNormal && !remote.throttle.IsRefused(rank) && remote.status.Warming == "" {
		return remote
	}
	if local := s.findLocalOwner(operation.slot, healthReady, overloaded); local != nil && !local.throttle.IsRefused(rank) && !s.isWarming(local, operation.slot) {
		return local
	}
	return nil
}

func (d *Dispatcher) routeTo(operation *Operation, target *channel) {
	switch s := d.locateShard(operation); {
	case d.topology.isClosed:
		d.Cancel(operation, ErrClosed)
	case operation.Connection != nil && (target == nil || target.health != healthReady):
		d.fail(operation, frontend.RefusalNoRoute, "the node that received the preceding writes is disconnected or not ready", nil)
	case operation.routeCount >= maxRouteCount:
		d.fail(operation, frontend.RefusalNoRoute, fmt.Sprintf("%d nodes in a row failed", maxRouteCount), nil)
	case target != nil && target.throttle.IsRefused(operation.page.rank):
		target.throttle.RecordRefused()
		d.report.counts.ThrottledCount++
		d.fail(operation, frontend.RefusalOverloaded, "the key's node has no capacity for the request", nil)
	case target != nil:
		d.assign(operation, target)
	case d.hasChannel(s, healthResponsive):
		d.fail(operation, frontend.RefusalNoRoute, "no owner of the key is reachable, and the other nodes are busy", nil)
	case s.outage.expectsLink:
		d.timers.watch(operation)
		operation.setPrimary(attemptRef{&s.parked, s.parked.attempts.add(operation, d.now)})
	default:
		d.fail(operation, frontend.RefusalNoRoute, s.outage.reason, s.outage.getCause())
	}
}

func (d *Dispatcher) locateShard(operation *Operation) *routeTable {
	return d.shards[d.topology.shardCount.LocateSlot(operation.slot)]
}

func (d *Dispatcher) isUrgent(operation *Operation) bool {
	return d.now.Sub(operation.page.startedAt) >= urgentAge
}

func (d *Dispatcher) hasChannel(s *routeTable, level health) bool {
	return d.topology.gatewayHealth >= level || s.hasChannel(level)
}

// selectChannel prefers a gateway.
func (d *Dispatcher) selectChannel(operation *Operation, level health, excluded *channel, isUrgent bool) *channel {
	if d.topology.gatewayHealth >= level {
		if target := d.selectGateway(operation.page.sequence, excluded); target != nil {
			if target.lacksShard(operation, d.now) {
				return cmp.Or(d.findGatewayWithShard(operation, excluded), target)
			}
			return target
		}
	}
	s := d.locateShard(operation)
	target := s.selectChannel(operation, level, excluded, isUrgent)
	if target != nil && !operation.isRead() && s.lacksOrigin(target, d.now) {
		return cmp.Or(s.selectWriteChannel(operation.slot, d.now), target)
	}
	return target
}

// assign makes a new attempt on c the primary one. The previous primary can still answer.
func (d *Dispatcher) assign(operation *Operation, c *channel) {
	if operation.Condition != nil && c.connection != nil && c.connection.GetVersion() < native.Version5 {
		d.fail(operation, frontend.RefusalOther, frontend.ReasonNoConditions, nil)
		return
	}
	if operation.routeCount > 0 {
		d.timers.watch(operation)
	}
	if operation.routeCount > 0 && d.isUrgent(operation) {
		d.updateChannel(c, requestExpedite)
	}
	operation.routeCount++
	operation.setPrimary(d.addAttempt(operation, c))
}

func (d *Dispatcher) addAttempt(operation *Operation, c *channel) attemptRef {
	if d.now.Sub(c.window.updatedAt) > TickInterval {
		c.window.updateSize(d.now, d.activeCount) // An idle dispatcher has no ticks.
	}
	if d.now.Sub(d.regionWindowsUpdatedAt) > TickInterval {
		d.updateRegionWindows()
	}
	id := c.attempts.add(operation, d.now)
	if c.chargedIn != d.report.number {
		c.chargedIn = d.report.number
		d.report.chargeCount++
	}
	if unsentCount := c.attempts.countUnsent(); unsentCount == 1 || unsentCount == maxBatchOperations {
		d.updateChannel(c, 0)
	}
	return attemptRef{c, id}
}

// takeResend charges the retry limit for another attempt of an operation that has been sent.
func (d *Dispatcher) takeResend(operation *Operation) bool {
	if operation.routeCount >= maxRouteCount || !d.router.limits.takeResend(d.now, d.locateShard(operation).index) {
		return false
	}
	d.report.counts.ResendCount++
	return true
}

// endAttempt returns the attempt's operation, or nil, and whether it was the primary attempt.
func (c *channel) endAttempt(id uint64) (operation *Operation, isPrimary bool) {
	operation = c.attempts.end(id)
	switch {
	case operation == nil:
	case operation.primary == attemptRef{c, id}:
		operation.primary.channel, isPrimary = nil, true
	default:
		operation.secondary.channel = nil
	}
	return operation, isPrimary
}

// rerouteUnsent moves the operations that c has certainly not sent. They count against no limit.
func (d *Dispatcher) rerouteUnsent(c *channel) {
	for endID := c.attempts.nextID; c.attempts.unsentID < endID; {
		c.attempts.unsentID++
		if operation, isPrimary := c.endAttempt(c.attempts.unsentID - 1); isPrimary {
			d.route(operation)
		}
	}
}

// releaseParked routes the parked operations if that can now succeed or must fail.
func (d *Dispatcher) releaseParked() {
	for _, s := range d.shards {
		if s.parked.attempts.openCount > 0 && (d.topology.isClosed || d.hasChannel(s, healthResponsive) || !s.outage.expectsLink) {
			d.rerouteUnsent(&s.parked)
		}
	}
}

// abandonSentAttempts resends the operations of a lost connection, or fails them. The attempts from sentEndID on are for the next one.
func (d *Dispatcher) abandonSentAttempts(c *channel, sentEndID uint64, cause error) {
	if c.attempts.firstID >= sentEndID {
		return
	}
	cause = fmt.Errorf("connection lost: %w", cause)
	reason := cause.Error()
	for id := range c.attempts.listAddedBefore(new(uint64), forever) {
		if id >= sentEndID {
			return
		}
		switch operation, isPrimary := c.endAttempt(id); {
		case !isPrimary:
		case !operation.isRead():
			d.fail(operation, frontend.RefusalNoRoute, reason, cause)
		case operation.promoteSecondAttempt():
		case d.topology.isClosed || d.takeResend(operation):
			d.route(operation)
		default:
			d.fail(operation, frontend.RefusalNoRoute, reason, nil)
		}
	}
}

// rerouteSent resends the operations in flight on a link that is stalled or not
// ready, if a healthier link exists. c may still answer them first.
func (d *Dispatcher) rerouteSent(c *channel) {
	if c.health == healthReady || c.health == healthUnusable && !c.isStalled || c.role == roleNode && !d.hasChannel(d.shards[c.shardIndex], c.health+1) {
		return
	}
	for id, operation := range c.attempts.listAddedBefore(&c.rerouteCursor, forever) {
		if operation == nil || operation.primary != (attemptRef{c, id}) || !operation.isRead() || operation.routeCount >= maxRouteCount || operation.promoteSecondAttempt() {
			continue
		}
		target := d.selectChannel(operation, healthReady, c, d.isUrgent(operation))
		if target == nil && c.isStalled {
			target = d.selectChannel(operation, healthResponsive, c, d.isUrgent(operation))
		}
		if target != nil && (target.throttle.IsRefused(operation.page.rank) || target.willResume && target == operation.secondary.channel) {
			continue
		}
		if target == nil || !d.takeResend(operation) {
			return // The next tick resumes at this operation.
		}
		d.assign(operation, target)
	}
}

// expireAttempts forgets the attempts whose operations have timed out, so that a
// node that answers only pings cannot grow the table.
func (d *Dispatcher) expireAttempts(c *channel) {
	for id, operation := range c.attempts.listAddedBefore(new(uint64), d.now.Add(-d.config.Timeout)) {
		if operation != nil {
			return
		}
		c.attempts.unsentID = max(c.attempts.unsentID, id+1)
		c.attempts.end(id)
	}
	c.attempts.shrink()
}
