package cache

import (
	"slices"
	"testing"
	"time"

	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/placement"
)

// expectStaleAfterShortLease cuts r0-0 off from the log, calls change, and checks whether the node then still answers.
func expectStaleAfterShortLease(f *testFleet, expectedStale bool, change func()) {
	f.Helper()
	node := f.nodes["r0-0"]
	f.backend.refusesFetches = true
	f.world.IsBlocked = func(from, to rpc.Address) bool { return from == backendAddress && to.HostPort == "r0-0" }
	change()
	f.run(2 * placement.NameLease)
	if expectedStale {
		node.get(catalogKey).expectValue(1, true)
	} else {
		node.get(catalogKey).expectStatus(frontend.StatusRefused)
	}
}

func (f *testFleet) publishNodes(change func(nodes []placement.Node) []placement.Node) {
	next := *f.backend.placement
	next.Epoch++
	next.Nodes = change(slices.Clone(next.Nodes))
	f.backend.placement = &next
	f.run(time.Second)
}

func TestLongLeaseNeedsAWitnessThatStillListsTheNode(t *testing.T) {
	f := startFleetWithProduct(t, 1)
	expectStaleAfterShortLease(f, true, func() {})

	f = startFleetWithProduct(t, 1)
	expectStaleAfterShortLease(f, false, f.nodes["r0-1"].process.Pause)

	f = startFleetWithProduct(t, 1)
	expectStaleAfterShortLease(f, false, func() { f.setRPCAddress("moved:1") })
}

func TestWitnessWithoutALeaseConfirmsNothing(t *testing.T) {
	f := startFleetWithProduct(t, 1)
	expectStaleAfterShortLease(f, false, func() {
		f.backend.withoutHeads = []string{"r0-1"}
		f.nodes["r0-1"].process.Kill()
		f.startNode("r0-1", f.nodes["r0-1"].disk)
	})
}

func TestDeadNodeIsNoWitness(t *testing.T) {
	for _, isAlone := range []bool{true, false} {
		f := startFleetWithProduct(t, 1)
		f.publishNodes(func(nodes []placement.Node) []placement.Node {
			unreachable := nodes[1]
			unreachable.Name, unreachable.RPCAddr, unreachable.IsAlive = "r0-2", "r0-2", !isAlone
			nodes[1].IsAlive = false
			return append(nodes, unreachable)
		})
		expectStaleAfterShortLease(f, isAlone, func() {})
	}
}
