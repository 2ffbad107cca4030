package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/lodestar/internal/router"
)

// connectParallelClient returns a client with several dispatchers, each of whose calls takes a random one.
func (f *virtualFleet) connectParallelClient() *Client {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(max(runtime.GOMAXPROCS(0), 4)))
	client := f.connectClient(Options{})
	client.selectExecutor = func() *router.Executor { return client.driver.Executors[rand.IntN(len(client.driver.Executors))] }
	return client
}

func TestParallelDispatchersAnswerEveryReadThroughFaults(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := startFleet(t, 2, 4)
		keys, client := fleet.putKeys(64), fleet.connectParallelClient()
		time.AfterFunc(200*time.Millisecond, func() { fleet.nodes[1].isPaused.Store(true) })
		time.AfterFunc(400*time.Millisecond, fleet.nodes[2].crash)
		time.AfterFunc(600*time.Millisecond, func() { fleet.nodes[1].isPaused.Store(false) })
		var callers sync.WaitGroup
		for index := range 32 {
			callers.Go(func() {
				// Some callers cancel calls, which must not end those of others.
				timeout, isCanceled := freshLimit, index%4 == 0
				if isCanceled {
					timeout = localRoundTrip
				}
				for endAt := time.Now().Add(time.Second); time.Now().Before(endAt) && !t.Failed(); {
					ctx, cancel := context.WithTimeout(t.Context(), timeout)
					page := keys[rand.IntN(len(keys)-8):][:8]
					results, _ := client.MGet(ctx, page)
					cancel()
					for offset, result := range results {
						if string(result.Value) != page[offset] && (!isCanceled || !errors.Is(result.Err, context.DeadlineExceeded)) {
							t.Errorf("result of %s = %+v, expected the key as its value", page[offset], result)
						}
					}
				}
			})
		}
		callers.Wait()
		time.Sleep(settleTime)
		requireNothingPending(t, client)
	})
}

func TestCloseEndsTheCallsOfEveryDispatcher(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := startFleet(t, 1, 1)
		keys, client := fleet.putKeys(1), fleet.connectParallelClient()
		fleet.nodes[0].isPaused.Store(true)
		var callers sync.WaitGroup
		for range 50 {
			callers.Go(func() {
				if _, err := client.Get(t.Context(), keys[0]); !errors.Is(err, ErrClosed) {
					t.Errorf("error = %v, expected ErrClosed", err)
				}
			})
		}
		time.Sleep(localRoundTrip)
		_ = client.Close()
		callers.Wait()
	})
}

func TestNodeAsksForNoMoreSpacingOfParallelDispatchers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := startFleet(t, 1, 1)
		keys, node := fleet.putKeys(1), fleet.nodes[0]
		fleet.enablePacing()
		// A sender of few batches would not be delayed, but the node counts it.
		for range 12 {
			light := fleet.connectClient(Options{})
			fleet.goroutines.Go(func() { readPages(t, light, keys, 100*time.Millisecond, 2*time.Second) })
		}
		client := fleet.connectParallelClient()
		readPages(t, client, keys, 100*time.Microsecond, time.Second)
		before := node.segmentCount.Load()
		readPages(t, client, keys, 100*time.Microsecond, time.Second)
		if count := node.segmentCount.Load() - before; count < 400 || count > 800 {
			t.Errorf("the node received %d messages in a second, expected about 330 rounds and 120 of the light senders", count)
		}
		time.Sleep(settleTime)
	})
}
