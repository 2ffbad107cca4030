package client

import (
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/lodestar/internal/frontend/native"
)

// startDividedFleet returns a function that separates the regions' processes. Those of r0 then
// forget the other gateways, and later cease to be ready. The client still reaches all of them.
func startDividedFleet(t *testing.T) (fleet *gatewayFleet, setCutOff func(isCutOff bool)) {
	fleet = startGatewayFleet(t)
	var isDivided atomic.Bool
	for _, node := range fleet.nodes {
		node.server.GetGateways = func() []native.Gateway {
			return slices.DeleteFunc(fleet.listGateways(), func(gateway native.Gateway) bool {
				return isDivided.Load() && gateway.Member.Region != node.GetMember().Region
			})
		}
	}
	return fleet, func(isCutOff bool) {
		isDivided.Store(isCutOff)
		time.Sleep(10 * time.Second) // An idle client pings its gateways more often.
		for _, node := range fleet.nodes {
			node.SetReady(!isCutOff || node.GetMember().Region != "r0")
		}
	}
}

func TestClientLeavesGatewaysThatHaveForgottenTheOtherRegions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet, setCutOff := startDividedFleet(t)
		client := fleet.connectClient(Options{Addrs: []string{"r0-10:7400"}})
		fleet.requireServers(client, "r0-1")
		setCutOff(true)
		fleet.requireServers(client, "r1-1")
		time.Sleep(2 * time.Minute)
		fleet.requireServers(client, "r1-1")
		setCutOff(false)
		fleet.requireServers(client, "r0-1")
	})
}

func TestClientThatReachesNoNodeLeavesACutOffRegionThroughItsAddresses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet, setCutOff := startDividedFleet(t)
		for _, node := range fleet.nodes[:4] {
			node.crash()
		}
		client := fleet.connectClient(Options{Addrs: []string{"r0-10:7400", "r1-10:7400"}})
		fleet.requireServers(client, "r0-1")
		setCutOff(true)
		fleet.requireServers(client, "r1-1")
	})
}

func TestClientThatStartsInACutOffRegionReadsElsewhere(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet, setCutOff := startDividedFleet(t)
		setCutOff(true)
		client := fleet.connectClient(Options{Addrs: []string{"r0-10:7400"}})
		fleet.requireServers(client, "r1-1")
		setCutOff(false)
		fleet.requireServers(client, "r0-1")
	})
}

func TestClientOfACutOffRegionUsesNodesIfNoOtherRegionHasAGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet, setCutOff := startDividedFleet(t)
		fleet.gateways[3].crash()
		client := fleet.connectClient(Options{Addrs: []string{"r0-10:7400"}})
		fleet.requireServers(client, "r0-1")
		setCutOff(true)
		fleet.requireServers(client, "r0-1")
		time.Sleep(80 * time.Second)
		fleet.requireServers(client, "r1-")
	})
}
