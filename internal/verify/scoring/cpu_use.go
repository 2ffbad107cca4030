package scoring

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// CPUUse holds the mean number of cores that each role, and each other consumer, has used in an interval.
type CPUUse map[string]float64

func (u CPUUse) String() string {
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(u)) {
		parts = append(parts, fmt.Sprintf("%s %.2f", name, u[name]))
	}
	return strings.Join(parts, ", ")
}

// ComputeRate returns a counter's growth per second in from-to. It spreads each growth evenly
// between its two samples. A new launch counts from 0.
func ComputeRate(samples []Sample, series string, from, to time.Time) float64 {
	var increase float64
	for index := 1; index < len(samples); index++ {
		previous, current := samples[index-1], samples[index]
		overlap := min(current.At.Sub(from), to.Sub(from)) - max(previous.At.Sub(from), 0)
		if overlap <= 0 {
			continue
		}
		growth := current.Metrics[series]
		if previous.PID == current.PID {
			growth -= previous.Metrics[series]
		}
		increase += growth * float64(overlap) / float64(current.At.Sub(previous.At))
	}
	return increase / to.Sub(from).Seconds()
}
