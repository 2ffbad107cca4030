package simulated

import (
	"testing"
	"time"
)

// The origin cannot know that a silent process holds a lower budget, and must not wait for one after a power loss.
func TestRestoredOriginAllowsItsStoredBudgetOnlyUntilASilentHolderReports(t *testing.T) {
	h := startHarness(t, nil)
	silentHolder := h.restoreAfterLowering()
	query := silentHolder.query
	silentHolder.query = nil
	h.startOrigin()
	c := h.startClient().joinShares(0, 1)
	h.world.Run(3 * time.Second)
	if c.countPermits() <= 100 {
		t.Fatalf("the restored origin granted %d permits, expected its stored budget", c.countPermits())
	}
	c.query, silentHolder.query = nil, query
	silentHolder.expectPermitCount(100)
}
