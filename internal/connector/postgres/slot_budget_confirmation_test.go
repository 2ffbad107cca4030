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

// A statement that reached its timeout would close the connection, and so end the session.
func TestLockOnTheSlotsRecordFailsOnlyTheBudgetsWrite(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	f.expectValue("price:{1}", "1.00")
	initial, holder := f.connector.session.Load(), f.connect()
	_, err := holder.Exec(f.Context(), "BEGIN; LOCK pg_largeobject IN SHARE MODE").ReadAll()
	f.requireNoError(err)
	f.origin.env.Do(func() { f.origin.SetBudget(100, func(error) {}) })
	if err := initial.recordBudget(f.connector.slotRecord.Load().fleetID); getStatementError(err) == nil {
		t.Fatalf("recordBudget = %v, expected the server's lock timeout", err)
	}
	closeConnection(holder)
	f.waitUntil("the slot's record has the budget", func() bool { return f.connector.slotRecord.Load().budget.FleetBudget == 100 })
	if f.connector.session.Load() != initial {
		t.Fatal("the session has ended, expected it to outlast the lock")
	}
}
