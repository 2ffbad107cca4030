package simulated

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
)

func (h *harness) confirmBudget(budget int) {
	h.t.Helper()
	isSaved := false
	h.process.Do(func() { h.origin.SetBudget(budget, func(err error) { isSaved = err == nil }) })
	h.waitUntil(time.Second, "the budget was in the log", func() bool { return isSaved && !h.origin.GetStatus(false).Origin.IsBudgetAwaitingLog })
	h.world.Run(10 * time.Millisecond)
}

// restoreAfterLowering lowers the budget to 100, stops the origin, and restores its directory and the log.
// It returns an admission server that has run throughout.
func (h *harness) restoreAfterLowering() *client {
	oldDisk, oldHead := h.fs.CrashClone(vfs.CrashCloneCfg{}), h.log.head
	c := h.startClient().joinShares(0, 1)
	h.confirmBudget(100)
	h.stopOrigin()
	h.restoreBackup(oldDisk, oldHead)
	return c
}

// restoreBackup replaces the stopped origin's directory and the log, whose replicas then know no budget.
func (h *harness) restoreBackup(disk *vfs.MemFS, head keyspace.Offset) {
	h.fs, h.log.head, h.log.appended = disk.CrashClone(vfs.CrashCloneCfg{}), head, head.Index
	h.log.holder, h.log.headEpoch = wire.EpochHolder{}, 0
	for _, replica := range h.replicas {
		replica.knownBudget = wire.BudgetState{}
	}
}

func (c *client) expectPermitCount(expected int) {
	c.h.t.Helper()
	if c.h.world.Run(3 * time.Second); c.countPermits() != expected {
		c.h.t.Errorf("the origin granted %d permits, expected %d", c.countPermits(), expected)
	}
}

func TestRestoredOriginRecoversALoweredBudgetFromAdmission(t *testing.T) {
	h := startHarness(t, nil)
	c := h.restoreAfterLowering()
	c.onShareState = func([]wire.Share) {
		if c.countPermits() > 100 {
			t.Errorf("the restored origin granted %d permits, expected at most 100", c.countPermits())
		}
	}
	h.startOrigin()
	c.expectPermitCount(100)
	h.crashOrigin()
	c.query = nil
	h.startOrigin()
	h.startClient().joinShares(0, 1).expectPermitCount(100)
}

func TestKeptBudgetDoesNotUndoARaise(t *testing.T) {
	for name, raiseBudget := range map[string]func(*harness){
		"SetBudget": func(h *harness) {
			h.startOrigin()
			h.confirmBudget(200)
		},
		"configured budget": func(h *harness) {
			h.options.Budget = 200
			h.startOrigin()
		},
	} {
		t.Run(name+" after a restore", func(t *testing.T) {
			h := startHarness(t, nil)
			c := h.restoreAfterLowering()
			query := c.query
			c.query = nil
			raiseBudget(h)
			c.query = query
			c.expectPermitCount(200)
		})
	}
	t.Run("configured budget changed and changed back", func(t *testing.T) {
		h := startHarness(t, nil)
		c := h.startClient().joinShares(0, 1)
		h.confirmBudget(100)
		query, configuredBudget := c.query, h.options.Budget
		c.query = nil
		for _, h.options.Budget = range []int{900, configuredBudget} {
			h.stopOrigin()
			h.startOrigin()
			h.world.Run(time.Second)
		}
		c.query = query
		c.expectPermitCount(configuredBudget)
	})
	t.Run("SetBudget before a restart", func(t *testing.T) {
		h := startHarness(t, nil)
		c := h.startClient().joinShares(0, 1)
		h.confirmBudget(100)
		query := c.query
		c.query = nil
		h.confirmBudget(200)
		h.crashOrigin()
		h.startOrigin()
		c.query = query
		c.expectPermitCount(200)
	})
}
