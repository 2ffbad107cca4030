package sim

import (
	"testing"
	"time"

	"example.com/lodestar/internal/origin/cdc"
	"example.com/lodestar/internal/origin/dataset"
	"example.com/lodestar/internal/verify/history"
)

// budgetScenario starts in a ready fleet with one standby. sendMisses runs the world for a duration, with more misses than the budget allows.
type budgetScenario func(s *simulation, shard *shard, sendMisses func(time.Duration))

// runBudgetScenario fails t if scenario causes a violation.
func runBudgetScenario(t *testing.T, scenario budgetScenario) {
	t.Helper()
	if result := simulateBudgetScenario(t, buildBudgetConfig(), scenario); len(result.Violations) > 0 {
		t.Error(result)
	}
}

func buildBudgetConfig() config {
	return config{
		Regions: 2, NodesPerRegion: 1, Replicas: 3, Admissions: 1, Standbys: 1, Partitions: 4, HotItems: 2,
		Dataset: dataset.Dataset{Items: 1_000_000, PriceBytes: 8, StockBytes: 8, CatalogBytes: 8},
		Budget:  200, InlineLimit: 4096, OriginLatency: time.Millisecond, FailureGrace: time.Minute,
		Memory: planMemory(), TransferRate: 64 << 20, RequestTimeout: 150 * time.Millisecond, MaxStale: time.Minute,
		RegionDelay: time.Millisecond, Jitter: time.Millisecond, DiskLatency: time.Millisecond,
	}
}

func simulateBudgetScenario(t *testing.T, c config, scenario budgetScenario) *Result {
	t.Helper()
	const missInterval = 2 * time.Millisecond
	return newSimulation(1, c, openTrace(t)).execute(func(s *simulation) {
		s.world.Run(pollInterval)
		s.waitUntil(recoveryTimeout, pollInterval, func() bool { return areAllReady(s.fleet.machines) && len(s.recovery.listColdNodes()) == 0 })
		s.world.Run(time.Second)
		lastItem := uint64(100)
		scenario(s, s.fleet.shards[0], func(duration time.Duration) {
			for range duration / missInterval {
				lastItem++
				s.fleet.caches[0].process.server.startCall(newRead(history.NewKey(0, lastItem)))
				s.world.Run(missInterval)
			}
		})
	})
}

// resetLogConnections lets a successor claim after 200 ms, unless the first origin replica connects again.
func resetLogConnections(shard *shard) {
	for _, replica := range shard.replicas {
		replica.process.ResetConnectionsTo(shard.origin.address)
	}
}

// The active replica suspends its shares, and is paused before it decodes the reads that were sent until then.
// It resumes within its read lease, after its successor has returned the shares to their holder.
func TestReadsThatOutliveAHandoverKeepTheBudget(t *testing.T) {
	t.Parallel()
	runBudgetScenario(t, func(s *simulation, shard *shard, sendMisses func(time.Duration)) {
		s.faults.network.impairNetwork(&impairment{senders: shard.admissions, receivers: []*machine{shard.origin}}, 60*time.Millisecond)
		sendMisses(40 * time.Millisecond)
		shard.origin.process.Do(shard.origin.process.originServer.BeginDrain)
		s.world.Run(10 * time.Millisecond)
		shard.origin.process.DelayTimers(time.Second) // Its input then precedes the end of its drain.
		shard.origin.process.Pause()
		resetLogConnections(shard)
		s.waitUntil(time.Second, time.Millisecond, func() bool { return shard.findActiveOrigin() == shard.standbys[0] && shard.admissions[0].isReady() })
		s.world.Run(150 * time.Millisecond)
		shard.origin.process.Resume()
		sendMisses(1200 * time.Millisecond)
		s.restartCleanly(shard.origin, 0)
	})
}

// The log commits a lower budget, which admission does not hear of. The active replica then loses the log, and reads until its lease ends.
func TestLoweringWaitsForThePredecessorsReads(t *testing.T) {
	t.Parallel()
	runBudgetScenario(t, func(s *simulation, shard *shard, sendMisses func(time.Duration)) {
		active := []*machine{shard.origin}
		s.faults.network.impairNetwork(&impairment{senders: shard.listOrigins(), receivers: shard.admissions}, 2*time.Second)
		s.faults.requestBudget(shard, 5)
		s.waitUntil(time.Second, time.Millisecond, func() bool { return s.faults.budgets[0].acknowledged == 5 })
		s.faults.network.impairNetwork(&impairment{senders: active, receivers: shard.replicas}, 2*time.Second)
		resetLogConnections(shard)
		sendMisses(2 * time.Second)
	})
}

// A stalled stream keeps a raise out of the log, and the active replica is killed under more misses than the earlier budget allows.
func TestRaiseThatAFailoverUndoesAddsNoReads(t *testing.T) {
	t.Parallel()
	c := buildBudgetConfig()
	c.Budget, c.Dataset.Items, c.Preload, c.OriginLatency = 12, 1000, -1, 0
	c.Database = databaseConfig{Latency: time.Millisecond, Limits: cdc.DefaultLimits}
	result := simulateBudgetScenario(t, c, func(s *simulation, shard *shard, sendMisses func(time.Duration)) {
		s.faults.injectStalledStream(fault{target: shard.origin, duration: 2 * time.Second})
		s.world.Run(100 * time.Millisecond)
		s.recorder.highestBudget = 120
		s.faults.requestBudget(shard, 120)
		s.world.Run(time.Second)
		sendMisses(500 * time.Millisecond)
		s.fleet.restartMachine(shard.origin, 3*time.Second)
		s.world.Run(3 * time.Second)
	})
	if len(result.Violations) > 0 {
		t.Error(result)
	}
}
