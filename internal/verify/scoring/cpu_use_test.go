package scoring

import (
	"testing"
	"time"
)

func TestRateIsProratedAndSpansLaunches(t *testing.T) {
	start := time.Now()
	getInstant := func(second int) time.Time { return start.Add(time.Duration(second) * time.Second) }
	newSample := func(second, pid int, value float64) Sample {
		return Sample{getInstant(second), pid, map[string]float64{CPUSeries: value}}
	}
	samples := []Sample{newSample(0, 1, 100), newSample(2, 1, 104), newSample(4, 1, 112), newSample(6, 2, 2)}
	for _, test := range []struct {
		from, to int
		expected float64
	}{{0, 2, 2}, {1, 3, 3}, {4, 6, 1}, {5, 7, 0.5}, {7, 8, 0}} {
		if rate := ComputeRate(samples, CPUSeries, getInstant(test.from), getInstant(test.to)); rate != test.expected {
			t.Errorf("rate from %d s to %d s = %v, expected %v", test.from, test.to, rate, test.expected)
		}
	}
}
