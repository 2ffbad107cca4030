package router

import (
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/network/routing"
)

// loadWeightShift divides a gateway's weight by 4 for each level of flow.Load.
const loadWeightShift = 2

// shardAvoidDuration is how long a shard's reads avoid a gateway that has had no route to it, or no head of it.
const shardAvoidDuration = time.Second

func (c *channel) getWeight() uint64 {
	return (uint64(c.status.Weight)<<16 + 1<<8) >> (loadWeightShift * min(c.status.Load, 2))
}

// selectGateway spreads pages over the choices by weight. It returns nil if the only choice is excluded.
func (d *Dispatcher) selectGateway(sequence uint32, excluded *channel) *channel {
	var totalWeight uint64
	for _, c := range d.gateways {
		if c != excluded {
			totalWeight += c.getWeight()
		}
	}
	// Multiples of the golden ratio are evenly spread in any run of pages.
	point := uint64(sequence*0x9e3779b9>>16) * totalWeight >> 16
	for _, c := range d.gateways {
		if c == excluded {
			continue
		}
		if point < c.getWeight() {
			return c
		}
		point -= c.getWeight()
	}
	return nil
}

func (c *channel) lacksShard(operation *Operation, now clock.Instant) bool {
	if len(c.lacksShardUntil) == 0 || !operation.isRead() {
		return false
	}
	until, isAvoided := c.lacksShardUntil[operation.shardIndex]
	return isAvoided && now < until
}

// findGatewayWithShard returns a choice other than excluded that does not lack the shard of operation, or nil.
func (d *Dispatcher) findGatewayWithShard(operation *Operation, excluded *channel) *channel {
	for offset := range uint32(len(d.gateways)) {
		if c := d.gateways[(operation.page.sequence+offset)%uint32(len(d.gateways))]; c != excluded && !c.lacksShard(operation, d.now) {
			return c
		}
	}
	return nil
}

// selectShardRedirect returns another gateway if d.reply says that c, which stays ready for the other shards, cannot serve that of operation.
func (d *Dispatcher) selectShardRedirect(c *channel, operation *Operation) *channel {
	if code := d.reply.Code; d.topology.shardCount == 1 || !operation.isRead() || code != frontend.RefusalNoRoute && code != frontend.RefusalStarting {
		return nil
	}
	if c.lacksShardUntil == nil {
		c.lacksShardUntil = map[uint8]clock.Instant{}
	}
	c.lacksShardUntil[operation.shardIndex] = d.now.Add(shardAvoidDuration)
	// A shard without a ready node would delay the other keys of the page as long again.
	if d.now.Sub(operation.page.startedAt) >= unreadyShardTimeout/2 {
		return nil
	}
	return d.findGatewayWithShard(operation, c)
}

// findStandbyGateway returns any responsive gateway other than excluded, or nil. One that
// takes no pages because it keeps stalling still answers most of the time.
func (d *Dispatcher) findStandbyGateway(excluded *channel) *channel {
	for _, c := range d.channels {
		if c.role == roleGateway && c.isUsable(healthResponsive, excluded) {
			return c
		}
	}
	return nil
}

// isReplyLate reports whether a silent gateway owes a reply for longer than its replies take.
func (d *Dispatcher) isReplyLate(c *channel) bool {
	silence := d.getSilence(c)
	if silence <= routing.StallMargin {
		return false
	}
	for id, operation := range c.attempts.listAddedBefore(new(uint64), d.now.Add(-d.getReplyTimeout(c))) {
		// A write takes longer, and is not resent.
		if operation == nil || operation.isRead() || min(silence, d.now.Sub(c.attempts.getSlot(id).addedAt)) > flow.LatencyTarget {
			return true
		}
	}
	return false
}
