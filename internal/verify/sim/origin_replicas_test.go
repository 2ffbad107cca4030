package sim

import (
	"flag"
	"fmt"
	"io"
	"sync"
	"testing"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/verify/testsize"
)

var replicaSeedCount = flag.Uint64("origin-replica-seeds", 40, "number of seeds of TestOriginReplicaSeeds")

func TestOriginReplicaSeeds(t *testing.T) {
	skipUnderRace(t)
	var mutex sync.Mutex // guards totals
	totals := Counters{}
	t.Run("seed", func(t *testing.T) {
		for seed := uint64(1); seed <= testsize.ChooseCount(*replicaSeedCount, shortSeedCount); seed++ {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				c := drawConfig(seed).withShards(keyspace.ShardCount(1 + seed%16/15)).withStandbys(seed)
				result := newSimulation(seed, c, openTrace(t)).execute((*simulation).runFaultsAndScans)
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
	paths := []string{"checked: equal stores", "checked: durability", "origin replicas: promoted", "origin replicas: the active one lost its disk"}
	for _, kind := range failoverFaultKinds {
		paths = append(paths, "fault: "+kind.name)
	}
	expectReachedPaths(t, totals, paths)
}

var isTraced = flag.Bool("origin-replica-trace", false, "write the trace of each seed with origin replicas")

func openTrace(t *testing.T) io.Writer {
	if !*isTraced {
		return nil
	}
	return t.Output()
}
