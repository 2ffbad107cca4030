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
	// minLateProbeCount is the number of late probes that show an overload.
	// A pause delays only the one or two that wait behind it.
	minLateProbeCount = 4
	// minKeyLimit keeps a process that is busy with other work from refusing a light load.
	minKeyLimit = 4096
	// maxBurstKeys bounds the queue that builds up before the probes have shown an overload. Fewer keys never show
	// one: in a starved process, the callers of a burst arrive over any length of time, and delay any number of probes.
	maxBurstKeys = 100_000
	// limitLinger is how long a limit outlasts its last refusal.
	limitLinger = 2 * flow.LatencyTarget
)

const reasonCallQueue = "this process starts calls faster than it can finish them"

// callLimiter bounds the keys of concurrent calls while goroutines wait too long for a processor or a turn (I9).
// The goroutines that read replies wait there too, so further calls would make all of them late.
type callLimiter struct {
	waitForTurn    func()
	callCount      atomic.Uint32
	activeKeyCount atomic.Int64
	// burstKeyCount counts the keys that were offered since the limiter last had no active call, or no lateness.
	burstKeyCount atomic.Int64
	// limit is 0 unless the process is overloaded.
	limit      atomic.Int64
	hasRefused atomic.Bool
	// refusedAt is set before limit is.
	refusedAt atomic.Pointer[time.Time]
	// probeStartedAt is nil unless a probe runs.
	probeStartedAt atomic.Pointer[time.Time]
	lateProbeCount atomic.Int64

	// These fields belong to the running probe.
	lateDuration                 time.Duration
	adjustedAt, probedAt, lateAt time.Time
}

// startCall returns a refusal, or nil if the caller must call finishCall.
func (l *callLimiter) startCall(keyCount int) error {
	if l.activeKeyCount.Load() == 0 {
		l.endBurst()
	}
	l.burstKeyCount.Add(int64(keyCount))
	if l.callCount.Add(1)%probeSpacing == 0 && l.probeStartedAt.CompareAndSwap(nil, new(time.Now())) {
		go l.runProbe()
	}
	limit, activeKeyCount := l.limit.Load(), l.activeKeyCount.Load()
	if limit > 0 && activeKeyCount >= limit || activeKeyCount >= maxBurstKeys && l.isLate() {
		l.hasRefused.Store(true)
		return &RefusedError{Code: RefusalOverloaded, RetryAfter: flow.LatencyTarget, Reason: reasonCallQueue}
	}
	l.activeKeyCount.Add(int64(keyCount))
	return nil
}

func (l *callLimiter) finishCall(keyCount int) { l.activeKeyCount.Add(-int64(keyCount)) }

// endBurst follows an empty queue. It also ends an expired limit, because no probe runs without calls.
func (l *callLimiter) endBurst() {
	l.burstKeyCount.Store(0)
	if l.limit.Load() > 0 && l.hasLimitExpired(time.Now()) {
		l.limit.Store(0)
	}
}

func (l *callLimiter) hasLimitExpired(now time.Time) bool {
	return now.Sub(*l.refusedAt.Load()) >= limitLinger
}

// isLate reports whether recent probes were late, or the running one already is.
func (l *callLimiter) isLate() bool {
	startedAt := l.probeStartedAt.Load()
	return l.lateProbeCount.Load() > 0 || startedAt != nil && time.Since(*startedAt) > flow.TargetQueueDelay
}

// runProbe passes once through the scheduler's global queue, and then through the router's.
func (l *callLimiter) runProbe() {
	runtime.Gosched()
	l.waitForTurn()
	l.recordDelay(time.Now(), time.Since(*l.probeStartedAt.Load()))
	l.probeStartedAt.Store(nil)
}

// recordLateness weighs probes by time. An overloaded process works in long batches, and one probe between two of them is punctual.
func (l *callLimiter) recordLateness(now time.Time, queueDelay time.Duration) {
	if queueDelay > flow.TargetQueueDelay {
		l.lateProbeCount.Add(1)
		l.lateDuration, l.lateAt = min(l.lateDuration+queueDelay, flow.LatencyTarget), now
	} else {
		l.lateDuration = max(l.lateDuration-now.Sub(l.probedAt), 0)
	}
	if l.lateDuration == 0 {
		l.lateProbeCount.Store(0)
		l.burstKeyCount.Store(0)
	}
	l.probedAt = now
}

func (l *callLimiter) recordDelay(now time.Time, queueDelay time.Duration) {
	l.recordLateness(now, queueDelay)
	if l.hasRefused.Swap(false) {
		l.refusedAt.Store(new(now))
	}
	limit := l.limit.Load()
	switch {
	case limit == 0 && l.lateProbeCount.Load() >= minLateProbeCount && l.lateDuration > flow.LatencyTarget/2 && l.burstKeyCount.Load() > maxBurstKeys:
		limit = max(min(l.activeKeyCount.Load(), maxBurstKeys)/2, minKeyLimit)
		l.refusedAt.Store(new(now))
	case limit == 0 || now.Sub(l.adjustedAt) < flow.TargetQueueDelay:
		return
	case l.lateAt.After(l.adjustedAt):
		limit = max(limit*3/4, minKeyLimit)
	case l.hasLimitExpired(now):
		limit = 0
	case 2*l.activeKeyCount.Load() >= limit:
		limit += limit / 8
	}
	l.limit.Store(limit)
	l.adjustedAt = now
}
