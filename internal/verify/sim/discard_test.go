package sim

import (
	"slices"
	"testing"
	"time"

	"example.com/lodestar/internal/verify/testsize"
)

// Few of the ordinary seeds have a discard during a fill, or restart a node after one.
func TestDiscardSeeds(t *testing.T) {
	skipUnderRace(t)
	t.Parallel()
	faultNames := [][]string{{"kill", "clean restart"}, {"slow fetches", "slow log delivery"}, {"pause", "empty disk"}}
	totals := Counters{}
	for seed := uint64(1); seed <= testsize.ChooseCount(18, shortSeedCount); seed++ {
		c := drawConfig(seed)
		c.HasDiscards, c.OriginLatency, c.Budget, c.WriteRate = true, 150*time.Millisecond, max(c.Budget, 1000), max(c.WriteRate, 10)
		result := newSimulation(seed, c, nil).execute(func(s *simulation) {
			names := faultNames[int(seed)%len(faultNames)]
			if s.faults.enabled = filter(faultKinds, func(kind faultKind) bool { return slices.Contains(names, kind.name) }); len(s.faults.enabled) != len(names) {
				t.Fatalf("found %d of the faults %q, expected all", len(s.faults.enabled), names)
			}
			s.runFaultsAndScans()
		})
		if len(result.Violations) > 0 {
			t.Fatal(result)
		}
		for path, count := range result.Counters {
			totals[path] += count
		}
	}
	expectReachedPaths(t, totals, []string{"discard: committed", "discard: during a fetch of one of its keys", "fault: kill"})
}
