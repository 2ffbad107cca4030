package postgres

import (
	"testing"

	"example.com/lodestar/internal/format/wire"
)

func (f *testFleet) getTargetBudget() (budget int) {
	f.origin.env.Do(func() { budget = f.origin.GetStatus(false).Origin.TargetBudget })
	return budget
}

func TestDatabaseKeepsTheBudget(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	f.expectValue("price:{1}", "1.00")
	conn := f.connect()
	var stored storedSlotRecord
	setBudget := func(budget int) {
		f.origin.env.Do(func() { f.origin.SetBudget(budget, func(error) {}) })
		f.waitUntil("the slot's record has the budget", func() bool {
			var err error
			stored, err = loadSlotRecord(f.Context(), conn, "lodestar")
			return err == nil && stored.budget.FleetBudget == budget
		})
	}
	setBudget(5000)

	// No process knows this later lowering, as after a restore of all of them.
	f.stopOrigin()
	lowered := stored.slotRecord
	lowered.budget = wire.BudgetState{Revision: stored.budget.Revision + 1, FleetBudget: 100, ConfiguredBudget: f.budget}
	f.requireNoError(stored.replaceRecord(f.Context(), conn, lowered))
	f.startOrigin()
	if f.expectValue("price:{2}", "2.00"); f.getTargetBudget() != 100 {
		t.Fatalf("the budget is %d at the first read, expected 100", f.getTargetBudget())
	}

	setBudget(7000)
	f.stopOrigin()
	f.startOrigin()
	if f.expectValue("price:{3}", "3.00"); f.getTargetBudget() != 7000 {
		t.Fatalf("the budget is %d after a raise and a restart, expected 7000", f.getTargetBudget())
	}
}
