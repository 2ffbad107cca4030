package cache

import (
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
)

const (
	// outageDuration is the time without any head after which the node's proofs have expired.
	outageDuration = 3 * time.Second
	// fallbackTimeout is how long after an outage the node waits for a head from its fallback.
	fallbackTimeout = time.Second
)

// recordHeadReceipt draws a fallback if the head ends an outage. The leader answers
// first, and would otherwise get the backlogs of a whole region that was cut off.
func (n *Node) recordHeadReceipt(from *replica) {
	l, now := &n.log, n.env.Now()
	if l.headReceivedAt != clock.Never && now.Sub(l.headReceivedAt) > outageDuration && len(l.replicas) > 1 {
		for l.fallback = l.source; l.fallback == l.source; {
			l.fallback = l.replicas[n.env.Random().IntN(len(l.replicas))]
		}
		l.fallbackUntil = now.Add(fallbackTimeout)
	}
	from.headReceivedAt, l.headReceivedAt = now, now
}

// shouldSwitchSource reports whether to subscribe to from, which has answered a query that was sent at sentAt.
func (n *Node) shouldSwitchSource(from *replica, sentAt clock.Instant) bool {
	l := &n.log
	switch {
	case from == l.source:
		return false
	case n.isSupplyingHeads(l.source):
		// A replica that is catching up answers old queries before it answers current ones.
		return from == l.nearest && l.headSentAt.Sub(sentAt) <= headQueryInterval
	default:
		return from == l.nearest || from == l.fallback || n.env.Now() >= l.fallbackUntil
	}
}

// switchSource moves the subscription to another replica.
func (n *Node) switchSource(next *replica) {
	n.options.Logger.Info("changed log replica", "from", n.log.source.link.GetAddress(), "to", next.link.GetAddress())
	n.log.source.link.Send(&wire.Subscribe{})
	n.log.source = next
	n.subscribe()
}
