package simulated

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/verify/knownissue"
)

// No admission server has run since the lowering.
func TestRestoreOfOriginAndLogKeepsALoweredBudget(t *testing.T) {
	h := startHarness(t, nil)
	oldDisk, oldHead := h.fs.CrashClone(vfs.CrashCloneCfg{}), h.log.head
	isSaved := h.lowerBudget()
	h.waitUntil(time.Second, "the lowering was in the log", func() bool { return *isSaved && !h.origin.GetStatus(false).Origin.IsBudgetAwaitingLog })
	if h.log.head == oldHead {
		t.Fatalf("the log's head is still %v, expected the lowering's record", oldHead)
	}
	h.stopOrigin()
	h.fs, h.log.head = oldDisk, oldHead
	h.startOrigin()
	h.startClient().joinShares(0, 1).expectRaisedBudget(t)
}

func TestRestoreOfAnEarlierLogKeepsALoweredBudget(t *testing.T) {
	h := startHarness(t, nil)
	c := h.restoreAfterLowering()
	c.query.Checkpoint.Committed.LogID++
	h.startOrigin()
	c.expectRaisedBudget(t)
}

func (c *client) expectRaisedBudget(t *testing.T) {
	c.h.world.Run(3 * time.Second)
	var symptom error
	if permitCount := c.countPermits(); permitCount > 100 {
		symptom = fmt.Errorf("the restored origin granted %d permits, expected at most 100", permitCount)
	}
	knownissue.ExpectFailure(t, symptom)
}
