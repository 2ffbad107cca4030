package main

import (
	"log/slog"
	"math"
	"runtime/debug"

	"example.com/lodestar/internal/daemon/heaplimit"
)

// originHeapBytes exceeds the sum of the origin's queues, and of Pebble's cache, which is on the heap in a build without cgo.
const originHeapBytes = 1 << 30

// limitOriginHeap has garbage collected before the heap exceeds originHeapBytes, or GOMEMLIMIT if that is set.
func limitOriginHeap(logger *slog.Logger) (stop func()) {
	// The heap is usually so small that it would be collected 17 times a second.
	debug.SetGCPercent(400)
	limitBytes := debug.SetMemoryLimit(-1)
	if limitBytes == math.MaxInt64 {
		limitBytes = originHeapBytes
	}
	return heaplimit.Enforce(func() int64 { return limitBytes }, math.MaxInt64-limitBytes, nil, func(excessBytes int64) {
		logger.Warn("the live heap exceeds its limit", "limit_bytes", limitBytes, "excess_bytes", excessBytes)
	})
}
