package router

import (
	"time"

	"example.com/lodestar/internal/network/routing"
)

const (
	// failoverMessageSpacing applies to the links that a failover makes busy, because
	// reads that cross regions have less time to spare.
	failoverMessageSpacing = 60 * time.Microsecond
	// maxRoundInterval leaves time for two rounds and a miss in another region within flow.LatencyTarget.
	maxRoundInterval = 40 * time.Millisecond
	// maxWidePoolSize is the number of callers from which their pages fill the batches of a round.
	maxWidePoolSize = 128
)

// Economy says how much latency a router gives up to send fewer messages.
type Economy uint8

// The economies.
const (
	// EconomyClient sends up to 10,000 messages per second in rounds.
	EconomyClient Economy = iota
	// EconomyGateway sends two thirds of that, because the process also exchanges messages with its clients.
	EconomyGateway
	// EconomyQueueing sends a third, and no resident reads. It is for a process that is short of CPU.
	EconomyQueueing
)

// scaleLinkCount returns the number of links for which EconomyClient has the same rounds.
func (e Economy) scaleLinkCount(count int) int {
	return count * [...]int{EconomyClient: 2, EconomyGateway: 3, EconomyQueueing: 6}[e] / 2
}

// SetEconomy takes effect at the next tick.
func (r *Router) SetEconomy(economy Economy) { r.economy = economy }

// updatePace takes the number of links that have operations.
func (r *Router) updatePace(busyLinkCount int) {
	pace := routing.ComputeNearPace(r.economy.scaleLinkCount(r.countLocalNodes() + len(r.gateways.choices)))
	pace.RoundInterval = max(pace.RoundInterval, failoverMessageSpacing*time.Duration(r.economy.scaleLinkCount(busyLinkCount)))
	pace.RoundInterval = min(pace.RoundInterval, maxRoundInterval)
	r.batches.Pace = pace
}

// getCallerCount returns the number of pages in progress, or 0 if they must not count as a fixed
// pool of callers. A growing backlog looks like such a pool, and would end the rounds to many nodes.
func (r *Router) getCallerCount() int {
	isWide := r.batches.Pace.RoundInterval > routing.ComputeNearPace(1).RoundInterval
	if isWide && (r.economy != EconomyClient || r.pendingPageCount > maxWidePoolSize) {
		return 0
	}
	return r.pendingPageCount
}
