package rewarm

import (
	"math/bits"
	"time"

	"example.com/lodestar/internal/cache/fill"
	"example.com/lodestar/internal/cache/store"
	"example.com/lodestar/internal/clock"
)

const (
	// The last pass is repeated for the keys that have failed, after a pause that doubles between these bounds.
	minPassPause = 100 * time.Millisecond
	maxPassPause = time.Minute
	// progressTimeout ends a job in which no fill succeeds, as for a family that is no longer mapped.
	progressTimeout = time.Hour
)

// job refills one family after one discard. It makes a pass over the store for each rank, from the highest down.
// A pass takes the higher ranks too, and so repeats the keys that have failed.
type job struct {
	// firstSweepCount is the Rewarmer's sweepCount from which every entry is a placeholder.
	firstSweepCount int
	// ranks has a bit for each rank whose pass has not ended.
	ranks  uint16
	cursor store.SweepCursor
	// keys are listed and not yet started. isPassListed is set once they are the last of the pass.
	keys         [][]byte
	isPassListed bool
	// hasFailure is set if the pass has left a placeholder.
	hasFailure   bool
	passPause    time.Duration
	progressedAt clock.Instant
	storedCount  int
	window       window
}

func newJob(now clock.Instant, firstSweepCount int) *job {
	return &job{firstSweepCount: firstSweepCount, passPause: minPassPause, progressedAt: now, window: newWindow()}
}

func (j *job) addRank(rank store.Rank) { j.ranks |= 1 << rank }

// getMinRank returns that of the current pass. The last takes every rank, because aging lowers them.
func (j *job) getMinRank() store.Rank {
	if bits.OnesCount16(j.ranks) <= 1 {
		return 0
	}
	return store.Rank(bits.Len16(j.ranks) - 1)
}

// advanceJob starts the fills that the window allows, and reports whether it has taken a step through the store.
func (r *Rewarmer) advanceJob(f *family, canStep bool) (hasStepped bool) {
	j, now := f.job, r.env.Now()
	if now.Sub(j.progressedAt) > progressTimeout {
		r.Logger.Warn("stopped refilling a discarded family, because none of its remaining keys could be read", "family", f.name, "timeout", progressTimeout)
		f.job, f.minRank = nil, store.RankCount
		r.needsSweep = true
		return false
	}
	for f.job != nil && j.window.hasRoom(now) && r.Fills.HasSpareCapacity() {
		switch {
		case len(j.keys) > 0:
			key := j.keys[0]
			j.keys = j.keys[1:]
			r.startFill(f, key)
		case j.isPassListed && j.getMinRank() == 0 && j.window.fillCount > 0:
			return hasStepped // Those fills decide whether the pass is repeated.
		case j.isPassListed:
			r.endPass(f)
		case !canStep || hasStepped:
			return hasStepped
		default:
			var hasMore bool
			j.keys, hasMore = r.Store.ListPlaceholders(&j.cursor, f.name, j.getMinRank())
			j.isPassListed, hasStepped = !hasMore, true
		}
	}
	return hasStepped
}

func (r *Rewarmer) endPass(f *family) {
	j := f.job
	switch rank := j.getMinRank(); {
	case rank > 0:
		j.ranks &^= 1 << rank
	case j.hasFailure:
		j.window.pauseUntil(r.env.Now().Add(j.passPause))
		j.passPause = min(2*j.passPause, maxPassPause)
	default:
		r.Logger.Info("refilled a discarded family", "family", f.name, "keys", j.storedCount, "duration", r.env.Now().Sub(f.discardedAt))
		f.job = nil
	}
	j.cursor, j.isPassListed, j.hasFailure = store.SweepCursor{}, false, false
}

func (r *Rewarmer) startFill(f *family, key []byte) {
	if !r.Store.HasPlaceholder(r.PartitionCount.LocateKey(key), key) {
		return
	}
	j := f.job
	number := j.window.addFill()
	handleEnd := func(result *fill.Rewarm) {
		j.window.fillCount--
		if !result.IsStored {
			r.failedKeys.Inc()
			j.hasFailure = true
			j.window.recordFailure(r.env.Now(), number)
			return
		}
		r.storedKeys.Inc()
		f.hasRefilled, j.progressedAt = true, r.env.Now()
		j.storedCount++
		j.window.recordSuccess(r.MaxFillCount)
	}
	if !r.Fills.StartRewarm(key, &fill.Rewarm{OnEnd: handleEnd}) {
		j.window.fillCount--
		j.hasFailure = true // Another fill of the key may be refused.
	}
}
