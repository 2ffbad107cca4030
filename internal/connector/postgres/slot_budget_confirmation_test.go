package postgres

import (
	"sync"
	"testing"

	"example.com/lodestar/internal/status"
)

func TestLoweringIsConfirmedOnlyOnceTheDatabaseHasIt(t *testing.T) {
	f, _ := startFleetWithPassword(t)
	f.expectValue("price:{1}", "1.00")
	conn := f.connect()
	getStatus := func() (origin *status.Origin) {
		f.origin.env.Do(func() { origin = f.origin.GetStatus(false).Origin })
		return origin
	}
	probe, initialIndex := &f.connector.session.Load().cancelProbe, getStatus().CommittedIndex
	probe.mutex.Lock()
	releaseConnection := sync.OnceFunc(probe.mutex.Unlock)
	defer releaseConnection()
	f.origin.env.Do(func() { f.origin.SetBudget(100, func(error) {}) })
	f.waitUntil("the log has the lowering", func() bool { return getStatus().SequencedIndex > initialIndex })
	if !getStatus().IsBudgetAwaitingLog {
		t.Fatal("is_budget_awaiting_log is false, expected true until the slot's record is written")
	}

	f.execute("ALTER ROLE shop NOLOGIN") // as at the server's connection limit
	releaseConnection()
	f.waitUntil("the lowering is confirmed", func() bool { return !getStatus().IsBudgetAwaitingLog })
	stored, err := loadSlotRecord(f.Context(), conn, "lodestar")
	if f.requireNoError(err); stored.budget.FleetBudget != 100 {
		t.Fatalf("the slot's record has the budget %d, expected 100", stored.budget.FleetBudget)
	}
}
