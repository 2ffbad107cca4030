package scoring

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// The series that the CPU and memory measures use.
const (
	CPUSeries    = "process_cpu_seconds_total"
	MemorySeries = "process_resident_memory_bytes"
)

// Process is what was observed of one process, or of its machine.
type Process struct {
	Name, LogFile    string
	MemoryLimitBytes int64
	// Samples are its own metrics, in time order.
	Samples []Sample
	// KernelSamples hold MemorySeries and CPUSeries as the kernel reports them, also while the process answers no scrape.
	KernelSamples []Sample
}

// Sample is one scrape of one launch of a process.
type Sample struct {
	At      time.Time
	PID     int
	Metrics map[string]float64
}

// getSamples fails if no sample has the series' metric, so that a misspelled name does not read as 0.
func (p *Process) getSamples(series string) ([]Sample, error) {
	name, _, _ := strings.Cut(series, "{")
	if !slices.ContainsFunc(p.Samples, func(s Sample) bool { _, exists := s.Metrics[name]; return exists }) {
		return nil, fmt.Errorf("%s has no metric %s", p.Name, name)
	}
	return p.Samples, nil
}

// listValues returns the values of series from from until to.
func listValues(samples []Sample, series string, from, to time.Time) (values []float64) {
	for _, s := range samples {
		if !s.At.Before(from) && s.At.Before(to) {
			values = append(values, s.Metrics[series])
		}
	}
	return values
}

// sumIncrease returns a counter's growth over the sampling intervals that overlap
// from-to. A new launch counts from 0.
func sumIncrease(samples []Sample, series string, from, to time.Time) (increase float64) {
	for index, current := range samples {
		previous := Sample{At: current.At}
		if index > 0 {
			previous = samples[index-1]
		}
		if current.At.Before(from) || !previous.At.Before(to) {
			continue
		}
		increase += current.Metrics[series]
		if previous.PID == current.PID {
			increase -= previous.Metrics[series]
		}
	}
	return increase
}
