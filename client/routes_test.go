package client

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/router"
)

func TestRegionSelection(t *testing.T) {
	tests := []struct {
		name           string
		options        Options
		expectedRegion string
	}{
		{"first seed, although it is slower", Options{Addrs: []string{"r1-0:7400", "r0-0:7400"}}, "r1"},
		{"first seed that answers", Options{Addrs: []string{"missing:7400", "r0-1:7400", "r1-0:7400"}}, "r0"},
		{"explicit", Options{Region: "r2"}, "r2"},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				fleet := startFleet(t, 3, 3)
				client := fleet.connectClient(test.options)
				for _, key := range fleet.putKeys(30) {
					requireAnswerFrom(t, client, key, fleet.getOwnerName(test.expectedRegion, key))
				}
			})
		})
	}
}

func TestNewRejectsBadOptions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := startFleet(t, 1, 2)
		fleet.nodes[1].isPaused.Store(true)
		seeds := []string{"r0-0:7400"}
		for expected, options := range map[string]Options{
			"Options.Addrs is empty":       {},
			"Options.Addrs[0]":             {Addrs: []string{"r0-0"}},
			"Options.Timeout is -1s":       {Addrs: seeds, Timeout: -time.Second},
			`Options.Region is "r9"`:       {Addrs: seeds, Region: "r9"},
			"missing:1: no such host":      {Addrs: []string{"missing:1"}},
			"r0-1:7400: context deadline ": {Addrs: []string{"r0-1:7400"}},
		} {
			options.Dial = fleet.dial
			if _, err := New(t.Context(), options); err == nil || !strings.Contains(err.Error(), expected) {
				t.Errorf("New error = %v, expected it to contain %q", err, expected)
			}
		}
	})
}

func TestClientFollowsPlacement(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := startFleet(t, 1, 2)
		fleet.addNode("r0", 2)
		keys := fleet.putKeys(30)
		for _, node := range fleet.nodes {
			node.SetPlacement(nil)
		}
		client := fleet.connectClient(Options{})
		requireAnswerFrom(t, client, keys[0], "r0-0")
		steps := []struct {
			epoch  uint64
			owners []*testNode
		}{{5, fleet.nodes[:2]}, {6, fleet.nodes}, {7, fleet.nodes[1:]}, {1, fleet.nodes[2:]}}
		for _, step := range steps {
			fleet.publishPlacement(step.epoch, step.owners)
			time.Sleep(settleTime)
			for _, key := range keys {
				requireAnswerFrom(t, client, key, fleet.getOwnerName("r0", key))
			}
		}
		if usedBytes := fleet.nodes[0].bufferLimit.GetUsedBytes(); usedBytes != 0 {
			t.Errorf("the node that left uses %d bytes, expected its connection to be closed", usedBytes)
		}

		// Every known node is replaced, and only the seed address leads to the fleet.
		fleet.nodes[2].crash()
		fleet.publishPlacement(2, fleet.nodes[:1])
		time.Sleep(settleTime)
		requireAnswerFrom(t, client, keys[0], "r0-0")
	})
}

func TestReadsAvoidWarmingOwner(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := startFleet(t, 3, 1)
		keys := fleet.putKeys(2)
		client := fleet.connectClient(Options{})
		warming := frontend.NewPartitionSet(testPartitionCount.LocateKey([]byte(keys[0])))
		fleet.nodes[0].Evict(keys[0])
		for _, test := range []struct {
			warmingNodes []int
			expectedNode string
		}{{[]int{0, 1}, "r2-0"}, {[]int{0, 2}, "r1-0"}, {[]int{0, 1, 2}, "r0-0"}, {nil, "r0-0"}} {
			for index, node := range fleet.nodes {
				if node.SetWarmingPartitions(""); slices.Contains(test.warmingNodes, index) {
					node.SetWarmingPartitions(warming)
				}
			}
			time.Sleep(settleTime)
			requireAnswerFrom(t, client, keys[0], test.expectedNode)
			requireAnswerFrom(t, client, keys[1], "r0-0")
			if result, err := client.Set(t.Context(), keys[0], nil); err != nil || result.Node != test.expectedNode {
				t.Errorf("Set = %+v, %v, expected an acknowledgement from %s", result, err, test.expectedNode)
			}
		}
	})
}

func TestLargeRegionFailsOverToTheRemoteOwner(t *testing.T) {
	for nodesPerRegion, expectedRegion := range map[int]string{router.MaxSubstituteRegionSize: "r0", router.MaxSubstituteRegionSize + 2: "r1"} {
		synctest.Test(t, func(t *testing.T) {
			fleet := startFleet(t, 2, nodesPerRegion)
			key := fleet.putKey("price", fleet.nodes[1], "1")
			fleet.nodes[1].crash()
			if result, err := fleet.connectClient(Options{}).Get(t.Context(), key); err != nil || !strings.HasPrefix(result.Node, expectedRegion) {
				t.Errorf("Get = %+v, %v with %d nodes per region, expected an answer from %s", result, err, nodesPerRegion, expectedRegion)
			}
		})
	}
}

// A substitute would forward the read to the same owner, and wait for it again.
func TestReadOfAStalledOwnersKeyGoesToTheRemoteOwner(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := startFleet(t, 2, 4)
		key, client := fleet.putKey("price", fleet.nodes[1], "1"), fleet.connectClient(Options{})
		fleet.nodes[1].isPaused.Store(true)
		// The first read detects the stall.
		for index := range 2 {
			if result, err := client.Get(t.Context(), key); err != nil || !strings.HasPrefix(result.Node, "r1") {
				t.Errorf("Get %d = %+v, %v, expected an answer from r1", index, result, err)
			}
		}
	})
}
