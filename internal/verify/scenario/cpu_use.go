package scenario

import (
	"errors"
	"os"
	"time"

	"github.com/prometheus/procfs"

	"example.com/lodestar/internal/verify/scoring"
)

// The series of a machine sample, in CPU-seconds. Each is a key of scoring.CPUUse.
const (
	// generatorSeries is this process.
	generatorSeries = "generator"
	// idleSeries and stolenSeries cover all cores. Stolen time is when a virtual CPU waited for its host.
	idleSeries   = "idle"
	stolenSeries = "stolen"
)

func readKernelSample(pid int) (scoring.Sample, error) {
	entry, err := procfs.NewProc(pid)
	if err != nil {
		return scoring.Sample{}, err
	}
	stat, err := entry.Stat()
	metrics := map[string]float64{scoring.MemorySeries: float64(stat.ResidentMemory()), scoring.CPUSeries: stat.CPUTime()}
	return scoring.Sample{At: time.Now(), PID: pid, Metrics: metrics}, err
}

func readMachineSample() (scoring.Sample, error) {
	filesystem, err := procfs.NewDefaultFS()
	if err != nil {
		return scoring.Sample{}, err
	}
	stat, statError := filesystem.Stat()
	own, ownError := readKernelSample(os.Getpid())
	own.Metrics = map[string]float64{
		generatorSeries: own.Metrics[scoring.CPUSeries], idleSeries: stat.CPUTotal.Idle + stat.CPUTotal.Iowait, stolenSeries: stat.CPUTotal.Steal,
	}
	return own, errors.Join(statError, ownError)
}

// sampleMachine does nothing on a system without /proc.
func (m *monitor) sampleMachine() {
	if sample, err := readMachineSample(); err == nil {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.machineSamples = append(m.machineSamples, sample)
	}
}

// measureCPUUse returns nil if there are no samples.
func (m *monitor) measureCPUUse(from, to time.Time) scoring.CPUUse {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(m.machineSamples) == 0 {
		return nil
	}
	use := scoring.CPUUse{}
	for _, series := range []string{generatorSeries, idleSeries, stolenSeries} {
		use[series] = scoring.ComputeRate(m.machineSamples, series, from, to)
	}
	for p, samples := range m.kernelSamples {
		use[string(p.Role)] += scoring.ComputeRate(samples, scoring.CPUSeries, from, to)
	}
	return use
}
