package sim

import (
	"slices"
	"testing"
	"time"

	"example.com/lodestar/internal/verify/testsize"
)

// listSidecarFaultKinds returns the faults that are aimed at gateways, each also with a sidecar as its target.
func listSidecarFaultKinds() (kinds []faultKind) {
	for _, kind := range filter(faultKinds, func(kind faultKind) bool { return slices.Equal(kind.roles, gatewayRole) }) {
		kind.roles = []role{roleSidecar, roleGateway}
		kinds = append(kinds, kind)
	}
	return kinds
}

// Even seeds draw from all faults, and odd ones have one aimed fault beside the kills that move a sidecar between gateways.
func TestSidecarSeeds(t *testing.T) {
	skipUnderRace(t)
	t.Parallel()
	aimedKinds := listSidecarFaultKinds()
	for seed := uint64(1); seed <= testsize.ChooseCount(40, shortSeedCount); seed++ {
		c := drawConfig(seed)
		c.Regions, c.Sidecars, c.Gateways, c.RoutedClients = max(c.Regions, 2), 1, int(seed%3)*2, 0
		if seed%8 == 0 {
			c = c.withShards(2)
		}
		if seed%2 == 1 && c.LargeValueShare == 0 {
			c.Budget, c.FaultRate, c.RequestTimeout = 1000, 0.7, 3*time.Second
			c.ReadRate, c.WriteRate, c.FaultDuration = 200, 30, 9*time.Second
		}
		result := newSimulation(seed, c, nil).execute(func(s *simulation) {
			if seed%2 == 1 {
				s.faults.enabled = []faultKind{aimedKinds[int(seed/2)%len(aimedKinds)], {"kill", 0.3, []role{roleSidecar, roleGateway}, (*faultInjector).injectKill}}
			}
			s.faults.runFaultSchedule()
		})
		if len(result.Violations) > 0 {
			t.Fatal(result)
		}
	}
}
