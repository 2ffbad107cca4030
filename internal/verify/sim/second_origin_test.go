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
	testsize.SkipIfShort(t)
	skipUnderRace(t)
	t.Parallel()
	faultNames := [][]string{{"connection reset"}, {"cut from the log", "slow log delivery"}, {"kill", "pause"}, {"partition", "delay"}}
	totals := Counters{}
	for seed := uint64(1); seed <= *secondOriginSeedCount; seed++ {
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

// Each session with the database ends the previous one, whichever origin has opened that.
func TestCutOffOriginLeavesTheDatabaseToItsSuccessor(t *testing.T) {
	testsize.SkipIfShort(t)
	skipUnderRace(t)
	t.Parallel()
	c := drawConfig(1).withDatabase(1)
	c.Database.DescheduleShare, c.Database.TransactionRate, c.WriteRate = 0, 0.001, 0.001
	result := newSimulation(1, c, nil).execute(func(s *simulation) {
		s.waitUntil(recoveryTimeout, pollInterval, func() bool { return areAllReady(s.fleet.machines) })
		shard := s.fleet.shards[0]
		s.faults.cutFromReplicas(shard, 10*time.Second)
		s.faults.startOriginCopy(shard)
		s.world.Run(5 * time.Second)
		successor := shard.origin.process.originServer
		if s.world.RunUntil(4*time.Second, func() bool { return successor.CheckAvailable() != nil }) {
			t.Errorf("the successor's availability is %v, expected nil beside an origin that is cut off from the log", successor.CheckAvailable())
		}
		s.world.Run(time.Second)
		s.faults.keepCurrentOrigin(shard)
	})
	if len(result.Violations) > 0 {
		t.Error(result)
	}
}
