package flow

import (
	"testing"
	"time"

	"example.com/lodestar/internal/clock"
)

func TestShedderRefusesFailoverFirstAndRecovers(t *testing.T) {
	var shedder Shedder
	now := clock.Instant(time.Hour)
	for _, phase := range []struct {
		name                 string
		duration, queueDelay time.Duration
		expectedLoad         Load
	}{
		{"a stall", burstDuration / 2, 5 * time.Second, LoadNormal},
		{"no queue", time.Second, 0, LoadNormal},
		{"a standing queue", time.Second, MaxQueueDelay / 2, LoadBusy},
		{"a queue past the target", time.Second, 2 * MaxQueueDelay, LoadOverloaded},
		{"a lasting overload", time.Second, MaxQueueDelay / 2, LoadOverloaded},
		{"recovery", time.Second, 0, LoadNormal},
	} {
		var isHomeShed, isFailoverShed bool
		for range phase.duration / time.Millisecond {
			now = now.Add(time.Millisecond)
			isHomeShed, isFailoverShed = shedder.ShouldShed(now, phase.queueDelay), shedder.ShouldShedFailoverInput(now, phase.queueDelay, nominalRequestBytes)
		}
		if load := shedder.GetLoad(now); load != phase.expectedLoad || isHomeShed != (load == LoadOverloaded) || isFailoverShed != (load != LoadNormal) {
			t.Errorf("%s: load = %v, isHomeShed = %v and isFailoverShed = %v, expected %v", phase.name, load, isHomeShed, isFailoverShed, phase.expectedLoad)
		}
	}
}
