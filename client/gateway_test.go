package client

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/native"
	"example.com/lodestar/internal/placement"
)

// gatewayFleet has two regions of two nodes, and the gateways r0-10, r0-11, r0-12 and r1-10.
type gatewayFleet struct {
	*virtualFleet
	gateways []*testNode
	weights  [4]atomic.Uint32
	keys     []string
}

func startGatewayFleet(t *testing.T) *gatewayFleet {
	f := &gatewayFleet{virtualFleet: startFleet(t, 2, 2)}
	for index := range f.weights {
		f.addNode(fmt.Sprint("r", index/3), 10+index%3)
		f.weights[index].Store(100)
	}
	f.gateways, f.keys = f.nodes[4:], f.putKeys(24)
	f.publishPlacement(1, f.nodes[:4])
	for _, node := range f.nodes {
		node.server.GetGateways = f.listGateways
	}
	return f
}

func (f *gatewayFleet) listGateways() (directory []native.Gateway) {
	for index, gateway := range f.gateways {
		if _, alive := gateway.getContexts(); alive.Err() == nil {
			directory = append(directory, native.Gateway{Member: gateway.GetMember(), Weight: uint16(f.weights[index].Load())})
		}
	}
	return directory
}

func (f *virtualFleet) listConnected() (connected []*testNode) {
	for _, node := range f.nodes {
		if node.bufferLimit.GetUsedBytes() > 0 {
			connected = append(connected, node)
		}
	}
	return connected
}

// readPages reads a page per spacing, each within freshLimit, and returns how many each server answered.
func readPages(t *testing.T, client *Client, keys []string, spacing, duration time.Duration) (countByServer map[string]int, slowest time.Duration) {
	var readers sync.WaitGroup
	var mutex sync.Mutex
	countByServer = map[string]int{}
	for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(spacing) {
		readers.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), freshLimit)
			defer cancel()
			startedAt := time.Now()
			results, err := client.MGet(ctx, keys)
			if err != nil {
				t.Errorf("MGet error = %v, expected an answer within %v", err, freshLimit)
			}
			mutex.Lock()
			defer mutex.Unlock()
			countByServer[results[0].Node]++
			slowest = max(slowest, time.Since(startedAt))
		})
	}
	readers.Wait()
	return countByServer, slowest
}

func (f *gatewayFleet) requireServers(client *Client, expectedPrefix string) map[string]int {
	f.t.Helper()
	readPages(f.t, client, f.keys, 10*time.Millisecond, 2*settleTime)
	counts, _ := readPages(f.t, client, f.keys, 10*time.Millisecond, time.Second)
	for server := range counts {
		if !strings.HasPrefix(server, expectedPrefix) || len(server) != len(expectedPrefix)+1 {
			f.t.Fatalf("page counts = %v, expected only servers named %s and a digit", counts, expectedPrefix)
		}
	}
	return counts
}

func TestSmallClientUsesTwoGatewaysAndOneMessagePerPage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := startGatewayFleet(t)
		client := fleet.connectClient(Options{})
		fleet.requireServers(client, "r0-1")
		time.Sleep(time.Minute)
		connected := fleet.listConnected()
		if len(connected) != 2 {
			t.Fatalf("connection count = %d, expected 2", len(connected))
		}
		if count := connected[0].segmentCount.Load() + connected[1].segmentCount.Load(); count > 535 {
			t.Errorf("message count = %d for 500 pages and an idle minute, expected at most 535", count)
		}
		if count := fleet.nodes[1].segmentCount.Load(); count != 0 {
			t.Errorf("a node that is no seed got %d messages, expected 0", count)
		}
		fleet.requireServers(fleet.connectClient(Options{BypassesGateways: true}), "r0-")
	})
}

func TestPagesFollowGatewayWeights(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := startGatewayFleet(t)
		fleet.gateways[2].crash()
		client := fleet.connectClient(Options{Addrs: []string{"r0-10:7400"}})
		fleet.weights[0].Store(25)
		if counts := fleet.requireServers(client, "r0-1"); counts["r0-10"] < 18 || counts["r0-10"] > 22 {
			t.Errorf("page counts = %v, expected a fifth on r0-10", counts)
		}
	})
}

