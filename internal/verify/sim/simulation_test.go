package sim

import (
	"io"
	"runtime"
	"slices"
	"testing"

	"example.com/lodestar/internal/verify/testsize"
)

const (
	quickSeedCount = 100
	raceSeedCount  = 6
	shortSeedCount = 1
)

// skipUnderRace skips a test that the race detector makes 20 times slower. A seed
// runs on one goroutine, except for Pebble and the RESP server, which TestQuickSeeds covers.
func skipUnderRace(t *testing.T) {
	t.Helper()
	if testsize.IsRaceEnabled {
		t.Skip("too slow under the race detector")
	}
}

// expectReachedPaths fails a test whose seeds no longer reach a path, because it would pass without
// testing that path. The few seeds of -short cannot reach all.
func expectReachedPaths(t *testing.T, totals Counters, paths []string) {
	t.Helper()
	if testing.Short() {
		return
	}
	for _, path := range paths {
		if totals[path] == 0 {
			t.Errorf("no seed reached %q", path)
		}
	}
}

func TestQuickSeeds(t *testing.T) {
	seedCount := testsize.ChooseCount(quickSeedCount, 2*shortSeedCount)
	if testsize.IsRaceEnabled {
		seedCount = raceSeedCount
	}
	summary := RunBatch(t.Context(), BatchOptions{
		FirstSeed: 1, SeedCount: seedCount, WorkerCount: runtime.GOMAXPROCS(0),
		OnFailure: func(result *Result) { t.Error(result) },
	})
	if testsize.IsRaceEnabled {
		return
	}
	expectedPaths := []string{
		"checked: budget", "checked: bounded staleness", "checked: monotonic per node", "checked: durability",
		"checked: STRICT", "checked: MINVERSION", "checked: applied invalidation", "checked: evidence", "metric: lodestar_reads_total{stale}",
		"checked: recovery from overload", "overload: input shed",
		"checked: reply order on a RESP connection", "router: outcome from a cache", "router: outcome from a gateway", "router: resend",
		"metric: lodestar_gateway_copy_hits_total", "metric: lodestar_gateway_reads_total{stale}",
		"metric: lodestar_fills_rejected_total{fence}", "metric: lodestar_log_gaps_total", "metric: lodestar_log_rejoins_total",
		"record: plain invalidation during a fetch of its key", "record: replayed", "chunk: with an existence filter",
		"origin: budget used fully in one second", "placement: a node handed over its partitions and left",
	}
	for _, kind := range slices.Concat(faultKinds, addressFaultKinds) {
		expectedPaths = append(expectedPaths, "fault: "+kind.name)
	}
	expectReachedPaths(t, summary.Totals, expectedPaths)
}

func TestSeedReplaysItsTrace(t *testing.T) {
	skipUnderRace(t)
	t.Parallel()
	seedsByHash := map[uint64]uint64{}
	for seed := uint64(1001); seed <= 1000+testsize.ChooseCount(12, 1); seed++ {
		first, second := Run(seed, 1, nil), Run(seed, 1, io.Discard)
		if first.TraceHash != second.TraceHash {
			t.Errorf("seed %d has the trace hashes %016x and %016x, expected equal ones", seed, first.TraceHash, second.TraceHash)
		}
		if other, isRepeated := seedsByHash[first.TraceHash]; isRepeated {
			t.Errorf("seeds %d and %d have the same trace hash", other, seed)
		}
		seedsByHash[first.TraceHash] = seed
	}
}

func BenchmarkSeed(b *testing.B) {
	for seed := uint64(1); b.Loop(); seed++ {
		Run(seed, 1, nil)
	}
}
