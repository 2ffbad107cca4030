package admission

import (
	"testing"
	"time"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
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

// earlierOrigin answers each confirmed state with the next of states, as a one-shard origin of 774188c does: without revisions.
type earlierOrigin struct {
	states    []wire.ShareState
	lastQuery wire.ShareQuery
}

func (*earlierOrigin) HandleClose(rpc.Conn, error) {}

func (o *earlierOrigin) HandleMessage(conn rpc.Conn, message wire.Message) {
	if query, isQuery := message.(*wire.ShareQuery); isQuery {
		if o.lastQuery = *query; query.Epoch < uint64(len(o.states)) {
			conn.Send(&o.states[query.Epoch])
		}
	}
}

func TestServerKeepsTheLastCheckpointOfAnEarlierRelease(t *testing.T) {
	f := startProductionFleet(t, 1, 600)
	f.origin.Kill()
	committed := keyspace.Offset{LogID: idleHead.LogID, Index: 7}
	raised := wire.BudgetState{FleetBudget: 900, ConfiguredBudget: 600}
	earlier := &earlierOrigin{states: []wire.ShareState{
		{Epoch: 1, Budget: wire.BudgetState{FleetBudget: 100, ConfiguredBudget: 600}, BudgetOffset: committed},
		{Epoch: 2, Budget: raised, BudgetOffset: committed},
	}}
	process := f.world.Start(originAddress)
	process.VersionLimit = wire.OldestVersion
	process.Listen(earlier)
	f.world.Run(3 * time.Second)
	if query := earlier.lastQuery; query.Budget != raised || query.BudgetOffset != committed {
		t.Errorf("the server reports %+v at %v, expected %+v at %v", query.Budget, query.BudgetOffset, raised, committed)
	}
}
