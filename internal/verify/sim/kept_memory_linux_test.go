package sim

import (
	"testing"

	"example.com/lodestar/internal/verify/testsize"
)

// Every stop leaves the memory, so kills, lost disks and new logs meet it in each state of a node.
func TestKeptMemorySeeds(t *testing.T) {
	skipUnderRace(t)
	t.Parallel()
	totals := Counters{}
	for seed := uint64(1); seed <= testsize.ChooseCount(16, 1); seed++ {
		c := drawConfig(seed)
		c.KeepsMemory = true
		result := newSimulation(seed, c, nil).execute(func(s *simulation) {
			s.faults.enabled = append(s.faults.enabled, filter(faultKinds, func(kind faultKind) bool { return kind.name == "kill" || kind.name == "clean restart" })...)
			s.runFaultsAndScans()
		})
		if len(result.Violations) > 0 {
			t.Fatal(result)
		}
		for path, count := range result.Counters {
			totals[path] += count
		}
	}
	expectReachedPaths(t, totals, []string{"metric: lodestar_adopted_partitions_total"})
	t.Logf("%d partitions were adopted", totals["metric: lodestar_adopted_partitions_total"])
}
