package client

import (
	"runtime"
	"sync/atomic"
	"time"

	"example.com/lodestar/internal/flow"
)

const (
	// probeSpacing is the number of calls per probe.
	probeSpacing = 64
	// minLateProbeCount is the number of late probes in a row that show an overload. A burst
	// of any size, or a pause, delays only the one or two that wait behind it.
	minLateProbeCount = 4
	// minCallLimit keeps a process that is busy with other work from refusing a light load.
	minCallLimit = 256
	// limitLinger is how long a limit outlasts its last refusal.
	limitLinger = 2 * flow.LatencyTarget
)

// callLimiter bounds the concurrent calls while goroutines wait too long for a processor or a turn (I9).
// The goroutines that read replies wait there too, so further calls would make all of them late.
type callLimiter struct {
	waitForTurn func()
	callCount   atomic.Uint32
	activeCount atomic.Int64
	// limit is 0 unless the process is overloaded.
	limit                 atomic.Int64
	isProbing, hasRefused atomic.Bool

	// These fields belong to the running probe.
	lateProbeCount        int
	lateDuration          time.Duration
	adjustedAt, refusedAt time.Time
}

// startCall returns a refusal, or nil if the caller must call finishCall.
func (l *callLimiter) startCall() error {
	if l.callCount.Add(1)%probeSpacing == 0 && !l.isProbing.Swap(true) {
		go l.runProbe(time.Now())
	}
	if limit := l.limit.Load(); limit > 0 && l.activeCount.Load() >= limit {
		l.hasRefused.Store(true)
		return &RefusedError{Code: RefusalOverloaded, RetryAfter: flow.LatencyTarget, Reason: "this process starts calls faster than it can finish them"}
	}
	l.activeCount.Add(1)
	return nil
}

func (l *callLimiter) finishCall() { l.activeCount.Add(-1) }

// runProbe passes once through the scheduler's global queue, and then through the router's.
func (l *callLimiter) runProbe(startedAt time.Time) {
	runtime.Gosched()
	l.waitForTurn()
	l.recordDelay(time.Now(), time.Since(startedAt))
	l.isProbing.Store(false)
}

func (l *callLimiter) recordDelay(now time.Time, queueDelay time.Duration) {
	l.lateProbeCount++
	l.lateDuration += queueDelay
	if queueDelay <= flow.TargetQueueDelay {
		l.lateProbeCount, l.lateDuration = 0, 0
	}
	if l.hasRefused.Swap(false) {
		l.refusedAt = now
	}
	limit := l.limit.Load()
	switch {
	case limit == 0 && l.lateProbeCount >= minLateProbeCount && l.lateDuration > flow.LatencyTarget:
		limit, l.refusedAt = minCallLimit, now
	case limit == 0 || now.Sub(l.adjustedAt) < flow.TargetQueueDelay:
		return
	case l.lateProbeCount > 0:
		limit = max(limit*3/4, minCallLimit)
	case now.Sub(l.refusedAt) >= limitLinger:
		limit = 0
	case 2*l.activeCount.Load() >= limit:
		limit += limit / 8
	}
	l.limit.Store(limit)
	l.adjustedAt = now
}
