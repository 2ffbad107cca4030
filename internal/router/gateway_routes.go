package router

import (
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/flow"
)

const (
	// loadWeightShift divides a gateway's weight by 4 for each level of flow.Load.
	loadWeightShift = 2
	// minReplyTimeout leaves time to detect a stall and to read through another gateway within flow.LatencyTarget.
	minReplyTimeout = 80 * time.Millisecond
	// replyDelayDivisor is the number of replies over which channel.replyDelay is smoothed.
	replyDelayDivisor = 32
)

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

// isReplyLate reports whether a gateway has been silent for much longer than its replies take. A
// ping costs it as many packets as a page, so its clients must not all ping when it slows a little.
func (c *channel) isReplyLate(now clock.Instant) bool {
	timeout, silence := max(c.replyDelay+minReplyTimeout/2, minReplyTimeout), now.Sub(c.connection.getReceivedAt())
	if silence <= timeout {
		return false
	}
	for id, operation := range c.attempts.listAddedBefore(new(uint64), now.Add(-timeout)) {
		// A write takes longer, and is not resent.
		if operation == nil || operation.isRead() || min(silence, now.Sub(c.attempts.getSlot(id).addedAt)) > flow.LatencyTarget {
			return true
		}
	}
	return false
}
