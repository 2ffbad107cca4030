package client

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/placement"

	"example.com/lodestar/internal/frontend/native"
)

// startFleetWithMaplessGateways has gateways that, like real ones, give a map only for a shard map query.
func startFleetWithMaplessGateways(t *testing.T) *gatewayFleet {
	fleet := startGatewayFleet(t)
	for _, gateway := range fleet.gateways {
		gateway.SetPlacement(nil)
		gateway.server.GetShardPlacement = func(int) *placement.Map { return fleet.nodes[0].GetPlacement() }
	}
	return fleet
}

func crashAll(nodes []*testNode) {
	for _, node := range nodes {
		node.crash()
	}
}

func TestGatewayAddressLeadsToTheCurrentNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := startFleetWithMaplessGateways(t)
		fleet.addNode("r0", 2)
		client := fleet.connectClient(Options{Addrs: []string{"r0-10:7400"}})
		fleet.nodes[0].SetPlacement(newPlacement(2, fleet.nodes[8:]))
		crashAll(fleet.nodes[:4])
		time.Sleep(6 * time.Minute)
		crashAll(fleet.gateways[:3])
		time.Sleep(2 * time.Minute)
		requireAnswerFrom(t, client, fleet.keys[0], "r0-2")
	})
}

func TestClientThatReachesOnlyALoadBalancerUsesIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := startFleetWithMaplessGateways(t)
		fleet.byAddress.Clear()
		fleet.byAddress.Store("balancer:7400", fleet.gateways[0])
		client := fleet.connectClient(Options{Addrs: []string{"balancer:7400"}})
		for range 3 {
			requireAnswerFrom(t, client, fleet.keys[0], "r0-10")
			time.Sleep(time.Minute)
		}
	})
}

func TestUnreadyLocalGatewaysDoNotKeepTheClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := startGatewayFleet(t)
		client := fleet.connectClient(Options{})
		for _, gateway := range fleet.gateways[:3] {
			gateway.SetReady(false)
		}
		time.Sleep(2 * time.Minute)
		fleet.requireServers(client, "r1-1")
		laterClient := fleet.connectClient(Options{})
		time.Sleep(settleTime)
		fleet.requireServers(laterClient, "r1-1")
	})
}

func TestClientWithoutConnectionsUsesAGatewayInAddrs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := startFleetWithMaplessGateways(t)
		crashAll(fleet.nodes)
		fleet.gateways[0].start()
		client := fleet.connectClient(Options{Addrs: []string{"r0-10:7400", "r0-11:7400"}})
		fleet.gateways[0].crash()
		fleet.nodes[0].SetPlacement(nil)
		fleet.gateways[1].start()
		time.Sleep(2 * settleTime)
		requireAnswerFrom(t, client, fleet.keys[0], "r0-11")
	})
}

func TestProcessAtADeadNodesAddressIsNotItsOwner(t *testing.T) {
	for _, name := range []string{"other", "r0-1"} {
		synctest.Test(t, func(t *testing.T) {
			fleet := startFleet(t, 1, 2)
			key, member := fleet.putKey("price", fleet.nodes[1], "1"), fleet.nodes[1].GetMember()
			client := fleet.connectClient(Options{})
			member.Name = name
			foreign := newTestNode(member)
			defer foreign.crash()
			refuseAll(foreign, nil, frontend.RefusalWrongShard)
			fleet.byAddress.Store(member.RESPAddr, foreign)
			fleet.nodes[1].crash()
			time.Sleep(settleTime)
			for range 3 {
				requireAnswerFrom(t, client, key, "r0-0")
			}
			if count := foreign.GetCounts().SubmittedRequests; count > 1 || name == "other" && count > 0 {
				t.Errorf("process %q got %d requests, expected none, or one if it has the node's name", name, count)
			}
		})
	}
}

func TestNewWaitsForTheMapsOfOtherShards(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := startShardedFleet(t)
		delayed := fleet.maps[1].Swap(nil)
		time.AfterFunc(300*time.Millisecond, func() { fleet.maps[1].Store(delayed) })
		requireAnswerFrom(t, fleet.connectClient(Options{}), fleet.keys[1], "r0-1")
	})
}

func TestNewSucceedsBesideASilentAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := startFleet(t, 1, 2)
		fleet.nodes[0].isPaused.Store(true)
		client := fleet.connectClient(Options{Addrs: []string{"r0-0:7400", "r0-1:7400"}, Timeout: 300 * time.Millisecond})
		requireAnswerFrom(t, client, fleet.putKey("price", fleet.nodes[1], "1"), "r0-1")
	})
}

func TestClientOfGatewaysReachesALiveShardWithoutTheFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := startShardedFleet(t)
		fleet.addNode("r0", 10)
		gateway := fleet.nodes[len(fleet.nodes)-1]
		gateway.server.GetShardPlacement = fleet.nodes[0].server.GetShardPlacement
		gateway.server.GetGateways = func() []native.Gateway { return []native.Gateway{{Member: gateway.GetMember(), Weight: 1}} }
		client := fleet.connectClient(Options{Addrs: []string{"r0-10:7400"}})
		time.Sleep(5 * time.Second)
		crashAll(append(fleet.listNodes(0), gateway))
		time.Sleep(2 * time.Minute)
		requireAnswerFrom(t, client, fleet.keys[1], "r0-1")
	})
}

func TestUnreadyAddressWithoutAMapDoesNotKeepTheClient(t *testing.T) {
	for name, isOtherLate := range map[string]bool{"the other is ready": false, "the other starts later": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				fleet := startFleet(t, 1, 2)
				key := fleet.putKey("price", fleet.nodes[1], "1")
				fleet.nodes[0].SetPlacement(nil)
				fleet.nodes[0].SetReady(false)
				refuseAll(fleet.nodes[0], []string{key}, RefusalNoHead)
				if isOtherLate {
					fleet.nodes[1].crash()
				}
				client := fleet.connectClient(Options{Addrs: []string{"r0-0:7400", "r0-1:7400"}})
				if isOtherLate {
					fleet.nodes[1].start()
					time.Sleep(3 * time.Second)
				}
				requireAnswerFrom(t, client, key, "r0-1")
			})
		})
	}
}

func TestClientLeavesUnreadyGatewaysOnlyForReadyNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := startFleetWithMaplessGateways(t)
		client := fleet.connectClient(Options{Addrs: []string{"r0-10:7400"}})
		for _, process := range fleet.nodes {
			process.SetReady(false)
		}
		for range 30 {
			time.Sleep(7 * time.Second)
			if count := len(slices.DeleteFunc(fleet.listConnected(), func(n *testNode) bool { return slices.Contains(fleet.gateways, n) })); count > 1 {
				t.Fatalf("the client is connected to %d unready nodes, expected at most 1", count)
			}
		}
		for _, node := range fleet.nodes[:4] {
			node.SetReady(true)
		}
		time.Sleep(30 * time.Second)
		requireAnswerFrom(t, client, fleet.keys[0], fleet.getOwnerName("r0", fleet.keys[0]))
	})
}

// A new log restarts the epochs, and a node that cannot reach it keeps the old log's map.
func TestUnreadyNodeWithAHigherEpochHidesNoNewNode(t *testing.T) {
	for name, overlap := range map[string]time.Duration{"from a known node": 2 * time.Second, "from an address": 0} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				fleet := startFleet(t, 1, 3)
				isolated, stopped, added := fleet.nodes[0], fleet.nodes[1], fleet.nodes[2]
				key := fleet.putKey("price", added, "1")
				fleet.publishPlacement(9, fleet.nodes[:2])
				client := fleet.connectClient(Options{Addrs: []string{"r0-0:7400", "r0-2:7400"}})
				isolated.SetReady(false)
				stopped.SetPlacement(newPlacement(1, fleet.nodes[2:]))
				added.SetPlacement(stopped.GetPlacement())
				time.Sleep(overlap)
				stopped.crash()
				time.Sleep(11*time.Second - 5*overlap)
				requireAnswerFrom(t, client, key, added.name)
			})
		})
	}
}
