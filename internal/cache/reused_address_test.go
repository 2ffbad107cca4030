package cache

import (
	"testing"

	"example.com/lodestar/internal/placement"
)

func TestNodeAtReusedAddressIsNotItsOwnWitness(t *testing.T) {
	f := startFleetWithProduct(t, 1)
	f.publishNodes(func(nodes []placement.Node) []placement.Node {
		dead := nodes[0]
		dead.Name, dead.IsAlive = "r0-dead", false
		return append(nodes, dead)
	})
	expectStaleAfterShortLease(f, false, f.nodes["r0-1"].process.Pause)
}

func TestOtherNodeAtWitnessAddressConfirmsNothing(t *testing.T) {
	f := startFleetWithProduct(t, 1)
	f.publishNodes(func(nodes []placement.Node) []placement.Node {
		nodes[1].Name = "r0-other"
		return nodes
	})
	expectStaleAfterShortLease(f, false, func() {})
}

func TestNodesWithOneAddressKeepTheirLinksAcrossMaps(t *testing.T) {
	f := startFleet(t, 1)
	f.publishNodes(func(nodes []placement.Node) []placement.Node {
		dead := nodes[1]
		dead.Name, dead.IsAlive = "r0-dead", false
		return append(nodes, dead)
	})
	m := f.nodes["r0-0"].membership
	livePeer, deadPeer := m.peers[1], m.peers[2]
	f.publishNodes(func(nodes []placement.Node) []placement.Node { return nodes })
	if m.peers[1] != livePeer || m.peers[2] != deadPeer {
		t.Fatal("an unchanged map replaced a link")
	}
}
