package client

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/router"
)

// preemptedHandler runs interleave where the scheduler could run another goroutine.
type preemptedHandler struct {
	router.Handler
	interleave func()
}

func (h preemptedHandler) HandleOutcome(outcome *router.Outcome) {
	h.Handler.HandleOutcome(outcome)
	h.interleave()
}

func TestCancellationDoesNotReachAnotherClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := startFleet(t, 1, 1)
		keys := fleet.putKeys(2)
		first, second := fleet.connectClient(Options{}), fleet.connectClient(Options{})
		fleet.nodes[0].Evict(keys[0])
		fleet.nodes[0].SetHolding(true)
		canceled, _ := first.prepareCall(t.Context(), new(request), keys, nil)
		unrelated, _ := second.prepareCall(t.Context(), new(request), []string{keys[1], keys[1]}, nil)
		canceled.executor.Post(&canceled.start)
		time.Sleep(2 * localRoundTrip)

		// Only the first key is pending, so the call ends before its second key is canceled.
		canceled.executor.Do(func(clock.Instant) {
			miss := canceled.pending.submitted[0]
			miss.Handler = preemptedHandler{miss.Handler, func() { unrelated.executor.Post(&unrelated.start) }}
		})
		canceled.cancelOperations(context.Canceled)

		unrelated.wait(t.Context())
		for _, result := range unrelated.appendResults(nil) {
			if result.Err != nil || string(result.Value) != keys[1] {
				t.Errorf("the second client's result = %+v, expected the value %q", result, keys[1])
			}
		}
		fleet.nodes[0].Complete(fleet.nodes[0].TakeHeld(t, 1)...)
		time.Sleep(settleTime)
		requireNothingPending(t, first)
		requireNothingPending(t, second)
	})
}
