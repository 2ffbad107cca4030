package sim

import (
	"flag"
	"fmt"
	"sync"
	"testing"
	"time"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/verify/history"
	"example.com/lodestar/internal/verify/testsize"
)

var conditionalSeedCount = flag.Uint64("conditional-write-seeds", 16, "number of seeds of TestConditionalWriteSeeds")

func TestConditionalWriteSeeds(t *testing.T) {
	testsize.SkipIfShort(t)
	skipUnderRace(t)
	t.Parallel()
	var mutex sync.Mutex // guards totals
	totals := Counters{}
	t.Run("seed", func(t *testing.T) {
		for seed := uint64(1); seed <= *conditionalSeedCount; seed++ {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				c := drawConfig(seed)
				switch seed % 4 {
				case 1:
					c.Regions, c.Sidecars, c.Gateways = max(c.Regions, 2), 1, 2
				case 2:
					c = c.withStandbys(seed)
				case 3:
					c = c.withDatabase(seed)
				}
				c.ConditionalWriteRate = 60
				result := newSimulation(seed, c, nil).execute((*simulation).runFaultsAndScans)
				if len(result.Violations) > 0 {
					t.Error(result)
				}
				mutex.Lock()
				defer mutex.Unlock()
				for path, count := range result.Counters {
					totals[path] += count
				}
			})
		}
	})
	expectReachedPaths(t, totals, []string{"checked: met condition", "checked: unmet condition"})
}

// An origin that cannot reach the log may have a successor, at which the key meets the condition.
func TestCutOffOriginFailsNoCondition(t *testing.T) {
	skipUnderRace(t)
	t.Parallel()
	c := drawConfig(1)
	c.WriteRate = 0.001
	var writes [2]*call
	result := newSimulation(1, c, nil).execute(func(s *simulation) {
		s.waitUntil(recoveryTimeout, pollInterval, func() bool { return areAllReady(s.fleet.machines) })
		s.world.Run(3 * time.Second)
		for index := range writes {
			if index == 1 {
				s.faults.cutFromReplicas(s.fleet.shards[0], 5*time.Second)
			}
			writes[index] = s.clients.drawWrite(s.clients.keys.hotKeys[0])
			writes[index].request.Condition = keyspace.NewEqualCondition([]byte("a value that the key never has"))
			s.fleet.caches[0].process.server.startCall(writes[index])
			s.world.Run(4 * time.Second)
		}
	})
	if len(result.Violations) > 0 {
		t.Error(result)
	}
	if !writes[0].isUnmet || writes[1].isUnmet || writes[1].Outcome == history.OutcomeOK {
		t.Errorf("the condition failed before the cut: %t, and during it: %t with outcome %v, expected only the first", writes[0].isUnmet, writes[1].isUnmet, writes[1].Outcome)
	}
}
