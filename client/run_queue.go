package client

import (
	"runtime"
	"sync/atomic"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/flow"
)

const (
	// probeSpacing is the number of calls per probe. A small client rarely makes that many.
	probeSpacing = 64
	// minLateProbeCount is the number of late probes in a row that show an overload. A burst
	// of any size, or a pause, delays only the few that wait behind it.
	minLateProbeCount = 8
)

var errProcessOverloaded = &RefusedError{
	Code: RefusalOverloaded, RetryAfter: flow.LatencyTarget, Reason: "this process has more runnable goroutines than its processors can serve",
}

// runQueueMonitor refuses calls while goroutines wait too long for a processor (I9). The
// goroutines that read replies wait there too, so further calls would only make all of them late.
type runQueueMonitor struct {
	readClock func() clock.Instant
	callCount atomic.Uint32
	// probeStartedAt is 0 unless a probe is in the scheduler's queue.
	probeStartedAt atomic.Int64
	// overloadEndsAt is 0 until the first overload.
	overloadEndsAt atomic.Int64
	// lateProbeCount belongs to the running probe.
	lateProbeCount int
}

// checkDelay returns a refusal if the process is overloaded and its queue is long now.
func (m *runQueueMonitor) checkDelay() error {
	if m.callCount.Add(1)%probeSpacing == 0 && m.probeStartedAt.CompareAndSwap(0, int64(m.readClock())|1) {
		go m.runProbe()
	}
	endsAt, startedAt := clock.Instant(m.overloadEndsAt.Load()), clock.Instant(m.probeStartedAt.Load())
	if startedAt != 0 && startedAt < endsAt && m.readClock().Sub(startedAt) > flow.TargetQueueDelay {
		return new(*errProcessOverloaded)
	}
	return nil
}

// runProbe passes once through the scheduler's global queue.
func (m *runQueueMonitor) runProbe() {
	runtime.Gosched()
	m.finishProbe()
}

func (m *runQueueMonitor) finishProbe() {
	now := m.readClock()
	m.lateProbeCount++
	if now.Sub(clock.Instant(m.probeStartedAt.Load())) <= flow.TargetQueueDelay {
		m.lateProbeCount = 0
	} else if m.lateProbeCount >= minLateProbeCount || int64(now) < m.overloadEndsAt.Load() {
		m.overloadEndsAt.Store(int64(now.Add(flow.LatencyTarget)))
	}
	m.probeStartedAt.Store(0)
}
