package client

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/lodestar/internal/router"
)

func TestIdleClientAddsNoDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := startFleet(t, 1, 1)
		client := fleet.connectClient(Options{})
		for _, key := range fleet.putKeys(100) {
			startedAt := time.Now()
			requireAnswerFrom(t, client, key, "r0-0")
			if elapsed := time.Since(startedAt); elapsed != localRoundTrip {
				t.Fatalf("Get took %v, expected the round trip of %v", elapsed, localRoundTrip)
			}
		}
	})
}

func TestConcurrentCallersShareSocketWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := startFleet(t, 1, 1)
		keys := fleet.putKeys(2000)
		client := fleet.connectClient(Options{})
		var callers sync.WaitGroup
		for _, key := range keys {
			callers.Go(func() {
				if result, err := client.Get(t.Context(), key); err != nil || string(result.Value) != key {
					t.Errorf("Get(%q) = %+v, %v", key, result, err)
				}
			})
			time.Sleep(20 * time.Microsecond)
		}
		callers.Wait()
		if count := fleet.nodes[0].segmentCount.Load(); count > 50 {
			t.Errorf("socket write count = %d for %d reads in 40 ms, expected at most 50", count, len(keys))
		}
	})
}

func TestReplyIsSharedOnlyWithinOneBatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := startFleet(t, 1, 1)
		node := fleet.nodes[0]
		key := fleet.putKey("price", node, "old")
		client := fleet.connectClient(Options{})
		node.Evict(key)
		node.SetHolding(true)
		waitForEarly := startAsync(func() ([]KeyResult, error) { return client.MGet(t.Context(), []string{key, key, key}) })
		early := node.TakeHeld(t, 1)[0]
		oldResult := node.Execute(early)
		node.Put(key, "new")
		node.Evict(key)
		waitForLate := startAsync(func() (Result, error) { return client.Get(t.Context(), key) })
		waitForStrict := startAsync(func() (Result, error) { return client.Get(t.Context(), key, Strict()) })
		late := node.TakeHeld(t, 2)
		early.Done(oldResult)
		node.Complete(late...)

		results, err := waitForEarly()
		results[0].Value[0] = 'x'
		if err != nil || string(results[1].Value) != "old" || string(results[2].Value) != "old" {
			t.Errorf("MGet = %+v, %v, expected independent copies of the old value", results, err)
		}
		for _, wait := range []func() (Result, error){waitForLate, waitForStrict} {
			if result, err := wait(); err != nil || string(result.Value) != "new" {
				t.Errorf("late Get = %+v, %v, expected the new value", result, err)
			}
		}
		if count := fleet.countSubmissions(); count != 3 {
			t.Errorf("submission count = %d, expected 3", count)
		}
	})
}

func TestMGetReturnsAnsweredKeysWhenContextEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := startFleet(t, 1, 1)
		keys := fleet.putKeys(2)
		client := fleet.connectClient(Options{})
		fleet.nodes[0].Evict(keys[0])
		fleet.nodes[0].SetHolding(true)
		ctx, cancel := context.WithTimeout(t.Context(), freshLimit)
		defer cancel()
		startedAt := time.Now()
		results, err := client.MGet(ctx, keys)
		fleet.nodes[0].Complete(fleet.nodes[0].TakeHeld(t, 1)...)
		time.Sleep(settleTime)
		if miss := results[0]; !errors.Is(err, context.DeadlineExceeded) || !errors.Is(miss.Err, err) || miss.Value != nil || !miss.ReceivedAt.IsZero() {
			t.Errorf("miss = %+v with error %v, expected only the context's error", miss, err)
		}
		if hit := results[1]; hit.Err != nil || string(hit.Value) != keys[1] || hit.ReceivedAt.Sub(startedAt) != localRoundTrip {
			t.Errorf("hit = %+v, expected its value after %v", hit, localRoundTrip)
		}
		requireNothingPending(t, client)
	})
}

func TestQueueLimitsAndClose(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := startFleet(t, 1, 1)
		client := fleet.connectClient(Options{MaxPendingKeys: 3, MaxPendingWriteBytes: 10})
		fleet.nodes[0].SetHolding(true)
		waitForWrite := startAsync(func() (WriteResult, error) { return client.Set(t.Context(), "a", make([]byte, 8)) })
		waitForRead := startAsync(func() (Result, error) { return client.Get(t.Context(), "b") })
		fleet.nodes[0].TakeHeld(t, 2)

		_, writeErr := client.Set(t.Context(), "c", make([]byte, 3))
		_, readErr := client.MGet(t.Context(), []string{"d", "e"})
		for _, err := range []error{writeErr, readErr} {
			if refusal := requireErrorType[*RefusedError](t, err); refusal.Node != "" {
				t.Errorf("refusal = %+v, expected one by the client", refusal)
			}
		}

		_ = client.Close()
		_, writeErr = waitForWrite()
		_, readErr = waitForRead()
		_, lateErr := client.Delete(t.Context(), "f")
		for _, err := range []error{requireErrorType[*UnknownWriteError](t, writeErr), readErr, lateErr} {
			if !errors.Is(err, ErrClosed) {
				t.Errorf("error = %v, expected ErrClosed", err)
			}
		}
		requireNothingPending(t, client)
	})
}

func TestFixedSetOfCallersIsNotDelayed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callCount = 50
		fleet := startFleet(t, 1, 4)
		keys := fleet.putKeys(8 * callCount)
		client := fleet.connectClient(Options{})
		startedAt := time.Now()
		var callers sync.WaitGroup
		for ownKeys := range slices.Chunk(keys, callCount) {
			callers.Go(func() {
				for _, key := range ownKeys {
					if _, err := client.Get(t.Context(), key); err != nil {
						t.Error(err)
					}
				}
			})
		}
		callers.Wait()
		// A call can also wait for the one batch that is in flight on its link.
		if elapsed, limit := time.Since(startedAt), callCount*localRoundTrip*3/2; elapsed > limit {
			t.Errorf("%d calls in a row took %v, expected at most %v", callCount, elapsed, limit)
		}
	})
}

func TestTimeoutEndsCallsOfAnyAge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := startFleet(t, 1, 1)
		client := fleet.connectClient(Options{Timeout: time.Second})
		fleet.nodes[0].SetHolding(true)
		var callers sync.WaitGroup
		for index := range 300 {
			time.Sleep(7 * time.Millisecond)
			callers.Go(func() {
				startedAt := time.Now()
				_, err := client.Get(t.Context(), strconv.Itoa(index))
				if elapsed := time.Since(startedAt); !errors.Is(err, context.DeadlineExceeded) || elapsed < time.Second || elapsed > time.Second+router.TickInterval {
					t.Errorf("Get = %v after %v, expected the timeout within a tick of 1s", err, elapsed)
				}
			})
		}
		callers.Wait()
		time.Sleep(settleTime)
		requireNothingPending(t, client)
	})
}
