package sim

import (
	"testing"

	"example.com/lodestar/internal/verify/testsize"
)

func TestShardSeeds(t *testing.T) {
	testsize.SkipIfShort(t)
	skipUnderRace(t)
	t.Parallel()
	summary := RunBatch(t.Context(), BatchOptions{FirstSeed: 1, SeedCount: 30, ShardCount: 2, WorkerCount: 1, OnFailure: func(result *Result) { t.Error(result) }})
	expectReachedPaths(t, summary.Totals, []string{
		"fault: dead shard", "checked: key beside a dead shard", "checked: key of another shard", "origin: budget changed",
		"router: outcome from a cache", "router: outcome from a gateway",
	})
}
