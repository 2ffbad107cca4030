package logconsumer

import (
	"time"

	"example.com/lodestar/internal/cache/freshness"
	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/network/rpc"
)

const (
	// OutageDuration is the time without any head after which the node's proofs have expired.
	OutageDuration = 3 * time.Second
	// FallbackTimeout is how long after an outage the node waits for a head from its fallback.
	FallbackTimeout = time.Second
	// replayTimeout is the time without records after which a replay counts as stopped.
	replayTimeout = time.Second
	// maxReplaySwitchCount bounds the wait for a replaying source's head at about three minutes.
	maxReplaySwitchCount = 6
)

// recordHeadReceipt draws a fallback if the head ends an outage. The leader answers
// first, and would otherwise get the queues of a whole region that was cut off.
func (l *Consumer) recordHeadReceipt(from *replica) {
	now := l.env.Now()
	if l.headReceivedAt != clock.Never && now.Sub(l.headReceivedAt) > OutageDuration && len(l.replicas) > 1 {
		for l.fallback = l.source; l.fallback == l.source; {
			l.fallback = l.replicas[l.env.Random().IntN(len(l.replicas))]
		}
		l.fallbackUntil = now.Add(FallbackTimeout)
	}
	from.headReceivedAt, l.headReceivedAt = now, now
}

// shouldSwitchSource reports whether to subscribe to from, which has answered a query that was sent at sentAt.
func (l *Consumer) shouldSwitchSource(from *replica, sentAt clock.Instant) bool {
	switch {
	case from == l.source:
		return false
	case l.isSupplyingHeads(l.source):
		// A replica that is catching up answers old queries before it answers current ones.
		return from == l.nearest && l.headSentAt.Sub(sentAt) <= headQueryInterval
	case l.isReplayingQueue():
		return false
	default:
		return from == l.nearest || from == l.fallback || l.env.Now() >= l.fallbackUntil
	}
}

// isReplayingQueue reports whether the source's heads may be queued behind records that the node
// needs for a proof. A switch would discard the records in transit, and request them again. The wait
// for a head doubles with each switch, so that it comes to exceed the queue of a link of any speed.
func (l *Consumer) isReplayingQueue() bool {
	now := l.env.Now()
	return now < l.replayDeadline && now.Sub(l.source.headReceivedAt) < OutageDuration<<l.replaySwitchCount && !l.hasFreshProof()
}

func (l *Consumer) hasFreshProof() bool {
	proofs := l.GetProofs(l.through)
	return freshness.IsFresh(max(proofs.Complete, proofs.Partial), l.env.Now())
}

// countReplaySwitch follows each decision of shouldSwitchSource.
func (l *Consumer) countReplaySwitch(isSwitching bool) {
	if l.hasFreshProof() {
		l.replaySwitchCount = 0
	} else if isSwitching && l.env.Now() < l.replayDeadline {
		l.replaySwitchCount = min(l.replaySwitchCount+1, maxReplaySwitchCount)
	}
}

// switchSource moves the subscription to another replica.
func (l *Consumer) switchSource(next *replica) {
	l.options.Logger.Info("changed log replica", "from", l.source.link.GetAddress(), "to", next.link.GetAddress())
	l.source.link.Send(&wire.Subscribe{})
	l.source = next
	l.host.Resubscribe()
}

// GetSource returns the replica that carries the subscription.
func (l *Consumer) GetSource() rpc.Address { return l.source.link.GetAddress() }

// IsSourceSupplyingHeads reports whether that replica answers head queries.
func (l *Consumer) IsSourceSupplyingHeads() bool { return l.isSupplyingHeads(l.source) }

// IsSourceConnected reports whether SendHeartbeat would send.
func (l *Consumer) IsSourceConnected() bool { return l.source.link.IsConnected() }

// IsQuorumReachable reports whether most replicas answer pings.
func (l *Consumer) IsQuorumReachable() bool {
	reachableCount := 0
	for _, r := range l.replicas {
		if r.link.GetState() == rpc.LinkUp {
			reachableCount++
		}
	}
	return reachableCount > len(l.replicas)/2
}

// SetReplicas replaces the addresses of Options.Replicas with as many others.
func (l *Consumer) SetReplicas(addresses []rpc.Address) {
	for index, r := range l.replicas {
		r.link.SetAddress(addresses[index])
	}
}
