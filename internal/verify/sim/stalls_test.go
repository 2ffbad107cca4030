package sim

import (
	"testing"
	"time"

	"example.com/lodestar/internal/verify/testsize"
)

func TestPromisesHoldWhileHostsStall(t *testing.T) {
	skipUnderRace(t)
	testsize.SkipIfShort(t)
	t.Parallel()
	for seed := uint64(1); seed <= 12; seed++ {
		c := drawConfig(seed)
		c.Gateways, c.RoutedClients, c.ReusesAddresses, c.FaultRate, c.FaultDuration = 2, 2, false, 1, 8*time.Second
		resumptionCount := 0
		result := newSimulation(seed, c, nil).execute(func(s *simulation) {
			s.faults.enabled = stallFaultKinds
			s.faults.runFaultSchedule()
			for _, m := range s.fleet.machines {
				if m.process != nil {
					resumptionCount += m.process.faultCount / 2
				}
			}
		})
		if len(result.Violations) > 0 || resumptionCount == 0 {
			t.Fatalf("resumptionCount = %d, expected stalls without a violation: %v", resumptionCount, result)
		}
	}
}
