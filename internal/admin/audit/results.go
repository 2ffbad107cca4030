package audit

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var verdicts = []verdict{verdictMatch, verdictMismatch, verdictChanged, verdictRefused, verdictUncached, verdictFailed, verdictUnverified}

// series is one family in one cache.
type series struct {
	family string
	cacheName
}

type seriesTotals struct {
	verdictCounts      map[verdict]int
	delayCount         int
	delaySum, maxDelay time.Duration
}

// results holds the metrics, and the totals for the Summary. It is safe for concurrent use.
type results struct {
	comparisons *prometheus.CounterVec
	delays      *prometheus.HistogramVec

	mutex       sync.Mutex // guards the fields below
	totals      map[series]*seriesTotals
	lastFailure error
}

func newResults(registerer prometheus.Registerer) *results {
	factory, labels := promauto.With(registerer), []string{"family", "cache", "region"}
	return &results{
		totals: map[series]*seriesTotals{},
		comparisons: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "lodestar_audit_comparisons_total", Help: "Keys whose reply was compared with the database's row, by result.",
		}, slices.Concat(labels, []string{"result"})),
		delays: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "lodestar_audit_commit_to_visible_seconds", Help: "Time from a commit until the first read was sent that showed it. Polling ends after 2 s.",
			Buckets: []float64{0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 1.5, stalenessBound.Seconds()},
		}, labels),
	}
}

// addSeries exports zeros, so that the first mismatch is an increase.
func (r *results) addSeries(families []string, caches []cache) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, family := range families {
		for _, target := range caches {
			r.getTotalsLocked(series{family, target.getName()})
		}
	}
}

func (r *results) getTotalsLocked(s series) *seriesTotals {
	if r.totals[s] == nil {
		r.totals[s] = &seriesTotals{verdictCounts: map[verdict]int{}}
		for _, result := range verdicts {
			r.comparisons.WithLabelValues(s.family, s.kind, s.region, string(result))
		}
	}
	return r.totals[s]
}

func (r *results) recordResult(s series, result verdict) {
	r.comparisons.WithLabelValues(s.family, s.kind, s.region, string(result)).Inc()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.getTotalsLocked(s).verdictCounts[result]++
}

func (r *results) recordDelay(s series, delay time.Duration) {
	r.delays.WithLabelValues(s.family, s.kind, s.region).Observe(delay.Seconds())
	r.mutex.Lock()
	defer r.mutex.Unlock()
	totals := r.getTotalsLocked(s)
	totals.delayCount, totals.delaySum, totals.maxDelay = totals.delayCount+1, totals.delaySum+delay, max(totals.maxDelay, delay)
}

func (r *results) recordFailure(err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.lastFailure = err
}

// buildSummary is called after the last comparison.
func (r *results) buildSummary() *Summary { return &Summary{r.totals, r.lastFailure} }

// Summary is the result of a whole run.
type Summary struct {
	totals      map[series]*seriesTotals
	lastFailure error
}

// Print writes a table with a row for each family in each cache.
func (s *Summary) Print(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "FAMILY\tCACHE\tMATCH\tMISMATCH\tCHANGED\tREFUSED\tUNCACHED\tFAILED\tUNVERIFIED\tVISIBLE AFTER (MEAN, MAX)")
	for _, key := range slices.SortedFunc(maps.Keys(s.totals), func(first, second series) int {
		return cmp.Or(cmp.Compare(first.family, second.family), cmp.Compare(first.kind, second.kind), cmp.Compare(first.region, second.region))
	}) {
		totals := s.totals[key]
		fmt.Fprintf(table, "%s\t%s\t", key.family, cmp.Or(key.region, "Redis"))
		for _, result := range verdicts {
			fmt.Fprintf(table, "%d\t", totals.verdictCounts[result])
		}
		if totals.delayCount > 0 {
			fmt.Fprintf(table, "%v, %v", (totals.delaySum / time.Duration(totals.delayCount)).Round(time.Millisecond), totals.maxDelay.Round(time.Millisecond))
		}
		fmt.Fprintln(table)
	}
	return table.Flush()
}

// Check returns an error if there was a mismatch, or if some cache had no reply that could be judged.
func (s *Summary) Check() error {
	mismatchCount, judgedCounts := 0, map[string]int{}
	for key, totals := range s.totals {
		counts := totals.verdictCounts
		mismatchCount += counts[verdictMismatch]
		judgedCounts[cmp.Or(key.region, "Redis")] += counts[verdictMatch] + counts[verdictMismatch]
	}
	if mismatchCount > 0 {
		return fmt.Errorf("%d replies differed from the database, expected none", mismatchCount)
	}
	unjudged := slices.DeleteFunc(slices.Sorted(maps.Keys(judgedCounts)), func(name string) bool { return judgedCounts[name] > 0 })
	switch {
	case len(judgedCounts) == 0:
		return errors.Join(errors.New("no reply was compared with the database"), s.lastFailure)
	case len(unjudged) > 0:
		return errors.Join(fmt.Errorf("no reply of %q was compared with the database", unjudged), s.lastFailure)
	}
	return nil
}
