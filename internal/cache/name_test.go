package cache

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/format/wire"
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

// moveName gives the first node's name to a new process at another address, and cuts the former holder off
// from the log, so that it never sees that map, and from its successor unless isReachable.
func (f *testFleet) moveName(isReachable bool) (former, successor *testNode) {
	own := f.backend.placement.Nodes[0]
	former = f.nodes[own.Name]
	isCutOff := func(address rpc.Address) bool {
		return address == backendAddress || !isReachable && address.HostPort == "moved:1"
	}
	f.world.IsBlocked = func(from, to rpc.Address) bool {
		return from.HostPort == own.RPCAddr && isCutOff(to) || isCutOff(from) && to.HostPort == own.RPCAddr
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
		// Its witness in the region never learns of the move either.
		f.nodes["r0-1"].process.Do(func() { f.nodes["r0-1"].log.SetReplicas([]rpc.Address{{Region: "r0", HostPort: "absent"}}) })
		former, successor := f.moveName(false)
		// The controller does this once the test fleet's max_stale of one minute has passed.
		f.backend.env.After(placement.AddClockDrift(time.Minute+placement.FormerHolderMargin), func() {
			f.setRPCAddress("moved:1")
			f.backend.placement.FormerHolders = nil
		})
		var formerCount, successorCount, afterLeaseCount, overlapCount int
		for end := f.world.GetElapsed() + timeout; f.world.GetElapsed() < end; f.run(200 * time.Millisecond) {
			f.write(key)
			if successor.get(key).wait().Status == frontend.StatusOK {
				if successorCount++; len(successor.GetPlacement().FormerHolders) == 0 {
					afterLeaseCount++
				}
			}
			if former.get(key).wait().Status != frontend.StatusOK {
				continue
			}
			if formerCount++; afterLeaseCount > 0 || key == priceKey && successorCount > 0 {
				t.Fatalf("the former holder answered %q after its successor had", key)
			}
			overlapCount += min(successorCount, 1)
		}
		if formerCount == 0 || successorCount == 0 || !successor.IsReady() {
			t.Fatalf("%q has %d answers of the former holder and %d of the successor, expected both and a ready successor", key, formerCount, successorCount)
		}
		if key == catalogKey && (overlapCount == 0 || afterLeaseCount == 0) {
			t.Fatalf("%d answers overlap and %d follow the former lease, expected some of each", overlapCount, afterLeaseCount)
		}
	}
}

func TestSuccessorRevokesTheLeaseOfAReachableHolder(t *testing.T) {
	f := startFleetWithProduct(t, 1)
	// A region's only live node needs no witness.
	f.publishNodes(func(nodes []placement.Node) []placement.Node {
		nodes[1].IsAlive = false
		return nodes
	})
	former, successor := f.moveName(true)
	f.waitUntil(15*time.Second, "the successor is ready", successor.IsReady)
	f.write(catalogKey)
	f.run(time.Second)
	successor.get(catalogKey).expectValue(2, false)
	former.get(catalogKey).expectStatus(frontend.StatusRefused)
}

func TestRevocationVoidsOnlyItsHoldersEarlierHeads(t *testing.T) {
	f := startFleet(t, 1)
	node, logID := f.nodes["r0-0"], f.backend.logID
	node.process.Do(func() {
		node.lease.HandleRevocation(&wire.NameRevocation{Holder: wire.NameHolder{Name: "other", RPCAddr: "r0-0"}, LogID: logID})
		if !node.lease.IsHeld() {
			t.Error("the revocation of another name ended the lease")
		}
		node.lease.HandleRevocation(&wire.NameRevocation{Holder: node.GetMember().GetHolder(), LogID: logID})
		if node.lease.Renew(logID, node.process.Now().Add(-time.Millisecond)); node.lease.IsHeld() {
			t.Error("a head query from before the revocation renewed the lease")
		}
	})
	f.waitUntil(time.Second, "the log renews the lease", node.lease.IsHeld)
}

