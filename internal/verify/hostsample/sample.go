// Package hostsample records what each machine of a scale test does every second, and
// shows from those records where the time of a region's restart went.
package hostsample

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/prometheus/procfs"
)

const (
	sampleInterval = time.Second
	scrapeTimeout  = 800 * time.Millisecond
	// probeStepCount dependent multiplications take about 0.1 ms.
	probeStepCount = 100_000
)

// Sample is the state of a machine. Times in seconds are totals since its boot, divided by its core count.
type Sample struct {
	At time.Time
	// KernelSeconds includes interrupts. StolenSeconds is the time that the machine's host withheld.
	UserSeconds, KernelSeconds, DiskWaitSeconds, StolenSeconds, IdleSeconds float64
	CoreCount                                                               int
	// ProbeDuration is the time of a fixed computation, which shows the processor's speed.
	ProbeDuration time.Duration
	// Processes lacks those that did not answer.
	Processes map[string]Process `json:",omitempty"`
}

// Process holds the metrics of one process. Counters are totals since its start.
type Process struct {
	Role, Region                              string
	StartedAt, CPUSeconds                     float64
	IsReady                                   bool    `json:",omitempty"`
	EntryCount, WarmingCount, WarmCount       float64 `json:",omitempty"`
	ReceivedBytes, SentBytes, ReceiveRate     float64 `json:",omitempty"`
	QueueDelaySeconds, QueueDelaySamplesCount float64 `json:",omitempty"`
}

// Target is a process whose metrics are sampled.
type Target struct{ Name, Role, Region, Addr string }

// WriteSamples writes a line of JSON for this machine and its targets every second, until ctx ends.
func WriteSamples(ctx context.Context, output io.Writer, client *http.Client, targets []Target) error {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return err
	}
	encoder := json.NewEncoder(output)
	for ticks := time.Tick(sampleInterval); ; {
		stat, err := proc.Stat()
		if err != nil {
			return err
		}
		total, coreCount := stat.CPUTotal, float64(len(stat.CPU))
		sample := Sample{
			At: time.Now().Round(time.Millisecond), CoreCount: len(stat.CPU), ProbeDuration: measureProbeDuration(),
			UserSeconds: (total.User + total.Nice) / coreCount, KernelSeconds: (total.System + total.IRQ + total.SoftIRQ) / coreCount,
			DiskWaitSeconds: total.Iowait / coreCount, StolenSeconds: total.Steal / coreCount, IdleSeconds: total.Idle / coreCount,
		}
		sample.Processes = scrapeTargets(ctx, client, targets)
		if err := encoder.Encode(sample); err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return nil
		case <-ticks:
		}
	}
}

// probeResult keeps the compiler from removing the probe.
var probeResult uint64

func measureProbeDuration() time.Duration {
	startedAt, state := time.Now(), probeResult
	for range probeStepCount {
		state = state*6364136223846793005 + 1
	}
	probeResult = state
	return time.Since(startedAt)
}

func scrapeTargets(ctx context.Context, client *http.Client, targets []Target) map[string]Process {
	ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
	defer cancel()
	var group sync.WaitGroup
	var mutex sync.Mutex
	processes := map[string]Process{}
	for _, target := range targets {
		group.Go(func() {
			// A plan kills and pauses processes, so an error is an ordinary result.
			if process, err := scrapeTarget(ctx, client, target); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				processes[target.Name] = process
			}
		})
	}
	group.Wait()
	return processes
}

func scrapeTarget(ctx context.Context, client *http.Client, target Target) (Process, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+target.Addr+"/metrics", nil)
	if err != nil {
		return Process{}, err
	}
	request.Header.Set("Accept-Encoding", "identity")
	response, err := client.Do(request)
	if err != nil {
		return Process{}, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return Process{}, errors.New(response.Status)
	}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	if err != nil {
		return Process{}, err
	}
	// getValue returns 0 for a metric that the role lacks. An empty labelValue selects the first series.
	getValue := func(name, labelValue string) float64 {
		for _, metric := range families[name].GetMetric() {
			if labelValue == "" || metric.GetLabel()[0].GetValue() == labelValue {
				return metric.GetGauge().GetValue() + metric.GetCounter().GetValue()
			}
		}
		return 0
	}
	process := Process{
		Role: target.Role, Region: target.Region, IsReady: getValue("lodestar_ready", "") == 1,
		StartedAt: getValue("process_start_time_seconds", ""), CPUSeconds: getValue("process_cpu_seconds_total", ""),
		EntryCount:   getValue("lodestar_store_entries", ""),
		WarmingCount: getValue("lodestar_partitions", "warming"), WarmCount: getValue("lodestar_partitions", "warm"),
		ReceivedBytes: getValue("lodestar_transfer_received_bytes_total", ""), SentBytes: getValue("lodestar_transfer_sent_bytes_total", ""),
		ReceiveRate: getValue("lodestar_transfer_rate_bytes_per_second", "receive"),
	}
	for _, metric := range families["lodestar_transfer_queue_delay_seconds"].GetMetric() {
		process.QueueDelaySeconds, process.QueueDelaySamplesCount = metric.GetHistogram().GetSampleSum(), float64(metric.GetHistogram().GetSampleCount())
	}
	return process, nil
}

// ReadSamples reads the output of WriteSamples. It ignores a last line that is still being written.
func ReadSamples(input io.Reader) ([]Sample, error) {
	var samples []Sample
	for decoder := json.NewDecoder(input); ; {
		var sample Sample
		if err := decoder.Decode(&sample); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return samples, nil
		} else if err != nil {
			return nil, fmt.Errorf("sample %d: %w", len(samples)+1, err)
		}
		samples = append(samples, sample)
	}
}
