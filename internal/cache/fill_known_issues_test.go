package cache

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/placement"
	"example.com/lodestar/internal/verify/knownissue"
	"example.com/lodestar/internal/verify/testsize"
)

func TestSlowFillSurvivesOneEarlyWrite(t *testing.T) {
	f := startFleet(t, 1)
	f.writeUnseen(priceKey)
	f.run(time.Second)
	f.backend.originLatency = 600 * time.Millisecond
	read := f.nodes["r0-0"].get(priceKey)
	f.run(100 * time.Millisecond)
	f.writeUnseen(priceKey)
	expectKnownRefusal(t, read)
}

func TestAdmittedMissIsAnsweredWhileTheBudgetIsExhausted(t *testing.T) {
	f := startFleet(t, 1)
	f.writeUnseen(priceKey)
	owner := f.nodes["r0-0"]
	f.backend.originLatency = 220 * time.Millisecond
	admitted := owner.get(priceKey)
	f.run(10 * time.Millisecond)
	f.backend.originLatency, f.backend.refusesFetches = 0, true
	owner.get(catalogKey).expectStatus(frontend.StatusRefused)
	expectKnownRefusal(t, admitted)
}

func expectKnownRefusal(t *testing.T, read *call) {
	t.Helper()
	var symptom error
	if result := read.wait(); result.Status == frontend.StatusRefused {
		symptom = errors.New(result.Reason)
	}
	knownissue.ExpectFailure(t, symptom)
}

func TestRestartedRegionDoesNotWaitForAnOwnerThatIsBehindTheLog(t *testing.T) {
	f := startFleet(t, 2)
	f.writeUnseen(priceKey)
	f.nodes["r1-0"].get(priceKey).expectFresh(1, frontend.SourceOrigin)
	f.stopRecords("r1-0")
	f.writeUnseen(priceKey)
	f.run(3 * time.Second)
	node := f.startNode("r0-0", vfs.NewMem())
	f.waitUntil(2*time.Second, "ready", node.IsReady)
	expectKnownRefusal(t, node.get(priceKey))
}

// A starting node dials the owners of other nodes' partitions from a queue. TCP, TLS and the first ping take three round trips of 200 ms.
func TestRestartedRegionAwaitsTheHandshakeOfAWarmOwner(t *testing.T) {
	testsize.SkipIfShort(t)
	const roundTrip, entryCount = 200 * time.Millisecond, 100
	f := startWideFleet(t)
	f.fillWideDonors(entryCount)
	next := *f.backend.placement
	next.Epoch++
	next.Nodes = append(slices.Clone(next.Nodes), placement.Node{Member: wire.Member{Name: "r1-1", Region: "r1", RPCAddr: "r1-1"}, IsAlive: true})
	f.backend.placement = &next
	f.run(5 * time.Second)
	f.nodes[wideRecipient].process.Kill()
	for partition := range widePartitionCount {
		f.nodes[fmt.Sprintf("r2-%d", partition)].process.Pause()
	}
	f.world.GetDelay = func(from, to rpc.Address) time.Duration {
		if from.Region == to.Region || from == backendAddress || to == backendAddress {
			return time.Millisecond
		}
		return roundTrip / 2
	}
	dialCount := f.world.DialCount
	f.world.GetSendDelay = func(from rpc.Address, _ int) time.Duration {
		isHandshake := f.world.DialCount > dialCount && from.Region == "r1"
		if dialCount = f.world.DialCount; isHandshake {
			return 2 * roundTrip
		}
		return 0
	}
	node := f.startNode("r1-1", vfs.NewMem())
	countOriginReads := func() int {
		earlierCount := f.backend.originReadCount
		for item := range entryCount {
			node.get(fmt.Sprintf("catalog:{%d}", item))
		}
		f.run(5 * time.Second)
		return f.backend.originReadCount - earlierCount
	}
	f.waitUntil(5*time.Second, "ready", node.IsReady)
	var symptom error
	if count := countOriginReads(); count > 0 {
		symptom = fmt.Errorf("%d origin reads for keys that r0 holds, expected 0", count)
	}
	if count := countOriginReads(); count > 0 {
		t.Errorf("%d origin reads once the node has its links, expected 0", count)
	}
	knownissue.ExpectFailure(t, symptom)
}
