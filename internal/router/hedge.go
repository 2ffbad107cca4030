package router

import (
	"cmp"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/network/routing"
)

// HedgePause follows a node's refusal for the origin's budget. Its slow reads then
// wait for admission, as a hedge on another node would.
const HedgePause = time.Second

// minGatewayReplyTimeout keeps the thousands of clients of a gateway from all pinging it when it slows a little. A ping costs it as many packets as a page.
const minGatewayReplyTimeout = 80 * time.Millisecond

func (d *Dispatcher) getReplyTimeout(c *channel) time.Duration {
	timeout := c.replyTimer.GetTimeout(c.roundTrip.load() + c.getMinSpacing(c.isLocal, d.roundInterval))
	if c.role == roleGateway {
		return max(timeout, minGatewayReplyTimeout)
	}
	return timeout
}

// getSilence returns how long this process has run without input from c.
func (d *Dispatcher) getSilence(c *channel) time.Duration {
	return d.now.Sub(max(c.connection.getReceivedAt(), clock.Instant(d.router.resumedAt.Load())))
}

// isSilent reports whether c has probably stalled. A node in use is pinged all the time. A
// gateway is pinged only for a late reply, and its pong shows that the read merely waits for a node.
func (d *Dispatcher) isSilent(c *channel) bool {
	silence, pingAge := d.getSilence(c), d.now.Sub(c.probedAt)
	return silence > routing.StallMargin+c.getMinSpacing(c.isLocal, d.roundInterval) && (c.role == roleNode || pingAge < silence && pingAge > c.roundTrip.load()+TickInterval)
}

// handleSlowAttempts visits each slow attempt once. It watches its deadline, and hedges it within the quota.
//
// An attempt is slow after the channel's reply timeout if the link is silent. On any other link it
// probably waits for a miss, as a hedge would, so it has routing.MaxReplyTimeout. A node that keeps
// stalling gets a read only if the other owners are no better, and then the first of them that runs should answer.
func (d *Dispatcher) handleSlowAttempts(c *channel) {
	delay, isSilent := routing.MaxReplyTimeout, d.isSilent(c)
	switch {
	case c.keepsStalling && c.role == roleNode:
		delay = TickInterval
	case isSilent:
		delay = d.getReplyTimeout(c)
	}
	// An overloaded region is slow for every read, and a gateway that answers hedges by itself.
	canHedge := (c.role == roleNode || isSilent) && (c.status.Load == flow.LoadNormal || c.isOutlier || c.keepsStalling) && d.now >= c.hedgesResumeAt
	var hedgedPage *page
	for _, operation := range c.attempts.listAddedBefore(&c.hedgeCursor, d.now.Add(-delay)) {
		if operation == nil {
			continue
		}
		d.timers.watch(operation)
		if !canHedge || !operation.isRead() || operation.primary.channel != c || operation.hasSecondAttempt() {
			continue
		}
		target := d.selectHedgeTarget(operation, c)
		if target != nil && (target != operation.secondary.channel || operation.secondary.isResidentOnly()) && target.status.Load == flow.LoadNormal && d.router.limits.takeHedge(d.now, d.locateShard(operation).index, c.role == roleGateway, operation.page == hedgedPage) {
			hedgedPage = operation.page
			d.report.counts.HedgeCount++
			operation.setSecondary(d.addAttempt(operation, target))
			d.updateChannel(target, requestExpedite)
		}
	}
}

// hasSecondAttempt reports whether a ready link other than the primary one may still answer o with any value.
func (o *Operation) hasSecondAttempt() bool {
	return o.secondary.channel != nil && o.secondary.channel.health == healthReady && !o.secondary.isResidentOnly()
}

// selectHedgeTarget returns another gateway or another owner, or nil.
func (d *Dispatcher) selectHedgeTarget(operation *Operation, slow *channel) *channel {
	if slow.role == roleGateway {
		return cmp.Or(d.selectGateway(operation.page.sequence, slow), d.findStandbyGateway(slow))
	}
	s := d.locateShard(operation)
	if owner := s.selectStallingOwner(operation.slot, slow); owner != nil {
		return owner
	}
	// Another node of the owner's region would forward the read to the same owner.
	if local := s.findLocalOwner(operation.slot, healthReady, slow); local != nil {
		return s.avoidOutlier(s.avoidWarmingOwner(local, operation.slot, slow), operation, slow)
	}
	return s.findRemoteOwner(operation.slot, healthReady, slow)
}
