package cdc

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"time"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/status"
)

// changeTimeout is how long SampleChanges waits for a change.
const changeTimeout = time.Second

// changeFeed gives the changes of the store's next commit to those who wait for them. It keeps none.
type changeFeed struct {
	mutex   sync.Mutex // guards the fields below, and those of each changeWaiter
	waiters []*changeWaiter
	// The database's clock showed at least markerStamp at markerStartedAt.
	markerStamp     int64
	markerStartedAt time.Time
}

type changeWaiter struct {
	prefix   []byte
	maxCount int
	changes  []fedChange
	// served is closed once there are changes.
	served chan struct{}
}

type fedChange struct {
	key     []byte
	version keyspace.Version
	index   keyspace.Index
	stamp   int64
}

// recordMarker relates the database's clock to the origin's. The time that a marker takes to reach the database counts as age.
func (f *changeFeed) recordMarker(startedAt time.Time, committed Position) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.markerStartedAt, f.markerStamp = startedAt, committed.Stamp
}

// offerChanges takes the changes of a commit, and the source of each. A waiter gets the first ones, which have waited longest.
func (f *changeFeed) offerChanges(changes []origin.Write, sources []changeSource) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.waiters = slices.DeleteFunc(f.waiters, func(w *changeWaiter) bool {
		for index := 0; index < len(changes) && len(w.changes) < w.maxCount && f.markerStamp != 0; index++ {
			change := &changes[index]
			if bytes.HasPrefix(change.Key, w.prefix) && !slices.ContainsFunc(w.changes, func(fed fedChange) bool { return bytes.Equal(fed.key, change.Key) }) {
				w.changes = append(w.changes, fedChange{bytes.Clone(change.Key), change.Version, change.Index, sources[index].stamp})
			}
		}
		if len(w.changes) > 0 {
			close(w.served)
		}
		return len(w.changes) > 0
	})
}

func (f *changeFeed) addWaiter(w *changeWaiter) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.waiters = append(f.waiters, w)
}

func (f *changeFeed) removeWaiter(w *changeWaiter) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.waiters = slices.DeleteFunc(f.waiters, func(other *changeWaiter) bool { return other == w })
}

func (f *changeFeed) getAge(now time.Time, stamp int64) time.Duration {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return max(now.Sub(f.markerStartedAt)+time.Duration(f.markerStamp-stamp)*time.Microsecond, 0)
}

// SampleChanges waits for the next changes of a family. It reads no row.
func (b *Backend) SampleChanges(ctx context.Context, request *status.KeysRequest) (*status.ChangeSamples, error) {
	s, err := b.sessions.awaitSession()
	if err != nil {
		return nil, err
	}
	if _, err := b.findSampledFamily(request.Family); err != nil {
		return nil, err
	}
	feed, waiter := &b.history.feed, &changeWaiter{prefix: []byte(request.Family + ":"), maxCount: request.Count, served: make(chan struct{})}
	feed.addWaiter(waiter)
	s.scheduler.Wait(changeTimeout, waiter.served, ctx.Done(), s.ctx.Done())
	feed.removeWaiter(waiter)
	samples := new(status.ChangeSamples)
	if len(waiter.changes) == 0 {
		return samples, nil
	}
	// A successor could give a change that is not sequenced another version.
	err = b.awaitSequencedInSession(s, waiter.changes[len(waiter.changes)-1].index)
	for _, change := range waiter.changes {
		samples.Changes = append(samples.Changes, status.ChangeSample{Key: change.key, Version: change.version, Age: feed.getAge(s.scheduler.Now(), change.stamp)})
	}
	return samples, err
}
