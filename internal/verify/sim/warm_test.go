package sim

import (
	"slices"
	"testing"
	"time"

	"example.com/lodestar/internal/verify/testsize"
)

// Few of the ordinary seeds scan a cold fleet, or write the keys of a chunk while it is in flight.
func TestScanSeeds(t *testing.T) {
	testsize.SkipIfShort(t)
	skipUnderRace(t)
	t.Parallel()
	faultNames := [][]string{
		{"kill", "empty disk"}, {"pause", "partition"}, {"delay", "slow disk"}, {"clean restart of the origin", "budget change", "clean restart"},
	}
	totals := Counters{}
	for seed := uint64(1); seed <= 40; seed++ {
		c := drawConfig(seed)
		c.HasScans, c.Preload, c.Gateways, c.RoutedClients = true, -1, 0, 0
		c.FaultRate, c.FaultDuration, c.ReadRate, c.SweepRate = 1, 9*time.Second, 30, 0
		if c.LargeValueShare == 0 {
			c.Dataset.Items, c.Budget = 40, min(max(c.Budget, 12), 50)
		}
		result := newSimulation(seed, c, nil).execute(func(s *simulation) {
			s.faults.enabled = filter(faultKinds, func(kind faultKind) bool { return slices.Contains(faultNames[int(seed)%len(faultNames)], kind.name) })
			s.runFaultsAndScans()
		})
		if len(result.Violations) > 0 {
			t.Fatal(result)
		}
		for path, count := range result.Counters {
			totals[path] += count
		}
	}
	expectReachedPaths(t, totals, []string{"checked: complete scan", "scan: another pass", "scan: a node is copying", "scan: the command failed", "message: PermitLoan"})
}
