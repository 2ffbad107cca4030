package fill

import (
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/network/rpc"
)

// forwardInterval is the least time between a busy node's batches of forwarded reads.
const forwardInterval = 3 * time.Millisecond

// forwardBatch holds the fetches for owners in this region. Their round trip is
// too short to collect a batch by itself.
type forwardBatch struct {
	fetches []*fetch
	sentAt  clock.Instant
	// waiterPeak is the peak of reads.waiterCount.
	waiterPeak flow.PeakTracker
	// check runs sendDueForwards at the end of a turn.
	check      rpc.Pacer
	isTimerSet bool
}

// holdForward adds sent to the batch, which the end of this turn sends or schedules.
func (m *Manager) holdForward(sent *fetch) {
	b := &m.forwards
	sent.isHeld, b.fetches = true, append(b.fetches, sent)
	m.deferForwards()
}

// deferForwards must follow each new fetch or waiter.
func (m *Manager) deferForwards() {
	if b := &m.forwards; len(b.fetches) > 0 {
		b.check.Request()
	}
}

func (m *Manager) sendDueForwards() {
	b, now := &m.forwards, m.env.Now()
	isAtPeak := b.waiterPeak.Record(m.waiterCount)
	switch delay := b.sentAt.Add(forwardInterval).Sub(now); {
	case len(b.fetches) == 0:
	case delay <= 0 || isAtPeak:
		for _, sent := range b.fetches {
			sent.isHeld = false
			sent.peer.Link.SendBatched(&sent.Fetch)
		}
		clear(b.fetches)
		b.fetches, b.sentAt = b.fetches[:0], now
	case !b.isTimerSet:
		b.isTimerSet = true
		m.env.After(delay, func() {
			b.isTimerSet = false
			m.sendDueForwards()
		})
	}
}
