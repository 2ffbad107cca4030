package sim

import (
	"flag"
	"slices"
	"testing"
	"time"

	"example.com/lodestar/internal/verify/testsize"
)

var secondOriginSeedCount = flag.Uint64("second-origin-seeds", 24, "number of seeds of TestSecondOriginSeeds")

func TestSecondOriginSeeds(t *testing.T) {
	skipUnderRace(t)
	t.Parallel()
	faultNames := [][]string{{"connection reset"}, {"cut from the log", "slow log delivery"}, {"kill", "pause"}, {"partition", "delay"}}
	totals := Counters{}
	for seed := uint64(1); seed <= testsize.ChooseCount(*secondOriginSeedCount, shortSeedCount); seed++ {
		c := drawConfig(seed)
		c.Admissions, c.Budget, c.WriteRate, c.FaultDuration = max(c.Admissions, 2), max(c.Budget, 50), max(c.WriteRate, 10), 9*time.Second
		result := newSimulation(seed, c, nil).execute(func(s *simulation) {
			s.faults.enabled = filter(faultKinds, func(kind faultKind) bool { return slices.Contains(faultNames[int(seed)%len(faultNames)], kind.name) })
			s.waitUntil(recoveryTimeout, pollInterval, func() bool { return areAllReady(s.fleet.machines) })
			s.world.Schedule(time.Second+drawUniform(s.random, 2*time.Second), func() { s.faults.injectSecondOrigin(s.fleet.shards[0]) })
			s.runFaultsAndScans()
			s.faults.keepCurrentOrigin(s.fleet.shards[0])
		})
		if len(result.Violations) > 0 {
			t.Error(result)
		}
		for path, count := range result.Counters {
			totals[path] += count
		}
	}
	expectReachedPaths(t, totals, []string{"fault: second origin", "origin: superseded", "checked: evidence", "checked: durability"})
}
