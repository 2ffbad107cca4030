package pgmodel

import (
	"testing"
	"time"
)

func TestStallCoversOnlyItsDurationAndTheRecovery(t *testing.T) {
	var monitor stallMonitor
	startedAt := time.Now()
	for elapsed := time.Duration(0); elapsed <= 10*time.Second; elapsed += 100 * time.Millisecond {
		if elapsed <= 2*time.Second || elapsed >= 3*time.Second {
			monitor.startProbe(startedAt.Add(elapsed))
		}
	}
	for milliseconds, expected := range map[int]bool{1900: false, 2500: true, 6900: true, 7100: false, 10_050: false, 10_200: true} {
		if hasStall := monitor.hasRecentStall(startedAt.Add(time.Duration(milliseconds) * time.Millisecond)); hasStall != expected {
			t.Errorf("hasRecentStall = %t after %d ms, expected %t", hasStall, milliseconds, expected)
		}
	}
}

func TestOnlySaturatedCoresCountAsAStall(t *testing.T) {
	for idleTime, expected := range map[time.Duration]bool{100 * time.Millisecond: true, 200 * time.Millisecond: false} {
		var monitor stallMonitor
		now := time.Now()
		monitor.recordIdleTime(now.Add(-time.Second), now, idleTime)
		if hasStall := monitor.hasRecentStall(now); hasStall != expected {
			t.Errorf("hasRecentStall = %t with idleTime %v of 1s, expected %t", hasStall, idleTime, expected)
		}
	}
}
