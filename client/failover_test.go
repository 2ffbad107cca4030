package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/router"
)

func TestReadsStayFreshThroughFaults(t *testing.T) {
	pause := func(node *testNode) { node.isPaused.Store(true) }
	resume := func(node *testNode) { node.isPaused.Store(false) }
	kill := func(node *testNode) { node.crash() }
	shutDown := func(node *testNode) { node.shutDown() }
	tests := []struct {
		name           string
		nodeCount      int
		inject, repair func(*testNode)
		duration       time.Duration
	}{
		{"node killed", 1, kill, (*testNode).start, time.Second},
		{"region killed", 4, kill, (*testNode).start, time.Second},
		{"two regions killed", 8, kill, (*testNode).start, time.Second},
		{"node paused", 1, pause, resume, time.Second},
		{"node paused past the dead timeout", 1, pause, resume, router.DeadTimeout + time.Second},
		{"region paused", 4, pause, resume, time.Second},
		{"region shut down", 4, shutDown, (*testNode).start, time.Second},
		{"region not ready", 4, func(node *testNode) { node.SetReady(false) }, func(node *testNode) { node.SetReady(true) }, time.Second},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				fleet := startFleet(t, 3, 4)
				keys := fleet.putKeys(24)
				client := fleet.connectClient(Options{})
				var readers sync.WaitGroup
				readPages := func(duration time.Duration) {
					for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(9 * time.Millisecond) {
						readers.Go(func() {
							ctx, cancel := context.WithTimeout(t.Context(), freshLimit)
							defer cancel()
							results, _ := client.MGet(ctx, keys)
							for index, result := range results {
								if result.Err != nil || string(result.Value) != keys[index] {
									t.Errorf("result of %q = %+v, expected its value within %v", keys[index], result, freshLimit)
								}
							}
						})
					}
				}
				readPages(100 * time.Millisecond)
				for _, node := range fleet.nodes[:test.nodeCount] {
					test.inject(node)
				}
				readPages(test.duration)
				for _, node := range fleet.nodes[:test.nodeCount] {
					test.repair(node)
				}
				readPages(400 * time.Millisecond)
				readers.Wait()
				for _, key := range keys {
					requireAnswerFrom(t, client, key, fleet.getOwnerName("r0", key))
				}
				requireNothingPending(t, client)
			})
		})
	}
}

func TestIdleClientSurvivesPausedRegion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := startFleet(t, 3, 4)
		key := fleet.putKey("price", fleet.nodes[0], "1")
		client := fleet.connectClient(Options{})
		for _, node := range fleet.nodes[:4] {
			node.isPaused.Store(true)
		}
		startedAt := time.Now()
		result, err := client.Get(t.Context(), key)
		if elapsed := time.Since(startedAt); err != nil || elapsed > 150*time.Millisecond {
			t.Fatalf("Get = %+v, %v after %v, expected one stall detection and one round trip", result, err, elapsed)
		}
	})
}

func TestResetResendsReadWithinRegion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := startFleet(t, 2, 2)
		owner := fleet.nodes[0]
		key := fleet.putKey("price", owner, "1")
		client := fleet.connectClient(Options{})
		owner.Evict(key)
		owner.SetHolding(true)
		wait := startAsync(func() (Result, error) { return client.Get(t.Context(), key) })
		owner.TakeHeld(t, 1)
		crashedAt := time.Now()
		owner.crash()
		if result, err := wait(); err != nil || result.Node != "r0-1" || time.Since(crashedAt) > 2*localRoundTrip {
			t.Fatalf("Get = %+v, %v after %v, expected an answer from r0-1 at once", result, err, time.Since(crashedAt))
		}
	})
}

func TestSentWriteIsNeverResent(t *testing.T) {
	faults := map[string]func(*testNode){
		"reset":   func(node *testNode) { node.crash() },
		"stall":   func(node *testNode) { node.isPaused.Store(true) },
		"timeout": func(*testNode) {},
	}
	for name, inject := range faults {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				fleet := startFleet(t, 2, 2)
				owner := fleet.nodes[0]
				key := fleet.putKey("price", owner, "1")
				client := fleet.connectClient(Options{})
				owner.SetHolding(true)
				wait := startAsync(func() (WriteResult, error) { return client.Set(t.Context(), key, []byte("2")) })
				owner.TakeHeld(t, 1)
				inject(owner)
				_, err := wait()
				if unknown := requireErrorType[*UnknownWriteError](t, err); unknown.Node != owner.name {
					t.Errorf("Node = %q, expected %q", unknown.Node, owner.name)
				}
				time.Sleep(2 * router.DeadTimeout)
				if count := fleet.countSubmissions(); count != 1 {
					t.Errorf("submission count = %d, expected 1", count)
				}
				requireNothingPending(t, client)
			})
		})
	}
}

func TestWritesAvoidStalledNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := startFleet(t, 2, 2)
		key := fleet.putKey("price", fleet.nodes[0], "1")
		client := fleet.connectClient(Options{})
		fleet.nodes[0].isPaused.Store(true)
		if _, err := client.Get(t.Context(), key); err != nil {
			t.Fatal(err)
		}
		if result, err := client.Set(t.Context(), key, []byte("2")); err != nil || result.Node != "r0-1" {
			t.Fatalf("Set = %+v, %v, expected an acknowledgement from r0-1", result, err)
		}
	})
}

func TestShutdownAcknowledgesPendingWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := startFleet(t, 1, 2)
		owner := fleet.nodes[0]
		key := fleet.putKey("price", owner, "1")
		client := fleet.connectClient(Options{})
		owner.SetHolding(true)
		wait := startAsync(func() (WriteResult, error) { return client.Set(t.Context(), key, []byte("2")) })
		held := owner.TakeHeld(t, 1)
		owner.shutDown()
		time.Sleep(500 * time.Millisecond)
		requireAnswerFrom(t, client, key, "r0-1")
		owner.Complete(held...)
		if result, err := wait(); err != nil || result.Node != owner.name {
			t.Fatalf("Set = %+v, %v, expected an acknowledgement from %s", result, err, owner.name)
		}
		time.Sleep(3 * router.TickInterval)
		if usedBytes := owner.bufferLimit.GetUsedBytes(); usedBytes != 0 {
			t.Errorf("used bytes = %d, expected 0 once the client has closed its connection", usedBytes)
		}
	})
}

// TestNoWriteIsAppliedTwice checks each write's outcome against what the nodes received.
func TestNoWriteIsAppliedTwice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := startFleet(t, 2, 2)
		const writeCount = 6000
		var applyCounts [writeCount]atomic.Int32
		for _, node := range fleet.nodes {
			node.SetInterceptor(func(request *frontend.Request) (frontend.Result, bool) {
				applyCounts[int(request.Value[0])<<8|int(request.Value[1])].Add(1)
				return frontend.Result{}, false
			})
		}
		client := fleet.connectClient(Options{Timeout: 300 * time.Millisecond})
		random := rand.New(rand.NewPCG(1, 2))
		var errs [writeCount]error
		var writers sync.WaitGroup
		for index := range writeCount {
			writers.Go(func() {
				_, errs[index] = client.Set(t.Context(), fmt.Sprint(index), []byte{byte(index >> 8), byte(index)})
			})
			time.Sleep(700 * time.Microsecond)
			if node := fleet.nodes[random.IntN(len(fleet.nodes))]; index%50 == 0 {
				node.isPaused.Store(random.IntN(3) == 0)
				if random.IntN(3) == 0 {
					node.crash()
					node.start()
				}
			}
		}
		writers.Wait()
		for _, node := range fleet.nodes {
			node.isPaused.Store(false)
		}
		time.Sleep(settleTime)
		countByOutcome := map[string]int{}
		for index, err := range errs {
			outcome, least, most := "failed", int32(0), int32(0)
			if _, isUnknown := errors.AsType[*UnknownWriteError](err); isUnknown {
				outcome, most = "unknown", 1
			} else if err == nil {
				outcome, least, most = "acknowledged", 1, 1
			}
			countByOutcome[outcome]++
			if count := applyCounts[index].Load(); count < least || count > most {
				t.Errorf("write %d is %s (%v) and was applied %d times", index, outcome, err, count)
			}
		}
		if countByOutcome["unknown"] == 0 || countByOutcome["acknowledged"] == 0 {
			t.Errorf("outcomes = %v, expected both unknown and acknowledged writes", countByOutcome)
		}
		requireNothingPending(t, client)
	})
}

func refuseRequest(*frontend.Request) (frontend.Result, bool) {
	return newRefusal(70*time.Millisecond, "over budget"), true
}

func TestLimitRefusalIsNotRetried(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := startFleet(t, 2, 2)
		key := fleet.putKey("price", fleet.nodes[0], "1")
		fleet.nodes[0].Evict(key)
		fleet.nodes[0].SetInterceptor(refuseRequest)
		_, err := fleet.connectClient(Options{}).Get(t.Context(), key)
		expected := RefusedError{Node: "r0-0", RetryAfter: 70 * time.Millisecond, Reason: "over budget"}
		if refusal := requireErrorType[*RefusedError](t, err); *refusal != expected {
			t.Errorf("refusal = %+v, expected %+v", *refusal, expected)
		}
	})
}