func TestReadsSurviveGatewayFaults(t *testing.T) {
	for name, inject := range map[string]func(*testNode){
		"killed": func(n *testNode) { n.crash() }, "paused": func(n *testNode) { n.isPaused.Store(true) },
		"shut down": func(n *testNode) { n.shutDown() }, "not ready": func(n *testNode) { n.SetReady(false) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				fleet := startGatewayFleet(t)
				client := fleet.connectClient(Options{})
				time.Sleep(settleTime)
				failed := fleet.listConnected()[0]
				inject(failed)
				if counts := fleet.requireServers(client, "r0-1"); len(counts) != 2 || counts[failed.name] > 0 {
					t.Errorf("page counts = %v, expected both gateways other than %s", counts, failed.name)
				}
			})
		})
	}
}

func TestClientFallsBackToOtherGatewaysThenNodesAndReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := startGatewayFleet(t)
		client := fleet.connectClient(Options{})
		for _, gateway := range fleet.gateways[:3] {
			gateway.crash()
		}
		fleet.requireServers(client, "r1-1")
		fleet.gateways[3].crash()
		fleet.requireServers(client, "r0-")
		fleet.gateways[1].start()
		fleet.requireServers(client, "r0-1")
		if count := len(fleet.listConnected()); count != 1 {
			t.Errorf("connection count = %d, expected only that of the gateway", count)
		}
	})
}

func TestClientFindsGatewaysThatStartLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := startGatewayFleet(t)
		for _, gateway := range fleet.gateways[:3] {
			gateway.crash()
		}
		client := fleet.connectClient(Options{})
		fleet.requireServers(client, "r0-")
		fleet.gateways[0].start()
		fleet.requireServers(client, "r0-1")
	})
}

func TestSilentGatewaysCauseNoDialsToNodesAtFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := startGatewayFleet(t)
		client := fleet.connectClient(Options{Timeout: 5 * time.Second})
		for _, gateway := range fleet.gateways {
			gateway.isPaused.Store(true)
		}
		wait := startAsync(func() (Result, error) { return client.Get(t.Context(), fleet.keys[0]) })
		time.Sleep(2500 * time.Millisecond)
		if count := fleet.nodes[1].segmentCount.Load(); count != 0 {
			t.Errorf("a node got %d messages within 2.5 s, expected 0", count)
		}
		if result, err := wait(); err != nil || len(result.Node) != len("r0-0") {
			t.Errorf("Get = %+v, %v, expected an answer from a node", result, err)
		}
	})
}

func TestNoReadIsRefusedWhenEveryGatewayDiesAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := startGatewayFleet(t)
		client, key := fleet.connectClient(Options{}), fleet.putKeys(1)[0]
		time.Sleep(settleTime)
		for _, gateway := range fleet.gateways {
			gateway.crash()
		}
		for range 100 {
			if _, err := client.Get(t.Context(), key); err != nil {
				t.Fatal(err)
			}
		}
	})
}

func TestReadsOfAShardAvoidAGatewayThatCannotServeIt(t *testing.T) {
	for _, code := range []frontend.RefusalCode{frontend.RefusalNoRoute, frontend.RefusalStarting} {
		synctest.Test(t, func(t *testing.T) {
			sharded := startShardedFleet(t)
			f := &gatewayFleet{virtualFleet: sharded.virtualFleet, keys: sharded.keys[:]}
			for index := range 2 {
				f.addNode("r0", 10+index)
				f.weights[index].Store(100)
			}
			f.gateways = f.nodes[len(f.nodes)-2:]
			for _, node := range f.nodes {
				node.server.GetGateways = f.listGateways
				node.server.GetShardPlacement = func(index int) *placement.Map { return sharded.maps[index].Load() }
			}
			var refusedCount atomic.Int64
			f.gateways[0].SetInterceptor(func(request *frontend.Request) (frontend.Result, bool) {
				isRefused := string(request.Key) == f.keys[1]
				if isRefused {
					refusedCount.Add(1)
				}
				return frontend.Result{Status: frontend.StatusRefused, Code: code}, isRefused
			})
			countByServer, _ := readPages(t, f.connectClient(Options{}), f.keys, 10*time.Millisecond, 3*time.Second)
			if count := refusedCount.Load(); count == 0 || count > 10 || countByServer[f.gateways[0].name] < 100 {
				t.Errorf("%v: the gateway refused %d reads and another shard was read from %v, expected 1 to 10 and both gateways", code, count, countByServer)
			}
		})
	}
}
