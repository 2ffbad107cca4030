package cache

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/placement"
)

// setRPCAddress publishes a map in which the first node has address.
func (f *testFleet) setRPCAddress(address string) {
	next := *f.backend.placement
	next.Epoch++
	next.Nodes = slices.Clone(next.Nodes)
	next.Nodes[0].RPCAddr = address
	f.backend.placement = &next
}

func TestNodeWithoutItsNameIsNotReady(t *testing.T) {
	f := startFleet(t, 1)
	own := f.backend.placement.Nodes[0]
	f.nodes[own.Name].process.Kill()
	node := f.startNode(own.Name, f.nodes[own.Name].disk)
	f.setRPCAddress("holder:1")
	f.run(5 * time.Second)
	if err := node.CheckReady(); err == nil || !strings.Contains(err.Error(), "holder:1") {
		t.Fatalf("readiness = %v, expected an error that names the holder", err)
	}
	f.setRPCAddress(own.RPCAddr)
	f.waitUntil(5*time.Second, "the node is ready", func() bool { return node.CheckReady() == nil })
}

// moveName gives the first node's name to a new process at another address, and
// cuts the former holder off from the log, so that it never sees that map.
func (f *testFleet) moveName() (former, successor *testNode) {
	own := f.backend.placement.Nodes[0]
	former = f.nodes[own.Name]
	f.world.IsBlocked = func(from, to rpc.Address) bool {
		return from.HostPort == own.RPCAddr && to == backendAddress || from == backendAddress && to.HostPort == own.RPCAddr
	}
	f.setRPCAddress("moved:1")
	f.backend.placement.FormerHolders = []placement.FormerHolder{{Name: own.Name, RPCAddr: own.RPCAddr, Epoch: f.backend.placement.Epoch}}
	return former, f.startNode(own.Name, vfs.NewMem())
}

// The former holder still gets fresh values from another region, or serves marked-stale ones.
func TestTwoProcessesNeverAnswerUnderOneName(t *testing.T) {
	for key, timeout := range map[string]time.Duration{priceKey: 15 * time.Second, catalogKey: 80 * time.Second} {
		f := startFleet(t, 2)
		f.write(key)
		f.run(time.Second)
		former, successor := f.moveName()
		// The controller does this once the test fleet's max_stale of one minute has passed.
		f.backend.env.After(placement.AddClockDrift(time.Minute+placement.FormerHolderMargin), func() {
			f.setRPCAddress("moved:1")
			f.backend.placement.FormerHolders = nil
		})
		var formerCount, successorCount int
		for end := f.world.GetElapsed() + timeout; f.world.GetElapsed() < end; f.run(200 * time.Millisecond) {
			f.write(key)
			if successor.get(key).wait().Status == frontend.StatusOK {
				successorCount++
			}
			if former.get(key).wait().Status != frontend.StatusOK {
				continue
			}
			if formerCount++; successorCount > 0 {
				t.Fatalf("the former holder answered %q after its successor had", key)
			}
		}
		if formerCount == 0 || successorCount == 0 || !successor.IsReady() {
			t.Fatalf("%q has %d answers of the former holder and %d of the successor, expected both and a ready successor", key, formerCount, successorCount)
		}
	}
}

func TestNodeWithoutLeaseReturnsNoVersion(t *testing.T) {
	f := startFleet(t, 2)
	node := f.nodes["r0-0"]
	f.write(priceKey)
	f.run(time.Second)
	receivedAt := node.process.Now()
	f.backend.withoutHeads = []string{"r0-0"}
	f.run(placement.NameLease - 500*time.Millisecond)
	f.backend.writeDelay = 700 * time.Millisecond
	node.setPrice().expectStatus(frontend.StatusUnknown)
	node.setPrice().expectStatus(frontend.StatusRefused)

	// A reader that was paused since receivedAt finds a version from after the lease.
	f.write(priceKey)
	f.run(100 * time.Millisecond)
	var results [1]frontend.Result
	if node.NewLocalReader().ReadLocal(receivedAt, [][]byte{[]byte(priceKey)}, results[:]); results[0].Status != frontend.StatusPending {
		t.Fatalf("result = %+v, expected no hit", results[0])
	}

	read := node.get(priceKey)
	f.run(300 * time.Millisecond)
	f.backend.withoutHeads = nil
	read.expectValue(3, false)
}

func TestUnlistedNodeDoesNotRenewItsLease(t *testing.T) {
	f := startFleet(t, 1)
	f.write(priceKey)
	f.setRPCAddress("r0-0")
	f.backend.placement.Nodes[1].Name = "other"
	f.run(placement.NameLease + time.Second)
	f.nodes["r0-1"].get(priceKey).expectStatus(frontend.StatusRefused)
}

func TestSuccessorServesNoStaleValueFromBeforeTheHandover(t *testing.T) {
	f := startFleet(t, 1)
	f.write(catalogKey)
	f.run(time.Second)
	node := f.nodes["r0-0"]
	f.backend.withoutHeads, f.backend.refusesFetches = []string{"r0-0"}, true
	f.run(placement.NameLease + time.Second)
	node.get(catalogKey).expectValue(1, true)
	// Consecutive maps show that the name has not moved, as while a database that the log follows is down.
	f.setRPCAddress("r0-0")
	f.run(100 * time.Millisecond)
	node.get(catalogKey).expectValue(1, true)
	// Another process may have had the name in a map that the node has missed.
	f.setRPCAddress("moved:1")
	f.setRPCAddress("r0-0")
	f.run(100 * time.Millisecond)
	node.get(catalogKey).expectStatus(frontend.StatusRefused)
}

// Epochs of different logs are unrelated, so consecutive ones may enclose a handover.
func TestMapOfAnotherLogDoesNotShowThatTheNameWasKept(t *testing.T) {
	f := startFleetWithProduct(t, 1)
	node := f.nodes["r0-0"]
	f.backend.withoutHeads, f.backend.refusesFetches = []string{"r0-0"}, true
	f.run(placement.NameLease + time.Second)
	node.get(catalogKey).expectValue(1, true)
	f.backend.replaceLog()
	f.setRPCAddress("r0-0")
	f.run(100 * time.Millisecond)
	node.get(catalogKey).expectStatus(frontend.StatusRefused)
}

func TestDrainingNodeHasOnlyTheShortLease(t *testing.T) {
	f := startFleet(t, 1)
	f.write(catalogKey)
	f.run(time.Second)
	node := f.nodes["r0-0"]
	f.backend.withoutHeads, f.backend.refusesFetches = []string{"r0-0"}, true
	f.run(placement.NameLease)
	node.get(catalogKey).expectValue(1, true)
	node.process.Do(node.BeginDrain)
	node.get(catalogKey).expectStatus(frontend.StatusRefused)
}
