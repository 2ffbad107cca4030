package sim

import (
	"fmt"
	"slices"
	"time"

	"example.com/lodestar/internal/network/rpc/rpctest"
	"example.com/lodestar/internal/verify/history"
)

const (
	// phaseKeyCost is so high that a few hundred reads per second saturate the core.
	phaseKeyCost     = 2 * time.Millisecond
	phaseUtilization = 0.8
	// singleKeyUtilization is low enough for the reads of one key to fit the smallest MaxWaiterCount.
	singleKeyUtilization = 0.6
	// maxLargeKeyCount large values fit in the smallest store, with room for one that is being replaced.
	maxLargeKeyCount = 2
)

// transientFaultNames are the faults that stop no process, so that the fleet has the same capacity afterwards.
var transientFaultNames = []string{
	"pause", "suspend", "partition", "delay", "slow log delivery", "slow fetches", "cut from the log", "lagging replica", "connection reset", "slow disk",
}

// checkOverloadRecovery checks I9 on the fleet that a seed's faults have left.
func (s *simulation) checkOverloadRecovery() {
	s.capsOriginLatency = true
	// The keys of a dead owner would depend on the origin's budget.
	if s.fleet.isMappedNodeDown() {
		for _, m := range s.fleet.caches {
			m.isSpare = m.isSpare && m.isRunning()
		}
	}
	hotKeys := s.keys.listServedKeys(s.fleet.shards[0].caches[0])
	if s.Memory.MaxFillCount >= len(hotKeys) {
		s.checkOverloadAtLoad(hotKeys, phaseUtilization, nil)
		return
	}
	// The second load avoids a node at its limits, which can hide a queue. The first does not depend on the nodes' state.
	s.checkOverloadAtLoad(hotKeys[:1], singleKeyUtilization, nil)
	s.checkOverloadAtLoad(hotKeys, phaseUtilization, func(server *pageServer, reads []*call) bool {
		return s.isInjectingFaults() || server.reserveFills(reads)
	})
}

// checkOverloadAtLoad checks a load of startSteadyLoad before and after a trigger.
func (s *simulation) checkOverloadAtLoad(hotKeys []history.Key, targetUtilization float64, acceptsPage func(*pageServer, []*call) bool) {
	// A late write or a gap in the log may have invalidated a key that the previous check had read.
	s.recovery.checkRecovery()
	if len(s.result.Violations) > 0 {
		return
	}
	load := s.startSteadyLoad(hotKeys, targetUtilization, acceptsPage)
	load.checkNextSecond("before the trigger")
	s.runOverloadTrigger(load)
	if s.recovery.awaitStage("roles are not ready under load", 0, s.recovery.listUnreadyRoles) {
		// After a gap in the log, the keys may have to come from the origin again.
		s.world.Run(maxRecoveryTime + s.recovery.estimateOriginTime(len(s.keys.hotKeys)))
		load.checkNextSecond("after the trigger")
		s.count("checked: recovery from overload")
	}
	load.stopLoad()
	for _, m := range filter(s.fleet.caches, (*machine).isRunning) {
		m.process.CPU = nil
	}
	s.recovery.awaitStage("requests are unanswered after the overload", 0, s.recovery.listUnansweredCalls)
}

// startSteadyLoad puts the first shard's cache nodes on one slow core, and loads it to targetUtilization.
func (s *simulation) startSteadyLoad(hotKeys []history.Key, targetUtilization float64, acceptsPage func(*pageServer, []*call) bool) *pageLoad {
	costs := systemCosts
	if s.LargeValueShare > 0 {
		costs.Kibibyte = 0 // A pageServer has no buffer limit, so large values would make one task last for seconds.
	}
	cpu, nodes := s.world.NewCPU(costs, func() time.Duration { return 0 }), filter(s.fleet.shards[0].caches, (*machine).isMember)
	for _, m := range nodes {
		m.process.CPU = cpu
	}
	// Only the trigger exceeds the configured size of a node's store.
	drawPage := func() []*call {
		keys := hotKeys
		if s.LargeValueShare > 0 && !s.isInjectingFaults() {
			keys = keys[:min(len(keys), maxLargeKeyCount)]
		}
		return []*call{newRead(choose(s.random, keys...)), newRead(choose(s.random, keys...))}
	}
	load := startPageLoad(s.environment, [][]*machine{nodes}, pageOptions{connectionsPerNode: 8, keyCost: phaseKeyCost, drawPage: drawPage, acceptsPage: acceptsPage})
	for range 2 {
		load.pageCount = 0
		utilization := measureUtilization(s.world, []*rpctest.CPU{cpu}, time.Second)
		load.pageRates[0] = float64(load.pageCount) * targetUtilization / utilization
	}
	return load
}

// runOverloadTrigger runs a spike together with transient faults.
func (s *simulation) runOverloadTrigger(load *pageLoad) {
	duration, factor := time.Second+drawUniform(s.random, 2*time.Second), choose(s.random, 1., 3, 10)
	s.faultsEndAt = s.world.GetElapsed() + duration
	s.faults.recordFault("spike", fmt.Sprintf("%v times the load (%v)", factor, duration))
	load.multiplyRates(load.pageRates, factor, duration)
	s.faults.triggers = nil
	s.faults.enabled = filter(faultKinds, func(kind faultKind) bool { return slices.Contains(transientFaultNames, kind.name) })
	for _, m := range filter(s.fleet.machines, (*machine).isRunning) {
		m.process.injectDiskFault = nil
	}
	s.faults.drawFault()
	s.repeatDuringFaults(1, s.faults.drawFault)
	s.world.Run(duration)
}

// isMember reports whether m runs, and is not leaving.
func (m *machine) isMember() bool { return m.isRunning() && !m.isSpare }
