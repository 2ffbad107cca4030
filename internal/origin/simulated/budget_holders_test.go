package simulated

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend/writelink"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/rowstore"
)

// No admission server has run since the lowering, but the log's replicas have.
func TestRestoreOfOriginAndLogKeepsALoweredBudget(t *testing.T) {
	h := startHarness(t, nil)
	oldDisk, oldHead := h.fs.CrashClone(vfs.CrashCloneCfg{}), h.log.head
	isSaved := h.lowerBudget()
	h.waitUntil(time.Second, "the lowering was in the log", func() bool { return *isSaved && !h.origin.GetStatus(false).Origin.IsBudgetAwaitingLog })
	if h.log.head == oldHead {
		t.Fatalf("the log's head is still %v, expected the lowering's record", oldHead)
	}
	h.stopOrigin()
	h.fs, h.log.head, h.log.headEpoch = oldDisk, oldHead, 0
	h.startOrigin()
	h.startClient().joinShares(0, 1).expectPermitCount(100)
}

// createLog does what lodestar create-log --budget does for the stopped origin.
func (h *harness) createLog(budget int) {
	start, err := rowstore.BindLog(h.fs, testDirectory, testLogID+2)
	requireNoError(h.t, err)
	requireNoError(h.t, rowstore.AccessSettings(h.fs, testDirectory, 0, func(store origin.SettingsStore) error {
		return origin.SetStoredBudget(store, 0, h.options.Budget, budget, h.options.GetWallTime())
	}))
	h.restoreBackup(h.fs, keyspace.Offset{LogID: testLogID + 2, Index: start})
}

func TestRestoreOfAnEarlierLogKeepsALoweredBudget(t *testing.T) {
	h := startHarness(t, nil)
	oldDisk, oldHead := h.fs.CrashClone(vfs.CrashCloneCfg{}), h.log.head
	c := h.startClient().joinShares(0, 1)
	h.stopOrigin()
	h.createLog(100)
	h.startOrigin()
	c.expectPermitCount(100)
	h.stopOrigin()
	h.restoreBackup(oldDisk, oldHead)
	h.startOrigin()
	c.expectPermitCount(100)
}

func TestCreateLogRaisesTheBudget(t *testing.T) {
	h := startHarness(t, nil)
	c := h.restoreAfterLowering()
	h.createLog(500)
	h.startOrigin()
	c.expectPermitCount(500)
}

// The only survivor is the write link of a cache node or gateway. The newer backup is past every commit of the first restored run.
func TestNodeKeepsALoweredBudgetThroughTwoRestores(t *testing.T) {
	for name, lowerBudget := range map[string]func(*harness){
		"SetBudget": func(h *harness) { h.confirmBudget(100) },
		"configured budget": func(h *harness) {
			h.stopOrigin()
			h.options.Budget = 100
			h.startOrigin()
			h.world.Run(time.Second)
			h.options.Budget = 1200 // The backups have the config file too.
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := startHarness(t, nil)
			node := h.world.Start(rpc.Address{Region: "r0", HostPort: "node:1"})
			node.Do(func() { writelink.New(node, []rpc.Address{originAddress}, time.Second, writelink.Callbacks{}) })
			var disks [2]*vfs.MemFS
			var heads [2]keyspace.Offset
			for index := range disks {
				for range 5 {
					h.startClient().writeKey("key", []byte("value"))
				}
				disks[index], heads[index] = h.fs.CrashClone(vfs.CrashCloneCfg{}), h.log.head
			}
			lowerBudget(h)
			for index := range disks {
				h.stopOrigin()
				h.world.Run(10 * time.Second) // The node reaches its longest redial delay.
				h.restoreBackup(disks[index], heads[index])
				h.startOrigin()
				c := h.startClient().joinShares(0, 1)
				h.waitUntil(wire.BudgetWindow/2, "the shares had the lower budget", func() bool { return c.countPermits() == 100 })
				c.expectPermitCount(100)
				c.process.Kill()
			}
		})
	}
}
