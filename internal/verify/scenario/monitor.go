package scenario

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/verify/checker"
	"example.com/lodestar/internal/verify/localcluster"
)

const sampleInterval = 250 * time.Millisecond

// sample is one scrape of one launch of a process.
type sample struct {
	at      time.Time
	pid     int
	metrics localcluster.Metrics
}

// monitor collects each process's metrics and the origin's audits, across restarts.
type monitor struct {
	fleet   *localcluster.Fleet
	origin  *process
	audits  *checker.AuditCollector
	cancel  context.CancelFunc
	pollers sync.WaitGroup

	mutex   sync.Mutex // guards samples
	samples map[*process][]sample
}

func startMonitor(ctx context.Context, fleet *localcluster.Fleet) *monitor {
	m := &monitor{fleet: fleet, origin: fleet.GetProcesses(pki.RoleOrigin)[0], samples: map[*process][]sample{}}
	m.audits = checker.NewAuditCollector(m.origin.HTTPAddr)
	m.audits.Client = m.origin.HTTPClient
	ctx, m.cancel = context.WithCancel(ctx)
	m.sampleFleet(ctx)
	for _, p := range fleet.GetProcesses() {
		m.pollers.Go(func() {
			for clock.Sleep(ctx, sampleInterval) == nil {
				m.sampleProcess(ctx, p)
			}
		})
	}
	return m
}

func (m *monitor) stopPolling() {
	m.cancel()
	m.pollers.Wait()
}

func (m *monitor) sampleFleet(ctx context.Context) {
	for _, p := range m.fleet.GetProcesses() {
		m.sampleProcess(ctx, p)
	}
}

// sampleProcess ignores failures: faults cause them, and a later sample covers the interval.
func (m *monitor) sampleProcess(ctx context.Context, p *process) {
	if p == m.origin {
		_ = m.fetchAudit(ctx)
	}
	if !p.IsResponsive() {
		return
	}
	next := sample{pid: p.GetLatestPID()}
	var err error
	if next.metrics, err = p.ScrapeMetrics(ctx); err != nil || next.pid != p.GetLatestPID() {
		return
	}
	next.at = time.Now()
	maps.DeleteFunc(next.metrics, func(name string, _ float64) bool { return strings.HasPrefix(name, "go_") })
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.samples[p] = append(m.samples[p], next)
}

// fetchAudit saves the origin's audit since the last one.
func (m *monitor) fetchAudit(ctx context.Context) error {
	if !m.origin.IsResponsive() {
		return fmt.Errorf("%s is stopped or paused", m.origin.Name)
	}
	return m.audits.FetchAudit(ctx)
}

// getOriginReadTotal returns the reads of all origin processes, as last audited.
func (m *monitor) getOriginReadTotal() (total int64) {
	for _, audit := range m.audits.GetAudits() {
		total += audit.ReadsTotal
	}
	return total
}

// getSamples returns a process's samples in time order. It is an error if none of
// them has the series' metric, so that a misspelled name does not read as 0.
func (m *monitor) getSamples(p *process, series string) ([]sample, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	name, _, _ := strings.Cut(series, "{")
	if !slices.ContainsFunc(m.samples[p], func(s sample) bool { _, exists := s.metrics[name]; return exists }) {
		return nil, fmt.Errorf("%s has no metric %s", p.Name, name)
	}
	return slices.Clone(m.samples[p]), nil
}

// sumIncrease returns a counter's growth over the sampling intervals that overlap
// from-to. A new launch counts from 0.
func sumIncrease(samples []sample, series string, from, to time.Time) (increase float64) {
	for index, current := range samples {
		previous := sample{at: current.at}
		if index > 0 {
			previous = samples[index-1]
		}
		if current.at.Before(from) || !previous.at.Before(to) {
			continue
		}
		increase += current.metrics[series]
		if previous.pid == current.pid {
			increase -= previous.metrics[series]
		}
	}
	return increase
}
