package resp

import (
	"math"
	"net"

	"github.com/zeebo/xxh3"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
)

// newWeightedTopology sends the client of conn to one endpoint, so that its page stays one
// message. Each endpoint gets clients in proportion to its weight. Every other one with a weight
// gets one slot, because clients fail over only to nodes that their slot map names.
// With usesReplicas, they are replicas of all slots instead.
// If no endpoint has a weight, this process takes all slots.
func newWeightedTopology(epoch uint64, endpoints []frontend.Endpoint, self wire.Member, conn net.Conn, usesReplicas bool) *topology {
	ownNode := newOwnNode(self, conn.LocalAddr().String())
	t := &topology{epoch: epoch, nodes: []*clusterNode{ownNode}}
	var candidates []*clusterNode
	chosen, lowestScore := ownNode, math.Inf(1)
	for _, endpoint := range endpoints {
		target := ownNode
		if endpoint.Name != self.Name {
			target = newClusterNode(endpoint.Name, endpoint.RESPAddr)
			if target == nil {
				continue
			}
			t.nodes = append(t.nodes, target)
		}
		if endpoint.Weight <= 0 {
			continue
		}
		candidates = append(candidates, target)
		if score := scoreEndpoint(endpoint, conn.RemoteAddr()); score < lowestScore {
			chosen, lowestScore = target, score
		}
	}
	slot := 0
	for _, target := range candidates {
		switch {
		case target == chosen:
		case usesReplicas:
			chosen.replicas = append(chosen.replicas, target)
		default:
			t.addRange(slot, slot, target)
			slot++
		}
	}
	t.addRange(slot, keyspace.SlotCount-1, chosen)
	return t
}

// scoreEndpoint is weighted rendezvous hashing: a change of one weight moves only the clients that it must.
func scoreEndpoint(endpoint frontend.Endpoint, client net.Addr) float64 {
	uniform := float64(xxh3.HashString(endpoint.Name+" "+client.String())|1) / math.MaxUint64
	return -math.Log(uniform) / float64(endpoint.Weight)
}
