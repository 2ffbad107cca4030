package router

import (
	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/network/routing"
)

// loadWeightShift divides a gateway's weight by 4 for each level of flow.Load.
const loadWeightShift = 2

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
