package sim

import (
	"context"
	"io"
	"runtime"
	"testing"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/verify/testsize"
)

func TestDatabaseSeeds(t *testing.T) {
	seedCount := testsize.ChooseCount(150, shortSeedCount)
	if testsize.IsRaceEnabled {
		seedCount = 2
	}
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	summary := RunBatch(ctx, BatchOptions{FirstSeed: 1, SeedCount: seedCount, HasDatabase: true, WorkerCount: runtime.GOMAXPROCS(0), OnFailure: func(result *Result) {
		t.Errorf("%s\n%v", result.Violations[0].Description, result)
		stop()
	}})
	if testsize.IsRaceEnabled || t.Failed() {
		return
	}
	expectedPaths := []string{
		"checked: budget at the database", "checked: reply against the database", "checked: monotonic per node", "checked: complete scan",
		"database: abort", "database: subtransaction rolled back", "database: invisible commit", "database: progress with a lagging family",
		"database: budget used fully in one second", "metric: lodestar_memory_gaps_total",
	}
	for _, kind := range databaseFaultKinds {
		expectedPaths = append(expectedPaths, "fault: "+kind.name)
	}
	expectReachedPaths(t, summary.Totals, expectedPaths)
}

func TestDatabaseSeedReplaysItsTrace(t *testing.T) {
	skipUnderRace(t)
	t.Parallel()
	for seed := uint64(1001); seed <= 1000+testsize.ChooseCount(16, 1); seed++ {
		shardCount := keyspace.ShardCount(1)
		if seed%4 == 0 {
			shardCount = 2
		}
		first, second := RunWithDatabase(seed, shardCount, nil), RunWithDatabase(seed, shardCount, io.Discard)
		if first.TraceHash != second.TraceHash || len(first.Violations) > 0 {
			t.Errorf("the second trace hash is %016x, expected an equal one and no violation: %v", second.TraceHash, first)
		}
	}
}
