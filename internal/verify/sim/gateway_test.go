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
