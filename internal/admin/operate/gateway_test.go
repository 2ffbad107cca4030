package operate

import (
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/status"
)

// startFleetWithStoppedGateway returns an operator of a ready fleet that lists a stopped gateway while isListed.
func startFleetWithStoppedGateway(t *testing.T, isListed func() bool, handle http.HandlerFunc) *Operator {
	node, gateway := newNodeStatus("node").Member, status.Member{Name: "stopped", Role: pki.RoleGateway}
	node.HTTPAddr = startMockProcess(t, func() status.Process { return newNodeStatus("node") }, http.NotFound)
	gateway.HTTPAddr = startMockProcess(t, func() status.Process { return status.Process{} }, http.NotFound)
	return startMockLeader(t, func() *status.Placement {
		placement := &status.Placement{Epoch: 1, Nodes: []status.Member{node}}
		if isListed() {
			placement.Gateways = []status.Member{gateway}
		}
		return placement
	}, handle)
}

func TestWaitFailsIfAGatewayExpiresInsteadOfReturning(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pollCount atomic.Int32
		operator := startFleetWithStoppedGateway(t, func() bool { return pollCount.Add(1) < 3 }, http.NotFound)
		if _, err := operator.WaitUntilReady(t.Context()); err == nil || !strings.Contains(err.Error(), "stopped has not returned") {
			t.Fatalf("WaitUntilReady returned %v, expected an error that names the gateway", err)
		}
	})
}

func TestRemovedGatewayIsNotAwaited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isRemoved atomic.Bool
		operator := startFleetWithStoppedGateway(t, func() bool { return !isRemoved.Load() }, func(writer http.ResponseWriter, request *http.Request) {
			var removal status.Removal
			isRemoved.Store(json.NewDecoder(request.Body).Decode(&removal) == nil && slices.Contains(removal.GatewayNames, "stopped"))
			status.WriteJSON(writer, struct{}{})
		})
		if err := operator.RemoveNode(t.Context(), "stopped"); err != nil || !isRemoved.Load() {
			t.Fatalf("RemoveNode returned %v, expected a removal at the log replica", err)
		}
		if _, err := operator.WaitUntilReady(t.Context()); err != nil {
			t.Fatal(err)
		}
	})
}
