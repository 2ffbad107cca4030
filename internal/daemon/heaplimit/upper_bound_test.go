package heaplimit

import (
	"runtime"
	"runtime/debug"
	"sync/atomic"
	"testing"
)

func TestLimitHasUpperBound(t *testing.T) {
	checkUpperBound(t, 0)
	checkUpperBound(t, MaxExcessBytes)
}

func checkUpperBound(t *testing.T, maxExcessBytes int64) {
	const plannedBytes = 16 << 20
	live := make([]byte, 8*plannedBytes)
	var isReported atomic.Bool
	defer Enforce(func() int64 { return plannedBytes }, maxExcessBytes, nil, func(int64) { isReported.Store(true) })()
	collectUntil(t, "a report of the excess", isReported.Load)
	if limitBytes := debug.SetMemoryLimit(-1); limitBytes > plannedBytes+maxExcessBytes {
		t.Errorf("limit = %d, expected at most %d", limitBytes, plannedBytes+maxExcessBytes)
	}
	runtime.KeepAlive(live)
}
