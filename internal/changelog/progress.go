package changelog

import (
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
)

// progressRoundInterval is the least time between the queries that a replica sends to the origin.
const progressRoundInterval = 10 * time.Millisecond

// progressQueue holds back the heads of a log whose origin is also written
// directly, until they cover what its database had committed when their queries
// arrived (I4). As in headQueue, a round serves every query that preceded it.
type progressQueue struct {
	rounds    pacer
	lastRound uint64
	// waiters is in arrival order. The first confirmedCount have an index.
	waiters        []progressWaiter
	confirmedCount int
}

type progressWaiter struct {
	arrivedAt  clock.Instant
	firstRound uint64
	index      keyspace.Index
	release    func()
}

// requireProgress returns a function that runs answer as soon as the replica has
// also applied the origin's progress as of this call, if the log needs that.
func (r *Replica) requireProgress(answer func()) func() {
	if !r.storage.logID.NeedsProgress() {
		return func() {
			// A replica with an empty disk learns its log's ID while the query waits.
			if !r.storage.logID.NeedsProgress() {
				answer()
			}
		}
	}
	q, now, remainingCount := &r.progress, r.env.Now(), 2
	release := func() {
		if remainingCount--; remainingCount == 0 {
			answer()
		}
	}
	for len(q.waiters) >= maxHeadQueries || len(q.waiters) > 0 && now.Sub(q.waiters[0].arrivedAt) > headQueryTimeout {
		q.removeFirst()
	}
	q.waiters = append(q.waiters, progressWaiter{arrivedAt: now, firstRound: q.lastRound + 1, release: release})
	q.rounds.request()
	return release
}

func (q *progressQueue) removeFirst() {
	q.waiters[0] = progressWaiter{}
	q.waiters, q.confirmedCount = q.waiters[1:], max(q.confirmedCount-1, 0)
}

func (r *Replica) startProgressRound() {
	r.progress.lastRound++
	for _, c := range r.publishers {
		c.conn.Send(&wire.ProgressQuery{ID: r.progress.lastRound})
	}
}

func (r *Replica) handleProgressReply(reply *wire.ProgressReply) {
	if reply.Committed.LogID != r.storage.logID {
		return
	}
	q := &r.progress
	for ; q.confirmedCount < len(q.waiters) && q.waiters[q.confirmedCount].firstRound <= reply.ID; q.confirmedCount++ {
		q.waiters[q.confirmedCount].index = reply.Committed.Index
	}
	r.releaseProgressWaiters()
}

func (r *Replica) releaseProgressWaiters() {
	for q := &r.progress; q.confirmedCount > 0 && q.waiters[0].index <= r.storage.applied.head; {
		release := q.waiters[0].release
		q.removeFirst()
		release()
	}
}
