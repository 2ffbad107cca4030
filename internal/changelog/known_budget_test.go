package changelog

import (
	"slices"
	"testing"
	"time"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/network/rpc"
)

func TestReplicaReportsTheLatestBudget(t *testing.T) {
	c := startCluster(t, nil)
	var reports []wire.BudgetState
	var link *rpc.Link
	latest := wire.BudgetState{Revision: 7, FleetBudget: 100, ConfiguredBudget: 600}
	link = rpc.NewLink(c.Start(rpc.Address{Region: "r0", HostPort: "restored-origin:1"}), c.addresses[0], rpc.LinkCallbacks{
		OnConnect: func() {
			for _, state := range []wire.BudgetState{latest, {Revision: 6, FleetBudget: 50, ConfiguredBudget: 600}, {}} {
				link.Send(&state)
			}
		},
		OnMessage: func(message wire.Message) { reports = append(reports, *message.(*wire.BudgetState)) },
	})
	if c.Run(time.Second); !slices.Equal(reports, []wire.BudgetState{latest}) {
		t.Fatalf("reports = %+v, expected only %+v", reports, latest)
	}
}
