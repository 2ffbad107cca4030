package router

import (
	"testing"

	"example.com/lodestar/internal/clock"
)

func TestKeyIsNotHotWhileBatchesMergeItsReads(t *testing.T) {
	for readsPerBatch, expected := range map[int]bool{4: true, 15: true, 16: false, 100: false} {
		var detector hotKeyDetector
		for range 1000 * readsPerBatch {
			detector.recordRead(7)
		}
		detector.batchCount = 1000
		detector.advanceWindow(clock.Instant(hotKeyWindow), 135)
		if isHot := detector.recordRead(7); isHot != expected {
			t.Errorf("isHot at %d reads per batch = %v, expected %v", readsPerBatch, isHot, expected)
		}
	}
}
