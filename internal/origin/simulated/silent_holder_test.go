package simulated

import (
	"fmt"
	"testing"
	"time"

	"example.com/lodestar/internal/verify/knownissue"
)

func TestRestoredOriginKeepsTheBudgetOfASilentHolder(t *testing.T) {
	h := startHarness(t, nil)
	silentHolder := h.restoreAfterLowering()
	query := silentHolder.query
	silentHolder.query = nil
	h.startOrigin()
	c := h.startClient().joinShares(0, 1)
	h.world.Run(3 * time.Second)
	var symptom error
	if c.countPermits() > 100 {
		symptom = fmt.Errorf("the restored origin granted %d permits, expected at most 100", c.countPermits())
	}
	knownissue.ExpectFailure(t, symptom)
	c.query, silentHolder.query = nil, query
	silentHolder.expectPermitCount(100)
}
