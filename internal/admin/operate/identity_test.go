package operate

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"example.com/lodestar/internal/admin/progress"
	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/status"
)

// mockTransport calls the handlers of mock processes without a socket, so that the commands' timeouts run on virtual time.
type mockTransport struct {
	handlersByAddress sync.Map
	processCount      atomic.Int64
}

var (
	mockNetwork mockTransport
	mockClient  = &http.Client{Transport: &mockNetwork}
)

func (m *mockTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	handler, isListening := m.handlersByAddress.Load(request.URL.Host)
	if !isListening {
		return nil, syscall.ECONNREFUSED
	}
	recorder := httptest.NewRecorder()
	if request.Context().Err() == nil {
		handler.(http.Handler).ServeHTTP(recorder, request)
	}
	if err := request.Context().Err(); err != nil {
		return nil, err
	}
	return recorder.Result(), nil
}

// startMockProcess serves the result of getStatus, passes other requests to handle, and returns its address.
func startMockProcess(t *testing.T, getStatus func() status.Process, handle http.HandlerFunc) string {
	t.Helper()
	mux := http.NewServeMux()
	mux.HandleFunc(status.Path, func(writer http.ResponseWriter, _ *http.Request) { status.WriteJSON(writer, getStatus()) })
	mux.Handle("/", handle)
	address := fmt.Sprintf("127.0.0.1:%d", mockNetwork.processCount.Add(1))
	mockNetwork.handlersByAddress.Store(address, mux)
	t.Cleanup(func() { mockNetwork.handlersByAddress.Delete(address) })
	return address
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
	return &Operator{Progress: progress.NewReporter(io.Discard), Client: &status.Client{HTTP: mockClient, Seeds: []status.Member{{Name: "log-0", Role: pki.RoleLog, HTTPAddr: address}}}}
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
			synctest.Test(t, func(t *testing.T) {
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
		})
	}
}
