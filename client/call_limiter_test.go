package client

import (
	"testing"
	"testing/synctest"
	"time"
)

// starvedProbeDelay is the wait of each probe in a process that is starved of CPU.
const starvedProbeDelay = 100 * time.Millisecond

func newStarvedLimiter() *callLimiter {
	return &callLimiter{waitForTurn: func() { time.Sleep(starvedProbeDelay) }}
}

// offerBurst starts callCount calls in the course of 100 probes, and then finishes them. It returns the number of refusals.
func offerBurst(limiter *callLimiter, callCount int) (refusedCount int) {
	for index := range callCount {
		if limiter.startCall(1) != nil {
			refusedCount++
		}
		if (index+1)%(callCount/100) == 0 {
			time.Sleep(starvedProbeDelay)
			synctest.Wait()
		}
	}
	limiter.finishCall(callCount - refusedCount)
	return refusedCount
}

func TestSlowBurstsAreNoOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := newStarvedLimiter()
		for index := range 3 {
			if refusedCount := offerBurst(limiter, maxBurstKeys); refusedCount != 0 {
				t.Errorf("burst %d: refused count = %d, expected 0", index, refusedCount)
			}
		}
	})
}

func TestLimitOfAnOverloadExpiresWithoutCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := newStarvedLimiter()
		if refusedCount := offerBurst(limiter, 3*maxBurstKeys); refusedCount != 2*maxBurstKeys || limiter.limit.Load() != minKeyLimit {
			t.Errorf("overload: refused count = %d and limit = %d, expected %d and %d", refusedCount, limiter.limit.Load(), 2*maxBurstKeys, minKeyLimit)
		}
		time.Sleep(limitLinger)
		if refusedCount := offerBurst(limiter, maxBurstKeys); refusedCount != 0 {
			t.Errorf("later burst: refused count = %d, expected 0", refusedCount)
		}
	})
}
