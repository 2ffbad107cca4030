package sim

import (
	"context"
	"runtime"
	"slices"
	"testing"
	"time"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/origin/cdc"
	"example.com/lodestar/internal/verify/testsize"
)

func TestDatabaseReplicaSeeds(t *testing.T) {
	testsize.SkipIfShort(t)
	skipUnderRace(t)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	summary := RunBatch(ctx, BatchOptions{
		FirstSeed: 1, SeedCount: 40, HasDatabase: true, HasStandbys: true, WorkerCount: runtime.GOMAXPROCS(0),
		OnFailure: func(result *Result) {
			t.Errorf("%s\n%v", result.Violations[0].Description, result)
			stop()
		},
	})
	if !t.Failed() {
		expectReachedPaths(t, summary.Totals, []string{
			"checked: equal stores", "checked: budget at the database", "checked: reply against the database", "origin replicas: promoted",
			"origin replicas: the active one lost its disk", "database: invisible commit", "database: progress with a lagging family",
		})
	}
}

// The database drops what a replica has confirmed, so a cursor that the log lacks would be a gap for the successor.
func TestFailoversOfADatabaseOriginAreNoGap(t *testing.T) {
	testsize.SkipIfShort(t)
	skipUnderRace(t)
	t.Parallel()
	for seed := uint64(1); seed <= 12; seed++ {
		c := drawConfig(seed).withStandbys(seed).withDatabase(seed)
		result := newSimulation(seed, c, openTrace(t)).execute(func(s *simulation) {
			s.world.Run(pollInterval)
			s.waitUntil(recoveryTimeout, pollInterval, func() bool { return areAllReady(s.fleet.machines) })
			s.faultsEndAt, s.faults.enabled = s.world.GetElapsed()+s.FaultDuration, failoverFaultKinds
			s.clients.startLoad()
			s.repeatDuringFaults(s.Database.TransactionRate, s.clients.runTransaction)
			s.faults.startFailovers()
			s.world.Run(s.FaultDuration)
		})
		if gapCount := result.Counters["metric: lodestar_memory_gaps_total"]; len(result.Violations) > 0 || gapCount > 0 {
			t.Fatalf("gap count is %d, expected 0 and no violation: %v", gapCount, result)
		}
	}
}

// The successor ends the session of an origin that the log has confirmed under 2 s ago. A new session would replace the slot.
func TestDeposedOriginOpensNoSession(t *testing.T) {
	testsize.SkipIfShort(t)
	skipUnderRace(t)
	t.Parallel()
	for seed := uint64(1); seed <= 4; seed++ {
		c := drawConfig(seed).withStandbys(seed).withDatabase(seed)
		c.Database.DescheduleShare, c.Database.TransactionRate = 0, 50
		result := newSimulation(seed, c, openTrace(t)).execute(func(s *simulation) {
			s.world.Run(pollInterval)
			s.waitUntil(recoveryTimeout, pollInterval, func() bool { return areAllReady(s.fleet.machines) })
			s.faultsEndAt = s.world.GetElapsed() + s.FaultDuration
			s.repeatDuringFaults(s.Database.TransactionRate, s.clients.runTransaction)
			s.world.Run(time.Second)
			shard := s.fleet.shards[0]
			var epochs []wire.OriginEpoch
			shard.database.OnSession = func(epoch cdc.Epoch) { epochs = append(epochs, epoch.Number) }
			deposedEpoch := shard.lastEpoch
			s.faults.injectReplicaReset(fault{target: shard.findActiveOrigin(), duration: 4 * time.Second})
			s.world.Run(s.FaultDuration)
			if len(epochs) == 0 || slices.Contains(epochs, deposedEpoch) {
				t.Errorf("seed %d: sessions started in the epochs %v, expected at least one, and none in %d", seed, epochs, deposedEpoch)
			}
		})
		if len(result.Violations) > 0 {
			t.Fatal(result)
		}
	}
}
