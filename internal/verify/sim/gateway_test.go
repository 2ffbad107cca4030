package sim

import (
	"slices"
	"testing"
	"time"

	"example.com/lodestar/internal/verify/testsize"
)

// Few of the ordinary seeds combine a gateway with the faults that are aimed at it.
func TestGatewaySeeds(t *testing.T) {
	skipUnderRace(t)
	t.Parallel()
	aimedKinds := filter(faultKinds, func(kind faultKind) bool { return slices.Equal(kind.roles, gatewayRole) })
	for seed := uint64(1); seed <= testsize.ChooseCount(60, shortSeedCount); seed++ {
		c := drawConfig(seed)
		if c.LargeValueShare > 0 {
			continue
		}
		c.Regions, c.Gateways, c.RoutedClients = max(c.Regions, 2), 1, 0
		c.Budget, c.FaultRate, c.RequestTimeout = 1000, 0.7, 3*time.Second
		c.ReadRate, c.WriteRate, c.FaultDuration = 200, 30, 9*time.Second
		result := newSimulation(seed, c, nil).execute(func(s *simulation) {
			s.faults.enabled = []faultKind{aimedKinds[int(seed)%len(aimedKinds)]}
			s.faults.runFaultSchedule()
		})
		if len(result.Violations) > 0 {
			t.Fatal(result)
		}
	}
}

// Copies and a gateway's own writes hide a floor that a read has failed to raise, so these seeds have few of both.
func TestGatewayFloorSeeds(t *testing.T) {
	testsize.SkipIfShort(t)
	skipUnderRace(t)
	t.Parallel()
	for seed := uint64(1); seed <= 20; seed++ {
		c := drawConfig(seed)
		if c.LargeValueShare > 0 {
			continue
		}
		c.Regions, c.NodesPerRegion, c.Gateways, c.RoutedClients, c.GatewayWriteShare = max(c.Regions, 2), 1, 1, 0, 0
		c.Budget, c.FaultRate, c.RequestTimeout, c.InlineLimit = 1000, 0.5, 3*time.Second, 4096
		c.ReadRate, c.WriteRate, c.BurstRate, c.PipelineRate, c.FaultDuration = 100, 100, 0, 0, 10*time.Second
		c.HotItems, c.Dataset.Items, c.SweepRate, c.InterleaveShare = 30, 30, 0, 0
		result := newSimulation(seed, c, nil).execute(func(s *simulation) {
			// The gateway's own node is the only current one for half a second, and then dies.
			s.faults.enabled = []faultKind{{"death of the only current node", 1, gatewayRole, func(i *faultInjector, _ fault) string {
				current := i.fleet.caches[0]
				i.network.impairNetwork(&impairment{senders: i.fleet.replicas, receivers: listOthers(i.fleet.caches, current)}, i.limitToFaultPhase(time.Second))
				i.world.Schedule(i.limitToFaultPhase(500*time.Millisecond), func() { i.fleet.restartMachine(current, i.limitToFaultPhase(300*time.Millisecond)) })
				return current.String()
			}}}
			s.faults.runFaultSchedule()
		})
		if len(result.Violations) > 0 {
			t.Error(result)
		}
	}
}
