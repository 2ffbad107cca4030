package cache

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/network/rpc/rpctest"
	"example.com/lodestar/internal/placement"
)

func TestLeavingOwnerWaitsForTheMap(t *testing.T) {
	f := startFleet(t, 1)
	f.nodes["r0-0"].process.Kill()
	backendProcess := f.backend.env.(*rpctest.Process)
	backendProcess.Pause()
	hasLeft := false
	f.startNode("r0-0", f.nodes["r0-0"].disk).Leave(func() { hasLeft = true })
	f.run(5 * time.Second)
	backendProcess.Resume()
	if f.run(5 * time.Second); hasLeft {
		t.Fatal("the owner left before the handover")
	}
	f.assign(1, placement.NoNode)
	f.waitUntil(time.Second, "the node has left", func() bool { return hasLeft })
}

func TestLeavingNodeOfUnassignedRegionExits(t *testing.T) {
	for _, isLogReplaced := range []bool{false, true} {
		f := startFleet(t, 1)
		node, unassigned := f.nodes["r0-0"], *f.backend.placement
		unassigned.Regions = nil
		f.backend.placement = &unassigned
		if isLogReplaced {
			f.backend.logID++
		} else {
			node.process.Kill()
			node = f.startNode("r0-0", node.disk)
		}
		hasLeft := false
		node.Leave(func() { hasLeft = true })
		f.waitUntil(3*time.Second, "the node has left", func() bool { return hasLeft })
	}
}

func TestNodesThatStartTogetherDialDifferentNodes(t *testing.T) {
	const regionSize, maxSimultaneousDials = 130, 10
	var nodes []placement.Node
	for _, region := range []string{"r0", "r1", "r2"} {
		nodes = append(nodes, slices.Repeat([]placement.Node{{Member: wire.Member{Region: region}}}, regionSize)...)
	}
	dialCounts := map[[2]int]int{}
	for seed := range uint64(regionSize) {
		order := listDialOrder(nodes, "r1", rand.New(rand.NewPCG(seed, 0)))
		if count := len(slices.Compact(slices.Sorted(slices.Values(order)))); count != len(nodes) {
			t.Fatalf("dialed nodes = %d, expected %d", count, len(nodes))
		}
		for position, index := range order {
			if isLocal := nodes[index].Region == "r1"; isLocal != (position < regionSize) {
				t.Fatalf("dial %d goes to region %s, expected r1 in exactly the first %d", position, nodes[index].Region, regionSize)
			}
			if dialCounts[[2]int{position, index}]++; dialCounts[[2]int{position, index}] > maxSimultaneousDials {
				t.Fatalf("node %d is dial %d of more than %d nodes", index, position, maxSimultaneousDials)
			}
		}
	}
}
