package client

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.com/lodestar/internal/frontend"
)

func TestHotKeyIsNotSpreadOverWarmingNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := startFleet(t, 2, 4)
		key := fleet.putKey("hot", fleet.nodes[0], "1")
		fleet.nodes[0].Evict(key)
		client := fleet.connectClient(Options{})
		for _, test := range []struct {
			warmingNode int
			expected    string
		}{{1, "[r0-0 r0-2 r0-3]"}, {0, "[" + fleet.getOwnerName("r1", key) + "]"}} {
			fleet.nodes[test.warmingNode].SetWarmingPartitions(frontend.NewPartitionSet(testPartitionCount.LocateKey([]byte(key))))
			time.Sleep(settleTime)
			answering := map[string]bool{}
			for range 1000 {
				result, err := client.Get(t.Context(), key)
				if answering[result.Node] = true; err != nil {
					t.Fatal(err)
				}
				time.Sleep(time.Millisecond)
			}
			if actual := fmt.Sprint(slices.Sorted(maps.Keys(answering))); actual != test.expected {
				t.Errorf("with node %d warming, the answers came from %s, expected %s", test.warmingNode, actual, test.expected)
			}
		}
	})
}
