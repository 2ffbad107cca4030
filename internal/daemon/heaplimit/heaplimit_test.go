package heaplimit

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"testing"
	"time"
)

func readHeapGoal() int64 {
	samples := []metrics.Sample{{Name: "/gc/heap/goal:bytes"}}
	metrics.Read(samples)
	return int64(samples[0].Value.Uint64())
}

func collectUntil(t *testing.T, expectation string, isMet func() bool) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !isMet(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("limit = %d and heap goal = %d, expected %s", debug.SetMemoryLimit(-1), readHeapGoal(), expectation)
		}
		runtime.GC()
	}
}

func TestLimitFollowsALiveHeapThatExceedsIt(t *testing.T) {
	const plannedBytes, liveBytes = 32 << 20, 64 << 20
	var reportCount atomic.Int64
	defer Enforce(func() int64 { return plannedBytes }, 2*liveBytes, nil, func(int64) { reportCount.Add(1) })()
	if limitBytes := debug.SetMemoryLimit(-1); limitBytes != plannedBytes {
		t.Fatalf("limit = %d, expected %d", limitBytes, plannedBytes)
	}

	live := make([]byte, liveBytes)
	collectUntil(t, "a goal 10% above the live heap, and a report", func() bool {
		return readHeapGoal() > liveBytes*11/10 && debug.SetMemoryLimit(-1) > liveBytes && reportCount.Load() > 0
	})
	if limitBytes := debug.SetMemoryLimit(-1); limitBytes > liveBytes*3/2 {
		t.Errorf("limit = %d, expected at most %d", limitBytes, liveBytes*3/2)
	}
	runtime.KeepAlive(live)

	collectUntil(t, "the planned limit", func() bool { return debug.SetMemoryLimit(-1) == plannedBytes })
}

func TestPlanIsAskedToCoverTheLiveHeap(t *testing.T) {
	var plannedBytes atomic.Int64
	plannedBytes.Store(16 << 20)
	defer Enforce(plannedBytes.Load, MaxExcessBytes, plannedBytes.Store, func(int64) {})()
	live := make([]byte, 48<<20)
	collectUntil(t, "a plan that covers the live heap and the limit", func() bool {
		return plannedBytes.Load() > int64(len(live)) && debug.SetMemoryLimit(-1) <= plannedBytes.Load()
	})
	runtime.KeepAlive(live)
}
