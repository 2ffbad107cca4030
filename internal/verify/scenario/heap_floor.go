package scenario

import (
	"context"
	"time"

	"example.com/lodestar/internal/daemon/heaplimit"
	"example.com/lodestar/internal/verify/loadgen"
)

const (
	// sampleHeapBytes, per read, is twice the size of the sampled history.
	sampleHeapBytes = 16
	// garbageHeapBytes, per read and second, holds the garbage of about 4 s.
	garbageHeapBytes  = 1 << 10
	maxHeapFloorBytes = 2 << 30
	// heapTouchTime is about the time that a fleet takes to start.
	heapTouchTime = 2 * time.Second
)

// ComputeHeapFloor returns the heap in which a generator with a sampled history rarely collects or takes a page fault.
func ComputeHeapFloor(readRate float64, duration time.Duration) int64 {
	return int64(min(readRate*(garbageHeapBytes+sampleHeapBytes*duration.Seconds()), maxHeapFloorBytes))
}

// keepHeapFloor returns when ctx ends, or at once unless the history is sampled.
func (s *Scenario) keepHeapFloor(ctx context.Context) {
	if !s.IsSampled || s.Size == SizeSmall {
		return
	}
	var duration time.Duration
	for index := range s.Steps {
		duration += s.getDelay(&s.Steps[index])
	}
	heaplimit.KeepFloor(ctx, ComputeHeapFloor(s.getMix(loadgen.Mix{}).ReadRate, duration), time.Now().Add(heapTouchTime))
}
