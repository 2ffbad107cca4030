package sim

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"example.com/lodestar/internal/keyspace"
)

// BatchOptions selects the seeds of RunBatch.
type BatchOptions struct {
	FirstSeed, SeedCount uint64
	// ShardCount is 1 if it is omitted.
	ShardCount keyspace.ShardCount
	// HasDatabase selects RunWithDatabase.
	HasDatabase bool
	// HasStandbys selects RunWithStandbys.
	HasStandbys bool
	// WorkerCount is the number of seeds that run at once.
	WorkerCount int
	// OnFailure receives each result that has a violation. Its calls do not overlap.
	OnFailure func(*Result)
}

// RunSeed runs one seed of the batch.
func (o *BatchOptions) RunSeed(seed uint64, trace io.Writer) *Result {
	if o.HasStandbys {
		return RunWithStandbys(seed, max(o.ShardCount, 1), o.HasDatabase, trace)
	}
	if o.HasDatabase {
		return RunWithDatabase(seed, max(o.ShardCount, 1), trace)
	}
	return Run(seed, max(o.ShardCount, 1), trace)
}

// Summary adds up the results of many seeds.
type Summary struct {
	SeedCount int64
	// FailedSeeds is sorted.
	FailedSeeds []uint64
	// Elapsed is the total virtual time.
	Elapsed time.Duration
	// MaxRecoveryDuration is the longest time from the end of the faults until
	// every node had acknowledged a write and answered each hot key fresh.
	MaxRecoveryDuration time.Duration
	// Totals sums each counter. SeedCounts holds the number of seeds in which it was above 0.
	Totals, SeedCounts Counters
}

// RunBatch runs consecutive seeds in parallel. If ctx ends, it summarizes those that have run.
func RunBatch(ctx context.Context, options BatchOptions) *Summary {
	summary := &Summary{Totals: Counters{}, SeedCounts: Counters{}}
	var mutex sync.Mutex
	var startedCount atomic.Uint64
	var workers sync.WaitGroup
	for range options.WorkerCount {
		workers.Go(func() {
			for index := startedCount.Add(1) - 1; index < options.SeedCount && ctx.Err() == nil; index = startedCount.Add(1) - 1 {
				result := options.RunSeed(options.FirstSeed+index, nil)
				mutex.Lock()
				summary.addResult(result)
				if len(result.Violations) > 0 {
					options.OnFailure(result)
				}
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
	slices.Sort(summary.FailedSeeds)
	return summary
}

func (s *Summary) addResult(result *Result) {
	s.SeedCount++
	s.Elapsed += result.Elapsed
	s.MaxRecoveryDuration = max(s.MaxRecoveryDuration, result.RecoveryDuration)
	if len(result.Violations) > 0 {
		s.FailedSeeds = append(s.FailedSeeds, result.Seed)
	}
	for name, count := range result.Counters {
		s.Totals[name] += count
		s.SeedCounts[name] += min(count, 1)
	}
}

// String returns a table of the counters, followed by the verdict.
func (s *Summary) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%14s %8s  %s\n", "total", "seeds", "path")
	for _, name := range slices.Sorted(maps.Keys(s.Totals)) {
		fmt.Fprintf(&text, "%14d %8d  %s\n", s.Totals[name], s.SeedCounts[name], name)
	}
	fmt.Fprintf(&text, "%d seeds, %v of virtual time, longest recovery %v, %d failed\n",
		s.SeedCount, s.Elapsed.Round(time.Second), s.MaxRecoveryDuration.Round(time.Millisecond), len(s.FailedSeeds))
	return text.String()
}
