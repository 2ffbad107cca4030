package routing

import (
	"slices"
	"testing"
	"time"

	"example.com/lodestar/internal/placement"
)

func TestFailoverPrefersLocalThenWarmThenIdleThenNear(t *testing.T) {
	placementMap := new(placement.Map)
	for index, name := range []string{"r0", "r1", "r2"} {
		placementMap.Regions = append(placementMap.Regions, placement.Region{Name: name, Owners: []placement.NodeIndex{placement.NodeIndex(index), placement.NoNode}})
	}
	near, far := Route{IsUsable: true, RoundTrip: 30 * time.Millisecond}, Route{IsUsable: true, RoundTrip: 80 * time.Millisecond}
	busy, warming := Route{IsUsable: true, IsBusy: true}, Route{IsUsable: true, IsWarming: true}
	for _, test := range []struct {
		routes [3]Route
		// expectedIndexes holds the node for spreads of 0 and 1.
		expectedIndexes [2]int
	}{
		{[3]Route{busy, near, near}, [2]int{0, 0}},
		{[3]Route{{}, near, near}, [2]int{1, 2}},
		{[3]Route{{}, far, near}, [2]int{2, 2}},
		{[3]Route{{}, far, busy}, [2]int{1, 1}},
		{[3]Route{{}, warming, busy}, [2]int{2, 2}},
		{[3]Route{{}, warming, {}}, [2]int{1, 1}},
		{[3]Route{}, [2]int{-1, -1}},
	} {
		nodes := []*Route{&test.routes[0], &test.routes[1], &test.routes[2]}
		owners, describe := NewOwners(placementMap, "r0", nodes), func(route *Route) Route { return *route }
		for spread, expectedIndex := range test.expectedIndexes {
			if index := slices.Index(nodes, owners.SelectNearest(0, spread, describe)); index != expectedIndex {
				t.Errorf("%+v with spread %d: node index = %d, expected %d", test.routes, spread, index, expectedIndex)
			}
		}
		if !slices.Equal(slices.Collect(owners.ListAll(0)), nodes) || owners.SelectNearest(1, 0, describe) != nil {
			t.Error("expected three owners of partition 0, and none of partition 1")
		}
	}
}
