package changelog

import (
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/network/rpc"
)

const (
	// headQueryTimeout is past the age at which a head could still prove anything.
	headQueryTimeout = 3 * time.Second
	maxHeadQueries   = 1 << 16
)

// roundQueue shares rounds among waiters. A round returns an index for the replica to
// apply. Rounds overlap, and each serves every waiter that arrived before it started (I4).
type roundQueue struct {
	rounds    rpc.Pacer
	lastRound uint64
	// waiters is in arrival order. The first confirmedCount have an index.
	waiters        []roundWaiter
	confirmedCount int
	// releasedArrivalAt is the arrival of the last waiter that was released.
	releasedArrivalAt clock.Instant
}

type roundWaiter struct {
	arrivedAt clock.Instant
	// firstRound is the first round that starts after the waiter's arrival.
	firstRound, index uint64
	// progress is the reply that confirmed a progress round.
	progress *wire.ProgressReply
	release  func(*wire.ProgressReply)
}

func (q *roundQueue) addWaiter(now clock.Instant, release func(*wire.ProgressReply)) {
	if len(q.waiters) >= maxHeadQueries {
		q.removeFirst()
	}
	q.waiters = append(q.waiters, roundWaiter{arrivedAt: now, firstRound: q.lastRound + 1, release: release})
	q.rounds.Request()
}

func (q *roundQueue) confirmRound(round, index uint64, progress *wire.ProgressReply) {
	for q.confirmedCount < len(q.waiters) && q.waiters[q.confirmedCount].firstRound <= round {
		waiter := &q.waiters[q.confirmedCount]
		waiter.index, waiter.progress = index, progress
		q.confirmedCount++
	}
}

// repeatRounds voids every confirmation, and starts a round for the waiters.
func (q *roundQueue) repeatRounds() {
	if q.confirmedCount = 0; len(q.waiters) > 0 {
		q.rounds.Request()
	}
}

func (q *roundQueue) releaseWaiters(appliedIndex uint64) {
	for q.confirmedCount > 0 && q.waiters[0].index <= appliedIndex {
		waiter := q.waiters[0]
		q.removeFirst()
		q.releasedArrivalAt = waiter.arrivedAt
		waiter.release(waiter.progress)
	}
}

func (q *roundQueue) expireWaiters(now clock.Instant) {
	for len(q.waiters) > 0 && now.Sub(q.waiters[0].arrivedAt) > headQueryTimeout {
		q.removeFirst()
	}
}

func (q *roundQueue) removeFirst() {
	q.waiters[0] = roundWaiter{}
	q.waiters = q.waiters[1:]
	q.confirmedCount = max(q.confirmedCount-1, 0)
}
