package sim

import (
	"slices"
	"testing"
	"time"

	"example.com/lodestar/internal/origin/dataset"
	"example.com/lodestar/internal/verify/history"
	"example.com/lodestar/internal/verify/testsize"
)

// restartCleanly restarts m as after SIGTERM, and waits until it is ready.
func (s *simulation) restartCleanly(m *machine, downtime time.Duration) {
	p := m.process
	p.isDraining = true
	p.Do(p.drainer.BeginDrain)
	s.waitUntil(10*time.Second, drainPollInterval, p.drainer.IsDrained)
	// The client servers answer what is pending before the node stops.
	if m.role == roleCache {
		s.world.Run(s.RequestTimeout)
	}
	s.fleet.restartMachine(m, downtime)
	s.world.Run(downtime)
	s.waitUntil(recoveryTimeout, drainPollInterval, m.isReady)
}

func TestRollingRestartFailsNoReadAndLeavesNoWriteUnknown(t *testing.T) {
	testsize.SkipIfShort(t)
	skipUnderRace(t)
	t.Parallel()
	const itemCount = 100_000
	for seed := range uint64(3) {
		c := config{
			Regions: 3, NodesPerRegion: 2, Replicas: 3, Admissions: 2, Partitions: 16, Preload: 0.001, HotItems: 2,
			Dataset: dataset.Dataset{Items: itemCount, PriceBytes: 8, StockBytes: 8, CatalogBytes: 8},
			Budget:  400, InlineLimit: 4096, OriginLatency: time.Millisecond, FailureGrace: time.Minute,
			Memory: planMemory(), TransferRate: 64 << 20, RequestTimeout: time.Second, MaxStale: time.Minute,
			RegionDelay: 30 * time.Millisecond, Jitter: time.Millisecond, DiskLatency: time.Millisecond,
		}
		var operations []history.Operation
		result := newSimulation(seed, c, nil).execute(func(s *simulation) {
			s.world.Run(pollInterval)
			s.waitUntil(recoveryTimeout, pollInterval, func() bool { return areAllReady(s.fleet.machines) && len(s.recovery.listColdNodes()) == 0 })
			s.faultsEndAt, s.keys.focusKey = time.Hour, s.keys.hotKeys[0]
			s.repeatDuringFaults(100, func() {
				node := choose(s.random, filter(s.fleet.caches, (*machine).isReady)...).process.server
				node.startCall(newRead(history.NewKey(0, s.random.Uint64N(itemCount))))
			})
			s.repeatDuringFaults(300, func() {
				choose(s.random, filter(s.fleet.caches, (*machine).isReady)...).process.server.startCall(s.clients.drawWrite(s.keys.chooseHotKey()))
			})
			s.world.Run(3 * time.Second)
			for _, m := range s.fleet.machines {
				if m.role == roleCache {
					m.extraDiskLatency = 100 * time.Millisecond // The restore outlasts the request timeout.
				}
				s.restartCleanly(m, 300*time.Millisecond)
				m.extraDiskLatency = 0
			}
			s.faultsEndAt = 0
			s.world.Run(s.RequestTimeout)
			operations = slices.Clone(s.recorder.finished)
		})
		failed := filter(operations, func(o history.Operation) bool {
			return o.Outcome != history.OutcomeOK && (!o.Kind.IsWrite() || o.Outcome != history.OutcomeRefused)
		})
		missCount := len(filter(operations, func(o history.Operation) bool { return o.Source == history.SourceOrigin }))
		if len(result.Violations) > 0 || len(failed) > 0 || missCount < 2000 {
			t.Fatalf("%d of %d operations failed and %d missed, expected 0 and at least 2000: %+v\n%v", len(failed), len(operations), missCount, failed[:min(len(failed), 3)], result)
		}
	}
}

func TestFirstWriteOfAnIdleNodeCrossesTheOriginsRestart(t *testing.T) {
	c := config{
		Regions: 2, NodesPerRegion: 1, Replicas: 1, Admissions: 1, Partitions: 1, HotItems: 1, Budget: 100, FailureGrace: time.Minute,
		Dataset: dataset.Dataset{Items: 1, PriceBytes: 8, StockBytes: 8, CatalogBytes: 8},
		Memory:  planMemory(), TransferRate: 64 << 20, RequestTimeout: time.Second, MaxStale: time.Minute,
		RegionDelay: 30 * time.Millisecond, Jitter: time.Millisecond, DiskLatency: time.Millisecond,
	}
	var write *call
	result := newSimulation(1, c, nil).execute(func(s *simulation) {
		s.world.Run(5 * time.Second)
		node, origin := s.fleet.caches[1].process.server, s.fleet.origins[0]
		node.startCall(s.clients.drawWrite(s.keys.hotKeys[0]))
		s.world.Run(time.Second)
		write = s.clients.drawWrite(s.keys.hotKeys[0])
		origin.process.onStop = append(origin.process.onStop, func() { node.startCall(write) })
		s.restartCleanly(origin, 100*time.Millisecond)
	})
	if len(result.Violations) > 0 || write.Outcome != history.OutcomeOK {
		t.Fatalf("the write at the origin's exit has outcome %v, expected OK\n%v", write.Outcome, result)
	}
}
