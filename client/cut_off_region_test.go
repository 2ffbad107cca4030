package client

import (
	"fmt"
	"slices"
	"strings"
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

// startThreeRegionFleet gives each region a node and gatewayCount gateways. After cutOffRegions, only r2 is
// ready and, if dividesDirectory, it and the others list no gateway of each other.
func startThreeRegionFleet(t *testing.T, gatewayCount int, dividesDirectory bool) (fleet *gatewayFleet, cutOffRegions func()) {
	fleet = &gatewayFleet{virtualFleet: startFleet(t, 3, 1)}
	for index := range 3 * gatewayCount {
		fleet.addNode(fmt.Sprint("r", index/gatewayCount), 10+index%gatewayCount)
	}
	fleet.gateways, fleet.keys = fleet.nodes[3:], fleet.putKeys(24)
	fleet.publishPlacement(1, fleet.nodes[:3])
	var isDivided atomic.Bool
	isCutOff := func(node *testNode) bool { return node.GetMember().Region != "r2" }
	for _, node := range fleet.nodes {
		node.server.GetGateways = func() (directory []native.Gateway) {
			for _, gateway := range fleet.gateways {
				if !isDivided.Load() || isCutOff(gateway) == isCutOff(node) {
					directory = append(directory, native.Gateway{Member: gateway.GetMember(), Weight: 100})
				}
			}
			return directory
		}
	}
	return fleet, func() {
		isDivided.Store(dividesDirectory)
		time.Sleep(10 * time.Second)
		for _, node := range fleet.nodes {
			node.SetReady(!isCutOff(node))
		}
	}
}

func TestClientLeavesTwoRegionsThatAreCutOffTogether(t *testing.T) {
	for gatewayCount := 1; gatewayCount <= 3; gatewayCount++ {
		t.Run(fmt.Sprint(gatewayCount, " gateways per region"), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				fleet, cutOffRegions := startThreeRegionFleet(t, gatewayCount, true)
				client := fleet.connectClient(Options{Addrs: []string{"r0-10:7400"}})
				cutOffRegions()
				fleet.requireServers(client, "r2-1")
			})
		})
	}
}

// A client's first two remote gateways are random, and both in r1 for about a fifth of the clients.
func TestClientsTryEachListedRegion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet, cutOffRegions := startThreeRegionFleet(t, 4, false)
		clients := make([]*Client, 30)
		for index := range clients {
			clients[index] = fleet.connectClient(Options{Addrs: []string{"r0-10:7400"}})
		}
		cutOffRegions()
		time.Sleep(10 * time.Second)
		for index, client := range clients {
			if result, err := client.Get(t.Context(), fleet.keys[0]); err != nil || !strings.HasPrefix(result.Node, "r2-1") {
				t.Errorf("client %d: Get = %+v, %v, expected an answer from a gateway of r2", index, result, err)
			}
		}
	})
}

func TestOutageOfEveryRegionCausesBoundedDials(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet, _ := startThreeRegionFleet(t, 4, false)
		client := fleet.connectClient(Options{Addrs: []string{"r0-10:7400"}})
		fleet.requireServers(client, "r0-1")
		for _, node := range fleet.nodes {
			node.SetReady(false)
		}
		time.Sleep(50 * time.Second)
		wasDialed := func(node *testNode) bool { return node.segmentCount.Load() > 0 }
		if slices.ContainsFunc(fleet.nodes[:3], wasDialed) {
			t.Error("a node got a message, expected none within a minute")
		}
		remoteGateways := fleet.gateways[4:]
		if count := len(remoteGateways) - len(slices.DeleteFunc(slices.Clone(remoteGateways), wasDialed)); count < 2 || count > 3 {
			t.Errorf("count of dialed remote gateways = %d, expected 2 or 3", count)
		}
	})
}
