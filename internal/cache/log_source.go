package cache

import (
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/rpc"
	"example.com/lodestar/internal/wire"
)

const (
	// outageDuration is the time without any head after which the node's proofs have expired.
	outageDuration = 3 * time.Second
	// After an outage, the source is left once the node's lag has not fallen in
	// sourceTrialCount successive intervals.
	sourceTrialInterval = time.Second
	sourceTrialCount    = 2
)

// sourceTrial keeps the subscription on a source that is catching up after an
// outage that it shared with the node. The source passes its backlog on as it
// arrives; another replica would send the same bytes between regions a second time.
type sourceTrial struct {
	// remainingCount is 0 outside a trial.
	remainingCount int
	checkedAt      clock.Instant
	// lag is the number of records by which the node was behind at checkedAt.
	lag keyspace.Index
}

// shouldSwitchSource reports whether to subscribe to from, which has answered a query that was sent at sentAt.
func (n *Node) shouldSwitchSource(from *replica, sentAt clock.Instant) bool {
	l := &n.log
	switch {
	case from == l.source:
		// A replica that is catching up answers old queries before it answers current ones.
		if n.env.Now().Sub(sentAt) < replicaTimeout {
			l.sourceTrial = sourceTrial{}
		}
		return false
	case n.isSupplyingHeads(l.source):
		return from == l.nearest && l.headSentAt.Sub(sentAt) <= headQueryInterval
	default:
		return !n.continueSourceTrial()
	}
}

// continueSourceTrial reports whether a trial is still in progress.
func (n *Node) continueSourceTrial() bool {
	l, trial := &n.log, &n.log.sourceTrial
	if trial.remainingCount == 0 || l.source.link.GetState() == rpc.LinkDown {
		return false
	}
	if now := n.env.Now(); now.Sub(trial.checkedAt) >= sourceTrialInterval {
		lag := l.head - min(l.through, l.head)
		if trial.remainingCount--; lag < trial.lag {
			trial.remainingCount = sourceTrialCount
		}
		trial.checkedAt, trial.lag = now, lag
	}
	return trial.remainingCount > 0
}

// switchSource moves the subscription to another replica.
func (n *Node) switchSource(next *replica) {
	n.options.Logger.Info("changed log replica", "from", n.log.source.link.GetAddress(), "to", next.link.GetAddress())
	n.log.source.link.Send(&wire.Subscribe{})
	n.log.source, n.log.sourceTrial = next, sourceTrial{}
	n.subscribe()
}