func TestNodeThatIsNotReady(t *testing.T) {
	markStale := func(request *frontend.Request) (frontend.Result, bool) {
		if !request.AllowsStale {
			return refuseRequest(request)
		}
		return frontend.Result{Status: frontend.StatusOK, Exists: true, IsStale: true, Version: 1, Value: []byte("old")}, true
	}
	tests := []struct {
		name          string
		options       []ReadOption
		prepareRemote func(node *testNode, key string)
		expected      string
	}{
		{"refusal goes to another region", nil, func(*testNode, string) {}, "r1-0 new false"},
		{"stale reply goes to another region", []ReadOption{AllowStale()}, func(*testNode, string) {}, "r1-0 new false"},
		{"refusal is returned when cut off", nil, func(node *testNode, _ string) { node.crash() }, "r0-0 refused"},
		{"stale reply is returned when cut off", []ReadOption{AllowStale()}, func(node *testNode, _ string) { node.crash() }, "r0-0 old true"},
		{"redirect happens once", nil, func(node *testNode, key string) {
			node.Evict(key)
			node.SetInterceptor(refuseRequest)
			node.SetReady(node.name != "r1-0")
		}, "r1-0 refused"},
		{"stale reply survives a refused redirect", []ReadOption{AllowStale()}, func(node *testNode, key string) {
			node.Evict(key)
			node.SetInterceptor(refuseRequest)
		}, "r0-0 old true"},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				fleet := startFleet(t, 2, 2)
				key := fleet.putKey("catalog", fleet.nodes[0], "new")
				fleet.nodes[1].crash()
				client := fleet.connectClient(Options{})
				time.Sleep(regionRoundTrip + router.TickInterval) // The first pongs arrive, so only replies reveal the changes.
				fleet.nodes[0].SetReady(false)
				fleet.nodes[0].Evict(key)
				fleet.nodes[0].SetInterceptor(markStale)
				test.prepareRemote(fleet.nodes[2], key)
				test.prepareRemote(fleet.nodes[3], key)
				result, err := client.Get(t.Context(), key, test.options...)
				actual := fmt.Sprintf("%s %s %v", result.Node, result.Value, result.IsStale)
				if err != nil {
					actual = requireErrorType[*RefusedError](t, err).Node + " refused"
				}
				if actual != test.expected {
					t.Errorf("outcome = %q, expected %q", actual, test.expected)
				}
			})
		})
	}
}

func TestSlowReadsAreHedgedUpToTheCap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := startFleet(t, 2, 1)
		keys := fleet.putKeys(1000)
		client := fleet.connectClient(Options{})
		fleet.nodes[0].Evict(keys...)
		fleet.nodes[0].SetHolding(true)
		ctx, cancel := context.WithTimeout(t.Context(), freshLimit)
		defer cancel()
		results, _ := client.MGet(ctx, keys)
		answeredCount := 0
		for _, result := range results {
			if result.Err == nil && strings.HasPrefix(result.Node, "r1") {
				answeredCount++
			}
		}
		if expected := len(keys) / 20; answeredCount != expected {
			t.Errorf("hedged read count = %d, expected %d", answeredCount, expected)
		}
	})
}

func TestOnlyNodePauses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := startFleet(t, 1, 1)
		node := fleet.nodes[0]
		key := fleet.putKey("price", node, "1")
		client := fleet.connectClient(Options{})
		node.isPaused.Store(true)
		waitForFirst := startAsync(func() (Result, error) { return client.Get(t.Context(), key) })
		time.Sleep(200 * time.Millisecond)
		waitForSecond := startAsync(func() (Result, error) { return client.Get(t.Context(), key) })
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		defer cancel()
		if _, err := client.Set(ctx, key, []byte("2")); !errors.Is(err, context.DeadlineExceeded) || errors.As(err, new(*UnknownWriteError)) {
			t.Errorf("Set error = %v, expected the deadline of a write that was not sent", err)
		}
		node.isPaused.Store(false)
		for _, wait := range []func() (Result, error){waitForFirst, waitForSecond} {
			if result, err := wait(); err != nil || string(result.Value) != "1" {
				t.Errorf("Get = %+v, %v, expected value 1", result, err)
			}
		}
		node.crash()
		time.Sleep(localRoundTrip)
		_, err := client.Get(t.Context(), key)
		if refusal := requireErrorType[*RefusedError](t, err); refusal.RetryAfter <= 0 || fleet.countSubmissions() != 0 {
			t.Errorf("refusal = %+v with %d submissions, expected a retry-after and none", refusal, fleet.countSubmissions())
		}
		requireNothingPending(t, client)
	})
}

func TestLimitRefusalPausesHedges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := startFleet(t, 2, 1)
		keys, node := fleet.putKeys(100), fleet.nodes[0]
		client := fleet.connectClient(Options{})
		node.Evict(keys...)
		node.SetHolding(true)
		waitForRefusal := startAsync(func() (Result, error) { return client.Get(t.Context(), keys[0]) })
		node.TakeHeld(t, 1)[0].Done(newRefusal(time.Second, frontend.ReasonOverBudget))
		if _, err := waitForRefusal(); !errors.As(err, new(*RefusedError)) {
			t.Fatalf("Get error = %v, expected a refusal", err)
		}
		for _, expectsHedge := range []bool{false, true} {
			ctx, cancel := context.WithTimeout(t.Context(), freshLimit)
			results, _ := client.MGet(ctx, keys)
			cancel()
			if isHedged := slices.ContainsFunc(results, func(result KeyResult) bool { return result.Err == nil }); isHedged != expectsHedge {
				t.Errorf("isHedged = %v, expected %v", isHedged, expectsHedge)
			}
			time.Sleep(router.HedgePause)
		}
	})
}
