package heaplimit

import (
	"fmt"
	"runtime"
	"runtime/debug"
	"sync/atomic"
	"testing"

	"example.com/lodestar/internal/verify/knownissue"
)

// measureLimit returns the limit and the heap goal, under the production cap, once liveBytes were reported as an excess.
func measureLimit(t *testing.T, plannedBytes, liveBytes int64) (limitBytes, goalBytes int64) {
	live := make([]byte, liveBytes)
	defer runtime.KeepAlive(live)
	var isReported atomic.Bool
	defer Enforce(func() int64 { return plannedBytes }, MaxExcessBytes, nil, func(int64) { isReported.Store(true) })()
	collectUntil(t, "a report of the excess", isReported.Load)
	return debug.SetMemoryLimit(-1), readHeapGoal()
}

func TestLimitStopsAtItsCap(t *testing.T) {
	const plannedBytes = 16 << 20
	if limitBytes, _ := measureLimit(t, plannedBytes, 8*plannedBytes); limitBytes != plannedBytes+MaxExcessBytes {
		t.Errorf("limit = %d, expected %d", limitBytes, plannedBytes+MaxExcessBytes)
	}
}

func TestLimitHasUpperBound(t *testing.T) {
	const plannedBytes = 16 << 20
	var symptom error
	if limitBytes, _ := measureLimit(t, plannedBytes, 8*plannedBytes); limitBytes > plannedBytes {
		symptom = fmt.Errorf("limit = %d, expected at most plannedBytes = %d", limitBytes, plannedBytes)
	}
	knownissue.ExpectFailure(t, symptom)
}

func TestLiveHeapAboveTheCapHasHeadroom(t *testing.T) {
	const plannedBytes, liveBytes = 32 << 20, 64 << 20
	var symptom error
	if _, goalBytes := measureLimit(t, plannedBytes, liveBytes); goalBytes <= liveBytes*11/10 {
		symptom = fmt.Errorf("heap goal = %d, expected 10%% above liveBytes = %d", goalBytes, liveBytes)
	}
	knownissue.ExpectFailure(t, symptom)
}
