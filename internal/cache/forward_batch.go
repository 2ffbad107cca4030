package cache

import (
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/flow"
)

// forwardInterval is the least time between a busy node's batches of forwarded reads.
const forwardInterval = 3 * time.Millisecond

// forwardBatch holds the fetches for owners in this region. Their round trip is
// too short to collect a batch by itself.
type forwardBatch struct {
	fetches []*fetch
	sentAt  clock.Instant
	// waiterPeak is the peak of reads.waiterCount.
	waiterPeak             flow.PeakTracker
	isDeferred, isTimerSet bool
}

// holdForward adds sent to the batch, which the end of this turn sends or schedules.
func (n *Node) holdForward(sent *fetch) {
	b := &n.reads.forwards
	sent.isHeld, b.fetches = true, append(b.fetches, sent)
	n.deferForwards()
}

// deferForwards must follow each new fetch or waiter.
func (n *Node) deferForwards() {
	if b := &n.reads.forwards; len(b.fetches) > 0 && !b.isDeferred {
		b.isDeferred = true
		n.env.Defer(func() {
			b.isDeferred = false
			n.sendDueForwards()
		})
	}
}

func (n *Node) sendDueForwards() {
	b, now := &n.reads.forwards, n.env.Now()
	isAtPeak := b.waiterPeak.Record(n.reads.waiterCount)
	switch delay := b.sentAt.Add(forwardInterval).Sub(now); {
	case len(b.fetches) == 0:
	case delay <= 0 || isAtPeak:
		for _, sent := range b.fetches {
			sent.isHeld = false
			sent.peer.link.SendBatched(&sent.Fetch)
		}
		clear(b.fetches)
		b.fetches, b.sentAt = b.fetches[:0], now
	case !b.isTimerSet:
		b.isTimerSet = true
		n.env.After(delay, func() {
			b.isTimerSet = false
			n.sendDueForwards()
		})
	}
}
