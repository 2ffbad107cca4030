package router

import (
	"time"

	"example.com/lodestar/internal/network/routing"
)

// startingAvoidDuration is how long after a node's refusal as starting it counts as holding no key.
const startingAvoidDuration = time.Second

// selectStaleOwner returns the nearest responsive owner that may hold the key of a read, or nil. While no node is
// ready, a node answers only marked stale and only from its own entries, so no other can stand in for an owner.
func (d *Dispatcher) selectStaleOwner(operation *Operation) *channel {
	if !operation.isRead() || d.topology.gatewayHealth >= healthResponsive {
		return nil
	}
	s := d.locateShard(operation)
	return s.owners.SelectNearest(s.owners.GetPartition(operation.slot), int(operation.slot), func(c *channel) routing.Route {
		return routing.Route{
			IsUsable: c.health >= healthResponsive && (c.startingUntil == 0 || d.now >= c.startingUntil) && !s.isWarming(c, operation.slot), RoundTrip: c.regionRoundTrip.load(),
		}
	})
}
