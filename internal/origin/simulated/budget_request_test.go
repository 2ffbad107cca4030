package simulated

import (
	"strings"
	"testing"
	"time"

	"example.com/lodestar/internal/format/wire"
)

// The raise was sent first, and the origin was paused, or the request delayed, until after the lowering.
func TestDelayedRequestDoesNotReplaceALaterChange(t *testing.T) {
	h := startHarness(t, nil)
	c, results := h.startClient().joinShares(0, 1), map[uint64]error{}
	setBudget := func(budget int, revision uint64) {
		h.process.Do(func() { h.origin.SetBudgetAtRevision(budget, revision, func(err error) { results[revision] = err }) })
	}
	setBudget(100, 20)
	setBudget(2000, 10)
	setBudget(100, 15)
	setBudget(2000, wire.MaxBudgetRevision+1)
	c.expectPermitCount(100)
	if len(results) != 4 || results[20] != nil || results[15] != nil || results[wire.MaxBudgetRevision+1] == nil ||
		results[10] == nil || !strings.Contains(results[10].Error(), "a later change has set the budget to 100") {
		t.Errorf("the results by revision are %v, expected success for the budget of 100 only", results)
	}
	if revision := *h.origin.GetStatus(false).Origin.BudgetRevision; revision != 20 {
		t.Errorf("the status has revision %d, expected 20", revision)
	}
}

func TestEachRequestDuringADiskStallGetsOneReply(t *testing.T) {
	const requestCount = 100
	h, successCount, failureCount := startHarness(t, nil), 0, 0
	h.stallDisk(time.Second)
	for index := range requestCount {
		h.process.Do(func() {
			h.origin.SetBudget(100+min(index, 1), func(err error) {
				if err == nil {
					successCount++
				} else {
					failureCount++
				}
			})
		})
	}
	if h.world.Run(time.Second / 2); successCount != 0 || failureCount != requestCount-64 {
		t.Fatalf("%d requests succeeded and %d failed during the stall, expected 0 and all but 64", successCount, failureCount)
	}
	if h.world.Run(time.Second); successCount != 64 || failureCount != requestCount-64 {
		t.Fatalf("%d requests succeeded and %d failed, expected 64 and the others", successCount, failureCount)
	}
}
