package sim

import (
	"flag"
	"slices"
	"testing"
	"time"

	"example.com/lodestar/internal/verify/testsize"
)

var logOutageSeedCount = flag.Uint64("log-outage-seeds", 16, "number of seeds of TestLogOutageSeeds")

// One of three replicas is down for most of the faults, which all aim at the log. Even seeds have a spare.
func TestLogOutageSeeds(t *testing.T) {
	skipUnderRace(t)
	t.Parallel()
	faultNames := [][]string{{"clean restart"}, {"clean restart", "old disk", "partition"}, {"clean restart", "empty disk", "pause"}, {"power loss", "old disk"}}
	totals := Counters{}
	runSeed := func(seed uint64, faultDelay time.Duration) {
		c := drawConfig(seed)
		c.Replicas, c.LogSpares, c.FaultDuration, c.FaultRate = 3, int(1-seed%2), 14*time.Second, min(c.FaultRate, 1.5)
		c.ReadRate, c.ReusesAddresses = 30, false
		result := newSimulation(seed, c, nil).execute(func(s *simulation) {
			s.faults.enabled = filter(faultKinds, func(kind faultKind) bool { return slices.Contains(faultNames[int(seed/2)%len(faultNames)], kind.name) })
			for index := range s.faults.enabled {
				s.faults.enabled[index].roles = []role{roleLog}
			}
			s.waitUntil(recoveryTimeout, pollInterval, func() bool { return areAllReady(s.fleet.machines) })
			s.stopReplicaFor(choose(s.random, s.fleet.replicas[:c.Replicas]...), 11*time.Second)
			s.world.Run(faultDelay)
			s.runFaultsAndScans()
		})
		if len(result.Violations) > 0 {
			t.Error(result)
		}
		for path, count := range result.Counters {
			totals[path] += count
		}
	}
	for seed := uint64(1); seed <= testsize.ChooseCount(*logOutageSeedCount, shortSeedCount); seed++ {
		if runSeed(seed, 0); seed%2 == 0 {
			runSeed(seed, 6*time.Second) // The spare votes before the other faults begin.
		}
	}
	expectReachedPaths(t, totals, []string{"log: the spare voted", "log: a restarted replica was ready without a spare", "fault: old disk"})
}

// stopReplicaFor keeps dead from starting for duration, and counts how the log continues without it.
func (s *simulation) stopReplicaFor(dead *machine, duration time.Duration) {
	var firstRuns []*process
	for _, m := range s.fleet.replicas {
		firstRuns = append(firstRuns, m.process)
	}
	s.fleet.stopMachine(dead)
	dead.isSpare = true
	countReadyReplicas := func() {
		for _, m := range filter(s.fleet.replicas, (*machine).isReady) {
			if m.rank == s.Replicas && m.process.replica.GetStatus(false).Log.IsVoter {
				s.count("log: the spare voted")
			} else if s.LogSpares == 0 && m.process != firstRuns[m.rank] {
				s.count("log: a restarted replica was ready without a spare")
			}
		}
	}
	for delay := pollInterval; delay < duration; delay += pollInterval {
		s.world.Schedule(delay, countReadyReplicas)
	}
	s.world.Schedule(duration, func() {
		dead.isSpare = false
		s.fleet.startMachine(dead)
	})
}
