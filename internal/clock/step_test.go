package clock

import (
	"testing"
	"time"
)

func TestOnlyForwardStepsAreDetected(t *testing.T) {
	now, offset := Instant(0), time.Duration(0)
	detector := NewStepDetector(func() Instant { return now }, func() time.Duration { return offset })
	expected := Never
	for _, test := range []struct {
		step       time.Duration
		isDetected bool
	}{
		{0, false}, {time.Hour, true}, {0, false}, {-2 * time.Hour, false}, {time.Second, true},
		{maxIgnoredStep, false}, {maxIgnoredStep, true},
	} {
		now, offset = now+1, offset+test.step
		if test.isDetected {
			expected = now
		}
		if steppedAt := detector.DetectStep(); steppedAt != expected {
			t.Fatalf("steppedAt = %d after a step of %v at %d, expected %d", steppedAt, test.step, now, expected)
		}
	}
}

func TestPreemptedReadingIsNoStep(t *testing.T) {
	offsets := []time.Duration{0, -time.Second, -time.Second}
	detector := NewStepDetector(Now, func() (offset time.Duration) {
		if len(offsets) > 0 {
			offset, offsets = offsets[0], offsets[1:]
		}
		return offset
	})
	for range 3 {
		if steppedAt := detector.DetectStep(); steppedAt != Never {
			t.Fatalf("steppedAt = %d, expected Never", steppedAt)
		}
	}
}
