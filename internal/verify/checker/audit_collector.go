package checker

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/lodestar/internal/clock"
)

const auditTimeout = 5 * time.Second

// AuditCollector gathers the audits of every origin replica's successive processes on one time
// base. Each process counts from its own wall-clock reading, so two of them may
// disagree by any amount. The collector shifts each process's audit by one
// constant, which keeps its windows exact. The error between two processes is
// half of each one's shortest round trip, plus clock drift since that fetch.
// It is safe for concurrent use.
type AuditCollector struct {
	// Client fetches the audits. Set it before the first call.
	Client *http.Client

	sources []AuditSource
	// base anchors the local monotonic clock.
	base time.Time

	mutex sync.Mutex // guards processes
	// processes is in order of first appearance.
	processes []*auditedProcess
}

type auditedProcess struct {
	// Audit is the union of the process's audits, on its own time base.
	Audit
	// shiftMillis converts the process's time to local time. It comes from the fetch that took roundTrip.
	shiftMillis int64
	roundTrip   time.Duration
}

// AuditSource is one origin replica.
type AuditSource struct {
	Shard, Replica int
	HTTPAddr       string
}

// NewAuditCollector returns a collector for sources.
func NewAuditCollector(sources ...AuditSource) *AuditCollector {
	return &AuditCollector{Client: http.DefaultClient, sources: sources, base: time.Now()}
}

// FetchAudit calls FetchSourceAudit for all sources at once.
func (c *AuditCollector) FetchAudit(ctx context.Context) error {
	var group errgroup.Group
	for _, source := range c.sources {
		group.Go(func() error { return c.FetchSourceAudit(ctx, source) })
	}
	return group.Wait()
}

// Poll fetches each source's audit at every interval, whatever the others do, until ctx ends.
func (c *AuditCollector) Poll(ctx context.Context, interval time.Duration) {
	var pollers sync.WaitGroup
	for _, source := range c.sources {
		pollers.Go(func() {
			for clock.Sleep(ctx, interval) == nil {
				_ = c.FetchSourceAudit(ctx, source) // Faults cause failures, and a later fetch covers the interval.
			}
		})
	}
	pollers.Wait()
}

// FetchSourceAudit collects the reads since the previous call. An audit ends with its
// process, so the interval between calls bounds the reads that a crash hides.
func (c *AuditCollector) FetchSourceAudit(ctx context.Context, source AuditSource) error {
	ctx, cancel := context.WithTimeout(ctx, auditTimeout)
	defer cancel()
	started, sinceMillis := c.getResumePoint(source)
	for {
		requestedAt := time.Now()
		audit, err := fetchAudit(ctx, c.Client, source.HTTPAddr, time.UnixMilli(sinceMillis))
		if err != nil {
			return fmt.Errorf("fetch the origin's audit: %w", err)
		}
		if sinceMillis == 0 || audit.StartedUnixMillis == started {
			audit.Shard, audit.Replica = source.Shard, source.Replica
			c.AddAudit(audit, requestedAt, time.Now())
			return nil
		}
		// sinceMillis was on the time base of an earlier process.
		sinceMillis = 0
	}
}

func (c *AuditCollector) getResumePoint(source AuditSource) (started, sinceMillis int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, p := range slices.Backward(c.processes) {
		if p.Shard == source.Shard && p.Replica == source.Replica {
			return p.StartedUnixMillis, p.NowUnixMillis
		}
	}
	return 0, 0
}

// AddAudit adds an audit that was requested and received at these local times.
// It must begin no later than the NowUnixMillis of its process's latest audit.
func (c *AuditCollector) AddAudit(audit Audit, requestedAt, receivedAt time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	roundTrip := receivedAt.Sub(requestedAt)
	index := slices.IndexFunc(c.processes, func(p *auditedProcess) bool {
		return p.Shard == audit.Shard && p.Replica == audit.Replica && p.StartedUnixMillis == audit.StartedUnixMillis
	})
	if index < 0 {
		index = len(c.processes)
		c.processes = append(c.processes, &auditedProcess{roundTrip: roundTrip})
	}
	p := c.processes[index]
	if roundTrip <= p.roundTrip {
		p.roundTrip, p.shiftMillis = roundTrip, c.getLocalMillis(requestedAt.Add(roundTrip/2))-audit.NowUnixMillis
	}
	if audit.ReadsTotal < p.ReadsTotal || audit.NowUnixMillis < p.NowUnixMillis {
		return // A concurrent call has added a later audit.
	}
	counts := p.ReadsPerMillisecond
	if len(audit.ReadsPerMillisecond) > 0 {
		counts = append(counts[:p.findCount(audit.ReadsPerMillisecond[0][0])], audit.ReadsPerMillisecond...)
	}
	p.Audit = audit
	p.ReadsPerMillisecond = counts
}

// GetAudits returns one audit for each process, with its reads on the local time base.
func (c *AuditCollector) GetAudits() []Audit {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	audits := make([]Audit, len(c.processes))
	for index, p := range c.processes {
		audit := p.Audit
		audit.NowUnixMillis += p.shiftMillis
		for _, pairs := range []*[][2]int64{&audit.ReadsPerMillisecond, &audit.BudgetChanges} {
			*pairs = slices.Clone(*pairs)
			for pairIndex := range *pairs {
				(*pairs)[pairIndex][0] += p.shiftMillis
			}
		}
		audits[index] = audit
	}
	return audits
}

// CountReads returns the number of origin reads with from <= local time < to.
func (c *AuditCollector) CountReads(from, to time.Time) (readCount int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, p := range c.processes {
		end := p.findCount(c.getLocalMillis(to) - p.shiftMillis)
		for index := p.findCount(c.getLocalMillis(from) - p.shiftMillis); index < end; index++ {
			readCount += p.ReadsPerMillisecond[index][1]
		}
	}
	return readCount
}

// getLocalMillis is a Unix time that ignores steps of the local wall clock.
func (c *AuditCollector) getLocalMillis(at time.Time) int64 {
	return c.base.Add(at.Sub(c.base)).UnixMilli()
}

// findCount returns the index of the first count at or after unixMillis.
func (p *auditedProcess) findCount(unixMillis int64) int {
	index, _ := slices.BinarySearchFunc(p.ReadsPerMillisecond, unixMillis, func(count [2]int64, target int64) int {
		return cmp.Compare(count[0], target)
	})
	return index
}
