package rewarm

import (
	"time"

	"example.com/lodestar/internal/cache/store"
	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/keyspace"
)

const (
	// quietPeriod without a discard resets a family's repeatCount.
	quietPeriod = time.Hour
	// fullRefillCount allows for a migration of several steps.
	fullRefillCount = 3
)

// family limits the refills of a family that is discarded repeatedly.
type family struct {
	name string
	// floor and discardedAt are those of the last discard.
	floor       keyspace.Version
	discardedAt clock.Instant
	// repeatCount counts the discards that removed refilled entries. hasRefilled is set if the next one will.
	repeatCount int
	hasRefilled bool
	// minRank is that of the entries that are refilled.
	minRank store.Rank
	// job is nil while no key is left.
	job *job
}

// recordDiscard ends the job. After fullRefillCount refills, each further one needs twice the reads of a key, so their work has a finite sum.
func (f *family) recordDiscard(now clock.Instant, floor keyspace.Version) {
	if now.Sub(f.discardedAt) >= quietPeriod {
		f.repeatCount = 0
	} else if f.hasRefilled {
		f.repeatCount++
	}
	f.floor, f.discardedAt, f.hasRefilled, f.job, f.minRank = floor, now, false, nil, store.RankNeverRead
	if excessCount := f.repeatCount - fullRefillCount; excessCount >= 0 {
		f.minRank = store.Rank(min(int(store.RankReadTwice)+excessCount, int(store.RankCount)))
	}
}
