package postgres

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestSlowServerGetsNoBacklogOfDials(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var history dialHistory
		release := make(chan struct{})
		dials := map[*dial]bool{}
		for range maxRunningDials + 3 {
			dials[history.shareDial(func() error {
				<-release
				return nil
			})] = true
			time.Sleep(2 * dialInterval)
		}
		close(release)
		if len(dials) != maxRunningDials+1 {
			t.Errorf("the requests made %d dials, expected %d running and 1 queued", len(dials), maxRunningDials)
		}
		for shared := range dials {
			<-shared.done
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
