package heaplimit

import (
	"fmt"
	"runtime"
	"runtime/debug"
	"sync/atomic"
	"testing"

	"example.com/lodestar/internal/verify/knownissue"
)

func TestLimitHasUpperBound(t *testing.T) {
	const plannedBytes = 16 << 20
	live := make([]byte, 8*plannedBytes)
	var isReported atomic.Bool
	defer Enforce(func() int64 { return plannedBytes }, nil, func(int64) { isReported.Store(true) })()
	collectUntil(t, "a report of the excess", isReported.Load)
	var symptom error
	if limitBytes := debug.SetMemoryLimit(-1); limitBytes > plannedBytes {
		symptom = fmt.Errorf("limit = %d, expected at most plannedBytes = %d", limitBytes, plannedBytes)
	}
	runtime.KeepAlive(live)
	knownissue.ExpectFailure(t, symptom)
}
