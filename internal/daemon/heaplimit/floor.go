package heaplimit

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"
)

const (
	touchChunkBytes = 1 << 20
	// floorPollInterval is the period of the checks for a finished collection.
	floorPollInterval = 50 * time.Millisecond
	// minGCPercent applies once the live heap is over half of the floor.
	minGCPercent = 100
)

// KeepFloor touches up to floorBytes of heap before deadline. Until ctx ends, it then
// starts collections at the touched size, or at twice the live heap if that is more.
//
// A heap that stays at one size takes no page faults. In a virtual machine the first
// touch of a page can take 16 µs. See journal/decisions/client.md.
func KeepFloor(ctx context.Context, floorBytes int64, deadline time.Time) {
	appliedPercent := computeGCPercent(floorBytes)
	defer debug.SetGCPercent(debug.SetGCPercent(appliedPercent))
	touchContext, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	floorBytes = touchHeap(touchContext, floorBytes)
	ticker := time.NewTicker(floorPollInterval)
	defer ticker.Stop()
	for {
		// SetGCPercent stops the world. The percentage changes only with a collection.
		if percent := computeGCPercent(floorBytes); percent != appliedPercent {
			appliedPercent = percent
			debug.SetGCPercent(percent)
		}
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}

// computeGCPercent returns the percentage that makes goalBytes the heap goal.
func computeGCPercent(goalBytes int64) int {
	// The runtime's least heap goal is this size times the percentage.
	const minHeapBytes = 4 << 20
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}, {Name: "/gc/scan/globals:bytes"}}
	metrics.Read(samples)
	liveBytes := int64(samples[0].Value.Uint64())
	scannedBytes := liveBytes + int64(samples[1].Value.Uint64()+samples[2].Value.Uint64())
	return int(max(100*(goalBytes-liveBytes)/max(scannedBytes, minHeapBytes), minGCPercent))
}

// touchHeap allocates and writes up to limitBytes on half of the cores, and returns the size.
func touchHeap(ctx context.Context, limitBytes int64) int64 {
	var touchedBytes atomic.Int64
	var workers sync.WaitGroup
	for range max(runtime.GOMAXPROCS(0)/2, 1) {
		workers.Go(func() {
			for pageBytes := os.Getpagesize(); ctx.Err() == nil && touchedBytes.Add(touchChunkBytes) <= limitBytes; {
				chunk := make([]byte, touchChunkBytes)
				for offset := 0; offset < len(chunk); offset += pageBytes {
					chunk[offset] = 1
				}
				runtime.KeepAlive(chunk)
			}
		})
	}
	workers.Wait()
	return min(touchedBytes.Load(), limitBytes)
}
