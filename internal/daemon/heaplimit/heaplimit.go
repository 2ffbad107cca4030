// Package heaplimit sets the Go runtime's memory limit, and keeps it above the live heap up to a cap.
//
// The runtime collects continuously once the live heap reaches the limit. That
// frees nothing and takes the processor from the process's work. See journal/decisions/stalls.md.
package heaplimit

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
)

// A collection starts only after the heap has grown by 1/headroomDivisor of its live size.
const headroomDivisor = 8

// MaxExcessBytes is the part of a node's or gateway's reserve for its executable that the heap may take.
const MaxExcessBytes = 10 << 20

type limiter struct {
	maxExcessBytes  int64
	getPlannedBytes func() int64
	growPlan        func(requiredBytes int64)
	onExcess        func(excessBytes int64)

	mutex               sync.Mutex // guards the fields below
	isStopped           bool
	limitBytes          int64
	reportedExcessBytes int64
}

// Enforce sets the memory limit to the planned bytes. After each collection it raises the limit
// as far as the live heap requires, by at most maxExcessBytes, or lowers it again. It calls onExcess when the requirement
// first exceeds the plan, and whenever the excess has doubled. Each time that it exceeds the plan, growPlan,
// unless nil, is asked to take the memory from another user; it must not block. stop restores the previous limit.
func Enforce(getPlannedBytes func() int64, maxExcessBytes int64, growPlan func(requiredBytes int64), onExcess func(excessBytes int64)) (stop func()) {
	l := &limiter{getPlannedBytes: getPlannedBytes, maxExcessBytes: maxExcessBytes, limitBytes: getPlannedBytes(), growPlan: growPlan, onExcess: onExcess}
	previousBytes := debug.SetMemoryLimit(l.limitBytes)
	l.scheduleAdjustment()
	return func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.isStopped = true
		debug.SetMemoryLimit(previousBytes)
	}
}

// scheduleAdjustment has adjustLimit run after the next collection, so an idle process needs no timer.
func (l *limiter) scheduleAdjustment() {
	// An object with a pointer is not batched with others, which could keep it alive.
	runtime.AddCleanup(new(*byte), (*limiter).adjustLimit, l)
}

func (l *limiter) adjustLimit() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isStopped {
		return
	}
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/goal:bytes"}}
	metrics.Read(samples)
	liveBytes, goalBytes := int64(samples[0].Value.Uint64()), int64(samples[1].Value.Uint64())
	plannedBytes := l.getPlannedBytes()
	requiredBytes := max(l.limitBytes+liveBytes+liveBytes/headroomDivisor-goalBytes, plannedBytes)
	if limitBytes := min(requiredBytes, plannedBytes+l.maxExcessBytes); limitBytes != l.limitBytes {
		l.limitBytes = limitBytes
		debug.SetMemoryLimit(limitBytes)
	}
	if excessBytes := requiredBytes - plannedBytes; excessBytes > 2*l.reportedExcessBytes {
		l.reportedExcessBytes = excessBytes
		l.onExcess(excessBytes)
	}
	if l.growPlan != nil && requiredBytes > plannedBytes {
		l.growPlan(requiredBytes)
	}
	l.scheduleAdjustment()
}
