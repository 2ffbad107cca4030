package operate

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"example.com/lodestar/internal/status"
)

func TestDrainFailsIfTheNodeStopsBeforeItsHandover(t *testing.T) {
	type round struct {
		isRunning  bool
		ownedCount int
	}
	for name, test := range map[string]struct {
		rounds        []round
		expectedError string
	}{
		"handover": {[]round{{true, 4}, {true, 0}, {false, 0}}, ""},
		"pause":    {[]round{{false, 4}, {true, 2}, {false, 0}}, ""},
		"crash":    {[]round{{true, 8}, {false, 5}, {false, 1}, {false, 0}}, "before it had handed over 5 of its 8 partitions"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				// A round starts with the node's status. Before the drain's request, the number is 0.
				var roundNumber atomic.Int32
				var isDraining atomic.Bool
				placement := status.Placement{Epoch: 1, Nodes: []status.Member{newNodeStatus("leaving").Member, newNodeStatus("other").Member}}
				placement.Nodes[0].HTTPAddr = startMockProcess(t, func() status.Process {
					process := newNodeStatus("leaving")
					if isDraining.Load() {
						if process.State = status.StateDraining; !test.rounds[roundNumber.Add(1)-1].isRunning {
							return status.Process{}
						}
					}
					return process
				}, func(writer http.ResponseWriter, _ *http.Request) {
					isDraining.Store(true)
					status.WriteJSON(writer, struct{}{})
				})
				placement.Nodes[1].HTTPAddr = startMockProcess(t, func() status.Process { return newNodeStatus("other") }, http.NotFound)
				operator := startMockLeader(t, func() *status.Placement {
					current := placement
					current.OwnedPartitions = map[string]int{"leaving": test.rounds[max(roundNumber.Load()-1, 0)].ownedCount}
					return &current
				}, http.NotFound)
				operator.Client.Seeds = append(operator.Client.Seeds, status.Member{Name: "origin", Role: "origin"})

				_, err := operator.DrainNode(t.Context(), "leaving")
				if (err == nil) != (test.expectedError == "") || err != nil && !strings.Contains(err.Error(), test.expectedError) {
					t.Fatalf("DrainNode returned %v, expected the error %q", err, test.expectedError)
				}
			})
		})
	}
}

func TestDrainIsRefusedBeforeTheRegionsFirstAssignment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		placement := status.Placement{Epoch: 1}
		for _, name := range []string{"leaving", "other"} {
			node := newNodeStatus(name).Member
			node.HTTPAddr = startMockProcess(t, func() status.Process { return newNodeStatus(name) }, http.NotFound)
			placement.Nodes = append(placement.Nodes, node)
		}
		operator := startMockLeader(t, func() *status.Placement { return &placement }, http.NotFound)
		operator.Client.Seeds = append(operator.Client.Seeds, status.Member{Name: "origin", Role: "origin"})
		if _, err := operator.DrainNode(t.Context(), "leaving"); err == nil || !strings.Contains(err.Error(), "has not assigned") {
			t.Fatalf("DrainNode returned %v, expected an error that names the missing assignment", err)
		}
	})
}
