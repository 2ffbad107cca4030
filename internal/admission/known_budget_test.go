package admission

import (
	"testing"
	"time"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/network/rpc"
)

// budgetRecorder is an origin that only records the budget of the last ShareQuery.
type budgetRecorder struct{ budget wire.BudgetState }

func (*budgetRecorder) HandleClose(rpc.Conn, error) {}

func (r *budgetRecorder) HandleMessage(_ rpc.Conn, message wire.Message) {
	if query, isQuery := message.(*wire.ShareQuery); isQuery {
		r.budget = query.Budget
	}
}

func TestServerReportsTheLastBudgetToTheNextOrigin(t *testing.T) {
	f := startProductionFleet(t, 1, 600)
	f.setBudget(100)
	f.world.Run(time.Second)
	f.origin.Kill()
	recorder := new(budgetRecorder)
	f.world.Start(originAddress).Listen(recorder)
	f.world.Run(3 * time.Second)
	if kept := recorder.budget; kept.Revision == 0 || kept.FleetBudget != 100 || kept.ConfiguredBudget != 600 {
		t.Errorf("budget = %+v, expected a revision with 100 instead of 600", kept)
	}
}
