package cdc

import (
	"testing"
	"time"

	"example.com/lodestar/internal/format/wire"
)

func TestPermitsOfAnEndedSessionAreReusableOnlyAfterAWindow(t *testing.T) {
	// The scheduler's time is far from the machine's.
	scheduler := &steppingScheduler{now: time.Now().AddDate(1, 0, 0)}
	gate := &PermitGate{scheduler: scheduler, budget: 10}
	expectTaken := func(when string, expected int) {
		if count := gate.TakePermits(7); count != expected {
			t.Fatalf("TakePermits(7) = %d %s, expected %d", count, when, expected)
		}
	}
	expectTaken("at first", 7)
	expectTaken("near the budget", 3)
	gate.releaseAll()
	scheduler.now = scheduler.now.Add(wire.BudgetWindow * 9 / 10)
	expectTaken("within the window", 0)
	scheduler.now = scheduler.now.Add(wire.BudgetWindow / 10)
	expectTaken("after the window", 7)
}
