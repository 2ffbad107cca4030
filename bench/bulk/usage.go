package bulk

import (
	"time"

	"example.com/lodestar/bench/harness"
)

// usage is what a server consumed in an interval.
type usage struct {
	elapsed, cpuTime time.Duration
	writtenBytes     uint64
}

func (u usage) getCoreCount() float64 { return float64(u.cpuTime) / float64(u.elapsed) }

// getWriteRate returns megabytes per second.
func (u usage) getWriteRate() float64 { return float64(u.writtenBytes) / 1e6 / u.elapsed.Seconds() }

// startMeter returns a function that returns the usage of server since this call.
func startMeter(server *harness.Server) func() usage {
	startedAt, cpuTime, writtenBytes := time.Now(), server.GetCPUTime(), server.GetIOCounters().WriteBytes
	return func() usage {
		return usage{elapsed: time.Since(startedAt), cpuTime: server.GetCPUTime() - cpuTime, writtenBytes: server.GetIOCounters().WriteBytes - writtenBytes}
	}
}

// getNanosecondsEach divides duration among count operations.
func getNanosecondsEach(duration time.Duration, count uint64) float64 {
	return float64(duration) / float64(count)
}

func getMilliseconds(duration time.Duration) float64 { return duration.Seconds() * 1000 }
