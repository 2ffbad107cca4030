package scenario

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/verify/checker"
	"example.com/lodestar/internal/verify/localcluster"
	"example.com/lodestar/internal/verify/scoring"
)

const sampleInterval = 250 * time.Millisecond

// monitor collects each process's metrics and the origins' audits, across restarts.
type monitor struct {
	fleet   *localcluster.Fleet
	audits  *checker.AuditCollector
	cancel  context.CancelFunc
	pollers sync.WaitGroup

	mutex                  sync.Mutex // guards the fields below
	samples, kernelSamples map[*process][]scoring.Sample
	// machineSamples are the results of readMachineSample.
	machineSamples []scoring.Sample
}

func startMonitor(ctx context.Context, fleet *localcluster.Fleet) *monitor {
	m := &monitor{fleet: fleet, samples: map[*process][]scoring.Sample{}}
	m.kernelSamples = map[*process][]scoring.Sample{}
	m.audits = checker.NewAuditCollector(ListAuditSources(fleet.GetSettings())...)
	m.audits.Client = fleet.GetProcesses(pki.RoleOrigin)[0].HTTPClient
	ctx, m.cancel = context.WithCancel(ctx)
	m.sampleFleet(ctx)
	for _, p := range fleet.GetProcesses() {
		m.pollers.Go(func() {
			for clock.Sleep(ctx, sampleInterval) == nil {
				m.sampleProcess(ctx, p)
			}
		})
	}
	m.pollers.Go(func() { m.pollMachine(ctx) })
	return m
}

func (m *monitor) pollMachine(ctx context.Context) {
	for clock.Sleep(ctx, sampleInterval) == nil {
		m.sampleMachine()
	}
}

func (m *monitor) stopPolling() {
	m.cancel()
	m.pollers.Wait()
}

func (m *monitor) sampleFleet(ctx context.Context) {
	m.sampleMachine()
	for _, p := range m.fleet.GetProcesses() {
		m.sampleProcess(ctx, p)
	}
}

// sampleProcess ignores failures: faults cause them, and a later sample covers the interval.
func (m *monitor) sampleProcess(ctx context.Context, p *process) {
	if p.Role == pki.RoleOrigin {
		_ = m.fetchOriginAudit(ctx, p)
	}
	m.sampleKernel(p)
	if !p.IsResponsive() {
		return
	}
	next := scoring.Sample{PID: p.GetLatestPID()}
	var err error
	if next.Metrics, err = p.ScrapeMetrics(ctx); err != nil || next.PID != p.GetLatestPID() {
		return
	}
	next.At = time.Now()
	maps.DeleteFunc(next.Metrics, func(name string, _ float64) bool { return strings.HasPrefix(name, "go_") })
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.samples[p] = append(m.samples[p], next)
}

// fetchAudit saves each origin's audit since the last one.
func (m *monitor) fetchAudit(ctx context.Context) error {
	var problems []error
	for _, origin := range m.fleet.GetProcesses(pki.RoleOrigin) {
		problems = append(problems, m.fetchOriginAudit(ctx, origin))
	}
	return errors.Join(problems...)
}

func (m *monitor) fetchOriginAudit(ctx context.Context, origin *process) error {
	if !origin.IsResponsive() {
		return fmt.Errorf("%s is stopped or paused", origin.Name)
	}
	sources := ListAuditSources(m.fleet.GetSettings())
	return m.audits.FetchSourceAudit(ctx, sources[slices.IndexFunc(sources, func(source checker.AuditSource) bool { return source.HTTPAddr == origin.HTTPAddr })])
}

// ListAuditSources returns every origin replica.
func ListAuditSources(fleet *config.Fleet) (sources []checker.AuditSource) {
	for _, origin := range fleet.ListServers(pki.RoleOrigin) {
		sources = append(sources, checker.AuditSource{Shard: origin.Shard.GetIndex(), Replica: origin.Index, HTTPAddr: origin.HTTPAddr})
	}
	return sources
}

// getOriginReadTotal returns the reads of all origin processes, as last audited.
func (m *monitor) getOriginReadTotal() (total int64) {
	for _, audit := range m.audits.GetAudits() {
		total += audit.ReadsTotal
	}
	return total
}

// observeProcess returns what is known of p so far.
func (m *monitor) observeProcess(p *process) scoring.Process {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return scoring.Process{Name: p.Name, LogFile: p.LogFile, Samples: slices.Clone(m.samples[p]), KernelSamples: slices.Clone(m.kernelSamples[p])}
}

// sampleKernel does nothing on a system without /proc.
func (m *monitor) sampleKernel(p *process) {
	if sample, err := readKernelSample(p.GetLatestPID()); err == nil && p.IsRunning() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.kernelSamples[p] = append(m.kernelSamples[p], sample)
	}
}
