package operate

import (
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"

	"example.com/lodestar/internal/admin/progress"
	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/status"
)

// startMockProcess serves the result of getStatus, passes other requests to handle, and returns its address.
func startMockProcess(t *testing.T, getStatus func() status.Process, handle http.HandlerFunc) string {
	t.Helper()
	mux := http.NewServeMux()
	mux.HandleFunc(status.Path, func(writer http.ResponseWriter, _ *http.Request) { status.WriteJSON(writer, getStatus()) })
	mux.Handle("/", handle)
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

func newNodeStatus(name string) status.Process {
	process := status.NewProcess(pki.RoleCache, nil, false)
	process.Name, process.Cache = name, new(status.Cache)
	return process
}

// startMockLeader returns an operator whose only seed is a log leader with the map of getPlacement.
func startMockLeader(t *testing.T, getPlacement func() *status.Placement, handle http.HandlerFunc) *Operator {
	t.Helper()
	address := startMockProcess(t, func() status.Process {
		process := status.NewProcess(pki.RoleLog, nil, false)
		process.Name, process.Log, process.Placement = "log-0", &status.Log{IsLeader: true}, getPlacement()
		return process
	}, handle)
	return &Operator{Progress: progress.NewReporter(io.Discard), Client: &status.Client{HTTP: http.DefaultClient, Seeds: []status.Member{{Name: "log-0", Role: pki.RoleLog, HTTPAddr: address}}}}
}

func TestProcessAtDeadNodeAddressIsNotTakenForIt(t *testing.T) {
	for name, change := range map[string]func(*status.Process){
		"other name":  func(process *status.Process) { process.Name = "other" },
		"other shard": func(process *status.Process) { process.Shard = 1 },
		"gateway": func(process *status.Process) {
			process.Role, process.Cache, process.Gateway = pki.RoleGateway, nil, new(status.Gateway)
		},
	} {
		t.Run(name, func(t *testing.T) {
			var requestCount atomic.Int32
			actual := newNodeStatus("dead")
			dead := actual.Member
			change(&actual)
			dead.HTTPAddr = startMockProcess(t, func() status.Process { return actual }, func(http.ResponseWriter, *http.Request) { requestCount.Add(1) })
			placement := &status.Placement{Epoch: 1, Nodes: []status.Member{dead}}
			operator := startMockLeader(t, func() *status.Placement { return placement }, http.NotFound)

			processes := status.Collect(t.Context(), operator.Client).Processes
			if !slices.ContainsFunc(processes, func(process status.Process) bool {
				return process.Member == dead && process.State == status.StateUnreachable
			}) {
				t.Errorf("processes = %+v, expected %+v as unreachable", processes, dead)
			}
			scan := operator.newShardScan(status.Member{}, status.WarmRequest{})
			scan.placement = placement
			scan.callNodes(t.Context(), http.MethodPost, scan.request)
			_, _ = (&explainer{Operator: operator, placement: placement}).fetchView(t.Context(), dead.Name, status.ExplainRequest{})
			if requestCount.Load() != 0 {
				t.Errorf("the other process got %d requests of warm or explain, expected 0", requestCount.Load())
			}
		})
	}
}
