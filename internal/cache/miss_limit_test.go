package cache

import (
	"testing"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/service"
)

func TestMissLimitAppliesOnlyWhileAdmissionRefuses(t *testing.T) {
	var limit missLimit
	now := clock.Instant(time.Hour)
	// offerMisses offers 10,000 misses of each priority in one second, on one of 400 nodes.
	offerMisses := func(isRefusing bool) (normalCount, lowCount int) {
		for range 10_000 {
			if now = now.Add(100 * time.Microsecond); isRefusing {
				limit.recordRefusal(now, service.Result{})
			}
			if limit.admitMiss(now, 400, true) {
				lowCount++
			}
			if limit.admitMiss(now, 400, false) {
				normalCount++
			}
		}
		return normalCount, lowCount
	}
	for _, phase := range []struct {
		isRefusing                  bool
		expectedNormal, expectedLow int
	}{{false, 10_000, 10_000}, {true, 1147, 53}, {true, 1000, 0}, {false, 1001, 1}, {false, 10_000, 10_000}} {
		if normal, low := offerMisses(phase.isRefusing); normal != phase.expectedNormal || low != phase.expectedLow {
			t.Errorf("%+v: admitted %d and %d of low priority", phase, normal, low)
		}
	}
}
