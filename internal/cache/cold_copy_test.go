package cache

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/placement"
)

// refilledKeyCount entries take several chunks.
const refilledKeyCount = 5000

// startRefilledFleet returns a fleet whose nodes have restarted empty while r2-0 is down, and have since cached keys.
func startRefilledFleet(t *testing.T) *testFleet {
	f := startFleet(t, 3)
	f.blockInput("r2-0")
	f.startNode("r0-0", vfs.NewMem())
	f.startNode("r1-0", vfs.NewMem())
	f.run(3 * time.Second)
	for index := range refilledKeyCount {
		f.write(fmt.Sprint(priceKey, index))
	}
	f.run(time.Second)
	return f
}

func (n *testNode) expectRefilledKeys() {
	n.fleet.Helper()
	for index := range refilledKeyCount {
		n.get(fmt.Sprint(priceKey, index)).expectFresh(1, frontend.SourceLocal)
	}
}

func TestRefilledNodeDonatesWhileThirdOwnerIsDown(t *testing.T) {
	f := startRefilledFleet(t)
	for _, name := range []string{"r0-0", "r1-0"} {
		node := f.startNode(name, vfs.NewMem())
		f.run(3 * time.Second)
		node.expectRefilledKeys()
		if node.isWarm() {
			t.Fatalf("%s is warm, expected it to wait for the copy of r2-0", name)
		}
	}
}

func TestSuccessorCopiesRefilledOwnerBeforeItTakesOver(t *testing.T) {
	f := startRefilledFleet(t)
	f.startNode("r1-0", vfs.NewMem())
	f.assign(0, 1)
	f.waitUntil(5*time.Second, "the successor can take over", func() bool {
		transfer := f.nodes["r0-1"].warmer.recipient.GetTransfer(pricePartition)
		return transfer != nil && transfer.HasNoWarmDonor()
	})
	if entryCount := f.nodes["r0-1"].partitions.store.GetStats().EntryCount; entryCount != refilledKeyCount {
		t.Fatalf("entry count = %d, expected %d", entryCount, refilledKeyCount)
	}
	f.assign(1, placement.NoNode)
	f.run(time.Second)
	f.nodes["r0-1"].expectRefilledKeys()
}