func TestLongLeaseEndsWithTheBoundInTheMap(t *testing.T) {
	f := startFleetWithProduct(t, 1)
	f.setRPCAddress("r0-0")
	f.backend.placement.LongestLease = placement.NameLease + time.Second
	f.run(time.Second)
	expectStaleAfterShortLease(f, false, func() {})
}

func TestNodeOfAReplacementLogReportsEarlierLeasesAndKeepsItsIdentity(t *testing.T) {
	f := startFleetWithProduct(t, 1)
	f.backend.replaceLog()
	f.setRPCAddress("r0-0")
	f.backend.placement.FormerHolders = []placement.FormerHolder{{RPCAddr: "*", Epoch: 1}}
	countReportedHolders := func() (count int) {
		for _, consumer := range f.backend.consumers {
			count += len(consumer.heartbeat.EarlierLeases.Holders)
		}
		return count
	}
	f.run(time.Second)
	node := f.nodes["r0-0"]
	if node.get(catalogKey).expectValue(1, false); node.GetIdentity() != "r0-0@r0-0" || countReportedHolders() != 4 {
		t.Fatalf("identity is %q with %d reported holders, expected the qualified name and 2 from each node", node.GetIdentity(), countReportedHolders())
	}
	f.setRPCAddress("r0-0")
	f.backend.placement.FormerHolders = nil
	if f.run(placement.NameLease); node.GetIdentity() != "r0-0@r0-0" || countReportedHolders() != 0 {
		t.Fatalf("identity is %q with %d reported holders, expected the same identity and none", node.GetIdentity(), countReportedHolders())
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

func TestExpiryOfTheLaterOfTwoFormerHoldersStartsNoWait(t *testing.T) {
	f := startFleetWithProduct(t, 1)
	holders := []placement.FormerHolder{{Name: "r0-0", RPCAddr: "first:1", Epoch: 1}, {Name: "r0-0", RPCAddr: "second:1", Epoch: 2}}
	f.setRPCAddress("r0-0")
	f.backend.placement.FormerHolders = holders
	f.run(15 * time.Second)
	f.setRPCAddress("r0-0")
	f.backend.placement.FormerHolders = holders[:1]
	f.run(time.Second)
	f.nodes["r0-0"].get(catalogKey).expectValue(1, false)
}

// A lagging replica can send a map from before the name's former holder joined.
func TestNodeThatNeverHadItsNameWaitsForIt(t *testing.T) {
	f := startFleet(t, 1)
	f.nodes["r0-0"].process.Kill()
	node := f.startNode("r0-0", vfs.NewMem())
	f.publishNodes(func(nodes []placement.Node) []placement.Node {
		nodes[0].Name = "other"
		return nodes
	})
	f.publishNodes(func(nodes []placement.Node) []placement.Node {
		nodes[0].Name, nodes[0].RPCAddr = "r0-0", "holder:1"
		return nodes
	})
	f.setRPCAddress("r0-0")
	f.waitUntil(5*time.Second, "the node is ready", node.IsReady)
}

func TestRestartedNodeWaitsOnlyForUnexpiredShortLease(t *testing.T) {
	const handoverEpoch = 2
	f := startFleetWithProduct(t, 1)
	publishExpiry := func(epoch uint64) {
		f.setRPCAddress("r0-0")
		f.backend.placement.FormerHolders = []placement.FormerHolder{{Name: "r0-0", RPCAddr: "former:1", Epoch: handoverEpoch}}
		f.backend.placement.ShortLeaseExpiredEpoch = epoch
		f.run(time.Second)
	}
	restartNode := func() *testNode {
		f.nodes["r0-0"].process.Kill()
		node := f.startNode("r0-0", vfs.NewMem())
		f.run(time.Second)
		return node
	}
	publishExpiry(handoverEpoch - 1)
	node := restartNode()
	node.get(catalogKey).expectStatus(frontend.StatusRefused)
	publishExpiry(handoverEpoch)
	node.get(catalogKey).expectValue(1, false)
	restartNode().get(catalogKey).expectValue(1, false)
}
