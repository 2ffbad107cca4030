package scenario

import (
	"slices"
	"testing"
	"time"
)

func TestOnlyTheReadBackGetsTimeForMoreWrites(t *testing.T) {
	var timeouts []time.Duration
	for _, check := range new(run).listClientChecks(nil, nil) {
		timeouts = append(timeouts, check.getTimeout(4_000_000))
	}
	if expected := []time.Duration{time.Minute, 3 * time.Minute, time.Minute}; !slices.Equal(timeouts, expected) {
		t.Errorf("the timeouts of the probes, the read-back and the audit are %v, expected %v", timeouts, expected)
	}
}
