package cache

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/cache/fill"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/network/rpc"
)

func TestRegionBypassesOwnerWithoutLog(t *testing.T) {
	for _, regionCount := range []int{1, 3} {
		f := startFleetWithProduct(t, regionCount)
		f.backend.withoutHeads = []string{"r0-0"}
		f.stopRecords("r0-0")
		f.writeUnseen(priceKey)
		f.run(15 * time.Second)
		f.nodes["r0-1"].get(priceKey).expectFresh(2, frontend.SourceOrigin)
	}
}

func TestBypassedOwnerSuppliesStaleEntryUnlessItIsReplaced(t *testing.T) {
	f := startFleetWithProduct(t, 1)
	node := f.nodes["r0-1"]
	f.backend.withoutHeads, f.backend.refusesFetches, f.backend.originLatency = []string{"r0-0"}, true, 100*time.Millisecond
	f.stopRecords("r0-0")
	f.run(3 * time.Second)
	node.get(catalogKey).expectValue(1, true)

	read := node.get(catalogKey)
	f.run(50 * time.Millisecond)
	editMessages(f, func(reply *wire.WriteReply) { reply.IsRewritten = true })
	node.start(frontend.Request{Operation: frontend.OperationSet, Key: []byte(catalogKey), Value: []byte("v2")}).expectStatus(frontend.StatusOK)
	read.expectStatus(frontend.StatusRefused)
}

// restartWithoutAdmission restarts the nodes with an admission address at which nothing listens.
func (f *testFleet) restartWithoutAdmission(names ...string) {
	f.admission = rpc.Address{Region: "r0", HostPort: "absent"}
	for _, name := range names {
		f.startNode(name, vfs.NewMem())
	}
	f.run(3 * time.Second)
}

func TestOwnerWithoutAdmissionBlocksNoMiss(t *testing.T) {
	f := startFleet(t, 1)
	f.writeUnseen(priceKey)
	f.writeUnseen(catalogKey)
	f.restartWithoutAdmission("r0-0")
	f.nodes["r0-1"].get(priceKey).expectFresh(1, frontend.SourceOrigin)
	f.nodes["r0-0"].get(catalogKey).expectFresh(1, frontend.SourceOrigin)
	f.nodes["r0-0"].get(catalogKey).expectFresh(1, frontend.SourceLocal)
	f.expectOriginReads(2)
}

func TestMissIsRefusedAtOnceIfNoNodeReachesAdmission(t *testing.T) {
	f := startFleet(t, 2)
	names := []string{"r0-0", "r0-1", "r1-0", "r1-1"}
	f.restartWithoutAdmission(names...)
	for _, name := range names {
		if read := f.nodes[name].get(priceKey).wait(); read.Reason != fill.ReasonNoAdmission || read.latency > 500*time.Millisecond {
			t.Errorf("%s: reason = %q after %v, expected %q within 500ms", name, read.Reason, read.latency, fill.ReasonNoAdmission)
		}
	}
}
