package admission

import (
	"testing"
	"time"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/network/rpc"
)

// checkpointRecorder is an origin that only records the checkpoint of the last ShareQuery.
type checkpointRecorder struct{ checkpoint wire.BudgetCheckpoint }

func (*checkpointRecorder) HandleClose(rpc.Conn, error) {}

func (r *checkpointRecorder) HandleMessage(_ rpc.Conn, message wire.Message) {
	if query, isQuery := message.(*wire.ShareQuery); isQuery {
		r.checkpoint = query.Checkpoint
	}
}

func TestServerReportsTheLastBudgetToTheNextOrigin(t *testing.T) {
	f := startProductionFleet(t, 1, 600)
	f.setBudget(100)
	f.world.Run(time.Second)
	f.origin.Kill()
	recorder := new(checkpointRecorder)
	f.world.Start(originAddress).Listen(recorder)
	f.world.Run(3 * time.Second)
	expected := wire.BudgetCheckpoint{State: wire.BudgetState{FleetBudget: 100, ConfiguredBudget: 600}, Committed: idleHead}
	if recorder.checkpoint != expected {
		t.Errorf("checkpoint = %+v, expected %+v", recorder.checkpoint, expected)
	}
}
