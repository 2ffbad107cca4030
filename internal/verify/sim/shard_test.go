package sim

import "testing"

func TestShardSeeds(t *testing.T) {
	skipUnderRace(t)
	t.Parallel()
	summary := RunBatch(t.Context(), BatchOptions{FirstSeed: 1, SeedCount: 30, ShardCount: 2, WorkerCount: 1, OnFailure: func(result *Result) { t.Error(result) }})
	for _, path := range []string{
		"fault: dead shard", "checked: key beside a dead shard", "checked: key of another shard", "origin: budget changed",
		"router: outcome from a cache", "router: outcome from a gateway",
	} {
		if summary.Totals[path] == 0 {
			t.Errorf("no seed reached %q", path)
		}
	}
}
