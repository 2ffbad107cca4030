package clock

import (
	"sync"
	"sync/atomic"
	"time"
)

// maxIgnoredStep is such that a step back and a step forward together stay within the margin of FreshnessBound.
const maxIgnoredStep = 25 * time.Millisecond

var processStartTime = time.Now()

// ReadWallOffset returns by how much the wall clock has outrun Go's monotonic clock in this process.
// Go reads the wall clock first, so a preemption can only lower the result.
func ReadWallOffset() time.Duration {
	now := time.Now()
	return now.Round(0).Sub(processStartTime) - now.Sub(processStartTime)
}

// StepDetector finds forward steps of the wall clock. A step may make up for a pause that Now has
// omitted, so the age of every earlier Instant is unknown (I4). It may also be an error, so it
// must not shorten any wait, and Now does not add it. The methods are safe for concurrent use.
type StepDetector struct {
	readClock      func() Instant
	readWallOffset func() time.Duration

	mutex                 sync.Mutex // serializes the stores to the fields below
	wallOffset, steppedAt atomic.Int64
}

// NewStepDetector returns a detector that has seen no step.
func NewStepDetector(readClock func() Instant, readWallOffset func() time.Duration) *StepDetector {
	d := &StepDetector{readClock: readClock, readWallOffset: readWallOffset}
	d.wallOffset.Store(int64(readWallOffset()))
	d.steppedAt.Store(int64(Never))
	return d
}

// GetSteppedAt returns when DetectStep last found a step, or Never.
func (d *StepDetector) GetSteppedAt() Instant { return Instant(d.steppedAt.Load()) }

// DetectStep reads the wall clock, and returns GetSteppedAt.
func (d *StepDetector) DetectStep() Instant {
	if (d.readWallOffset() - time.Duration(d.wallOffset.Load())).Abs() > maxIgnoredStep {
		d.recordOffset()
	}
	return d.GetSteppedAt()
}

func (d *StepDetector) recordOffset() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	// A preempted reading would be taken for a step back, and the next one for a step forward.
	offset := max(d.readWallOffset(), d.readWallOffset())
	step := offset - time.Duration(d.wallOffset.Load())
	if step > maxIgnoredStep {
		d.steppedAt.Store(int64(d.readClock())) // first, because a caller that sees the new offset takes no lock
	}
	if step.Abs() > maxIgnoredStep {
		d.wallOffset.Store(int64(offset))
	}
}
