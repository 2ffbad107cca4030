package admission

import (
	"testing"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
)

func TestPermitsArePaced(t *testing.T) {
	var pool permitPool
	pool.setShares(0, []wire.Share{{PermitCount: 1000, IsHeld: true}})
	takenCount := 0
	for elapsed := time.Duration(0); elapsed <= 100*time.Millisecond; elapsed += time.Millisecond {
		for pool.advanceTime(clock.Instant(time.Hour + elapsed)); pool.getReadyCount() > 0; takenCount++ {
			pool.takePermit()
		}
	}
	if takenCount < 100 || takenCount > 200 {
		t.Fatalf("an idle pool of 1000 permits gave %d in 100ms, expected 100 to 200", takenCount)
	}
}
