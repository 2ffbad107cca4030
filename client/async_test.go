package client

import (
	"context"
	"errors"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestConcurrentStartMGetCallsGetTheirOwnValues(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := startFleet(t, 1, 4)
		keys := fleet.putKeys(100)
		client := fleet.connectClient(Options{})
		var calls sync.WaitGroup
		for index := range 2000 {
			page := keys[index%70:][:index%30]
			// Some contexts end before the reply, some with it and some after the call's memory is reused.
			ctx, cancel := context.WithCancel(t.Context())
			lifetime := time.Duration(index%20) * time.Millisecond
			time.AfterFunc(lifetime, cancel)
			calls.Add(1)
			client.StartMGet(ctx, page, func(results []KeyResult) {
				defer calls.Done()
				for index, key := range page {
					if result := results[index]; string(result.Value) != key && (ctx.Err() == nil || !errors.Is(result.Err, context.Canceled)) {
						t.Errorf("result for %s = %+v, expected its value or its own cancellation", key, result)
					}
				}
			})
			time.Sleep(100 * time.Microsecond)
		}
		calls.Wait()
		requireNothingPending(t, client)
	})
}

func TestStartMGetReportsEveryFailureToItsHandler(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := startFleet(t, 1, 1)
		client := fleet.connectClient(Options{})
		fleet.nodes[0].isPaused.Store(true)
		startRead := func(ctx context.Context, keys ...string) chan error {
			failure := make(chan error, 1)
			client.StartMGet(ctx, keys, func(results []KeyResult) { failure <- results[len(keys)-1].Err })
			return failure
		}
		_ = requireErrorType[*LimitError](t, <-startRead(t.Context(), strings.Repeat("k", 1025)))
		_ = requireErrorType[*LimitError](t, <-startRead(t.Context(), make([]string, 4097)...))
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		for range 2 {
			if err := <-startRead(ctx, "key"); !errors.Is(err, context.DeadlineExceeded) {
				t.Errorf("error = %v, expected the context's", err)
			}
		}
		pending := startRead(t.Context(), "key")
		_ = client.Close()
		if first, second := <-pending, <-startRead(t.Context(), "key"); !errors.Is(first, ErrClosed) || !errors.Is(second, ErrClosed) {
			t.Errorf("errors = %v and %v, expected ErrClosed", first, second)
		}
	})
}
