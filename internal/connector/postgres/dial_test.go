package postgres

import (
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// dialStartError carries the start time of an attempt to the requests that share it.
type dialStartError struct{ startedAt time.Time }

func (e dialStartError) Error() string { return "the dial started at " + e.startedAt.String() }

func TestSlowServerGetsNoQueueOfDials(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var history dialHistory
		release := make(chan struct{})
		// dials holds the time of each dial's last request.
		dials := map[*dial]time.Time{}
		for range maxRunningDials + 3 {
			dials[history.shareDial(func() error {
				startedAt := time.Now()
				<-release
				return dialStartError{startedAt}
			})] = time.Now()
			time.Sleep(2 * dialInterval)
		}
		close(release)
		if len(dials) != maxRunningDials+1 {
			t.Errorf("the requests made %d dials, expected %d running and 1 queued", len(dials), maxRunningDials)
		}
		for shared, requestedAt := range dials {
			<-shared.done
			var start dialStartError
			if !errors.As(shared.err, &start) || start.startedAt.Before(requestedAt) {
				t.Errorf("err = %v, expected a start at or after the request at %v", shared.err, requestedAt)
			}
		}
	})
}

func TestEachDialStartsAfterItsRequestAndIsPaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var history dialHistory
		var attemptCount atomic.Int32
		startedAt := time.Now()
		for range 3 {
			<-history.shareDial(func() error {
				attemptCount.Add(1)
				return nil
			}).done
		}
		if elapsed := time.Since(startedAt); attemptCount.Load() != 3 || elapsed != 2*dialInterval {
			t.Errorf("3 requests made %d attempts in %v, expected 3 in %v", attemptCount.Load(), elapsed, 2*dialInterval)
		}
	})
}
