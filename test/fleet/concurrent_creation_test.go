package fleet

import (
	"context"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"

	"example.com/lodestar/internal/admin/progress"
	"example.com/lodestar/internal/admin/provision"
)

// requestDelayer sends its first request with method to m only once resumed is closed.
type requestDelayer struct {
	http.RoundTripper
	method           string
	m                *machine
	reached, resumed chan struct{}
	once             sync.Once
}

func (d *requestDelayer) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Method == d.method && request.URL.Host == d.m.HTTPAddr {
		d.once.Do(func() { close(d.reached) })
		select {
		case <-d.resumed:
		case <-request.Context().Done():
		}
	}
	return d.RoundTripper.RoundTrip(request)
}

func (f *emptyFleet) replaceLog(ctx context.Context, coordinator *provision.Coordinator) error {
	_, err := coordinator.ReplaceLog(ctx, f.fleet.ListShards()[0], provision.Replacement{FleetBudget: 700})
	return err
}

// delayCreateLog starts a create-log, and returns once that is about to send a request with method to m. finish lets it continue to its end.
func (f *emptyFleet) delayCreateLog(method string, m *machine) (finish func()) {
	operator, err := f.fleet.LoadOperator("")
	requireSuccess(f.t, err)
	delayer := &requestDelayer{RoundTripper: operator.HTTPClient.Transport, method: method, m: m, reached: make(chan struct{}), resumed: make(chan struct{})}
	operator.HTTPClient.Transport = delayer
	client := operator.NewStatusClient()
	client.Timeout = waitTimeout
	result := make(chan error, 1)
	go func() {
		ctx, cancel := context.WithTimeout(f.t.Context(), waitTimeout)
		defer cancel()
		result <- f.replaceLog(ctx, &provision.Coordinator{Client: client, Progress: progress.NewReporter(io.Discard)})
	}()
	select {
	case <-delayer.reached:
	case err := <-result:
		f.t.Fatalf("create-log returned %v, expected a %s request to %s", err, method, m.Name)
	}
	return func() {
		close(delayer.resumed)
		if err := <-result; err != nil && !strings.Contains(err.Error(), "has a log") {
			f.t.Fatalf("create-log returned %v, expected nil or a refusal because of the new log", err)
		}
	}
}

// waitForOriginState returns the first reply of m.
func (f *emptyFleet) waitForOriginState(m *machine) (state provision.State) {
	operator, err := f.fleet.LoadOperator("")
	requireSuccess(f.t, err)
	waitUntil(f.t, m.Name+" reports its state", func() bool {
		return operator.NewStatusClient().Call(f.t.Context(), http.MethodGet, m.HTTPAddr, provision.Path, nil, &state) == nil
	})
	return state
}

func TestOvertakenCreateLogLeavesNoOriginStopped(t *testing.T) {
	acquireFleetSlot(t)
	f := newEmptyFleet(t, emptyFleetOptions{shardCount: 1, originCount: 2})
	f.launchMachines(f.machines...)
	f.runCommand("bootstrap")
	f.waitUntilReady()
	f.runCommand("set", "a", "written")
	active, standby := f.machines[0], f.machines[1]

	// The origin replies only after another command has finished.
	f.loseVolumes(f.selectMachines("log")...)
	finish := f.delayCreateLog(http.MethodGet, active)
	f.runCommand("create-log", "--budget=700")
	runID := f.waitForOriginState(active).RunID
	finish()
	if f.waitForOriginState(active).RunID != runID {
		t.Fatal("the overtaken command has stopped the active origin")
	}
	f.waitUntilReady()

	// The standby has already been emptied, and its hold arrives after the other command's commit.
	f.loseVolumes(f.selectMachines("log")...)
	const stepsThroughDiscard = 7
	f.runInterrupted(stepsThroughDiscard, f.replaceLog)
	waitUntil(t, "the emptied standby runs", func() bool { return !f.waitForOriginState(standby).IsHeld })
	finish = f.delayCreateLog(http.MethodPost, standby)
	f.commitOrigin(active)
	finish()
	if f.waitForOriginState(standby).IsHeld {
		t.Fatal("the overtaken command has left the standby stopped")
	}
	f.waitUntilReady()
	f.expectValue("a", "written")
}

// commitOrigin takes the step that follows the last discard.
func (f *emptyFleet) commitOrigin(m *machine) {
	operator, err := f.fleet.LoadOperator("")
	requireSuccess(f.t, err)
	state := f.waitForOriginState(m)
	step := map[string]any{"kind": "commit", "run_id": state.RunID, "plan": state.Plan}
	requireSuccess(f.t, operator.NewStatusClient().Call(f.t.Context(), http.MethodPost, m.HTTPAddr, provision.Path, step, new(provision.Plan)))
}
