package heaplimit

import (
	"context"
	"runtime"
	"testing"
	"time"
)

func TestFloorHoldsHeapGoalAsLiveHeapGrows(t *testing.T) {
	const floorBytes = 128 << 20
	ctx, cancel := context.WithCancel(t.Context())
	done := make(chan struct{})
	go func() {
		defer close(done)
		KeepFloor(ctx, floorBytes, time.Now().Add(time.Hour))
	}()
	defer func() { cancel(); <-done }()
	for _, test := range []struct{ liveBytes, expectedGoalBytes int64 }{{8 << 20, floorBytes}, {40 << 20, floorBytes}, {100 << 20, 200 << 20}} {
		live := make([]byte, test.liveBytes)
		collectUntil(t, "a goal near the floor, or twice the live heap", func() bool {
			return readHeapGoal() > test.expectedGoalBytes*9/10 && readHeapGoal() < test.expectedGoalBytes*11/10
		})
		runtime.KeepAlive(live)
	}
}
