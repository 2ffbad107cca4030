package bulk

import (
	"context"
	"time"

	"github.com/prometheus/procfs"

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
	startedAt, cpuTime, writtenBytes := time.Now(), server.GetCPUTime(), getWrittenBytes(server)
	return func() usage {
		return usage{elapsed: time.Since(startedAt), cpuTime: server.GetCPUTime() - cpuTime, writtenBytes: getWrittenBytes(server) - writtenBytes}
	}
}

// getWrittenBytes returns the bytes that server has sent to its disk, or 0 if it has exited.
func getWrittenBytes(server *harness.Server) uint64 {
	process, err := procfs.NewProc(server.GetLatestPID())
	if err != nil {
		return 0
	}
	counters, _ := process.IO()
	return counters.WriteBytes
}

// getNanosecondsEach divides duration among count operations.
func getNanosecondsEach(duration time.Duration, count uint64) float64 {
	return float64(duration) / float64(count)
}

func getMilliseconds(duration time.Duration) float64 { return duration.Seconds() * 1000 }

// newScopedContender returns a contender that stops whatever each run has started.
func newScopedContender(env *harness.Env, name string, measure func(context.Context) ([]harness.Figure, error)) harness.Contender {
	return harness.Contender{Name: name, Measure: func(ctx context.Context) (figures []harness.Figure, err error) {
		err = env.RunScoped(func() error {
			figures, err = measure(ctx)
			return err
		})
		return figures, err
	}}
}
