package client

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/placement"
)

const testShardCount = keyspace.ShardCount(4)

// shardedFleet has two regions. Its nodes r0-<i> and r1-<i> form shard i.
type shardedFleet struct {
	*virtualFleet
	maps [testShardCount]atomic.Pointer[placement.Map]
	// keys has one key of each shard.
	keys [testShardCount]string
}

func startShardedFleet(t *testing.T) *shardedFleet {
	f := &shardedFleet{virtualFleet: startFleet(t, 2, int(testShardCount))}
	for _, key := range f.putKeys(64) {
		f.keys[testShardCount.LocateKey([]byte(key))] = key
	}
	for index := range f.maps {
		f.publishShard(index, 1, f.listNodes(index))
	}
	for _, node := range f.nodes {
		node.server.GetShardPlacement = func(index int) *placement.Map { return f.maps[index].Load() }
	}
	return f
}

func (f *shardedFleet) listNodes(shardIndex int) []*testNode {
	return []*testNode{f.nodes[shardIndex], f.nodes[int(testShardCount)+shardIndex]}
}

func (f *shardedFleet) publishShard(index int, epoch uint64, nodes []*testNode) {
	placementMap := newPlacement(epoch, nodes)
	placementMap.Shard = testShardCount.GetShard(index)
	f.maps[index].Store(placementMap)
	for _, node := range nodes {
		node.SetPlacement(placementMap)
	}
}

func TestOneSeedLeadsToEveryShard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := startShardedFleet(t)
		client := fleet.connectClient(Options{Addrs: []string{"r0-2:7400"}})
		results, err := client.MGet(t.Context(), fleet.keys[:])
		for index, key := range fleet.keys {
			written, writeErr := client.Set(t.Context(), key, nil)
			if expected := fleet.nodes[index].name; err != nil || writeErr != nil || results[index].Node != expected || written.Node != expected {
				t.Errorf("%s was read from %q (%v) and written to %q (%v), expected %s", key, results[index].Node, err, written.Node, writeErr, expected)
			}
		}
		requireNothingPending(t, client)
	})
}

func TestEachShardHasItsOwnEpoch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := startShardedFleet(t)
		fleet.publishShard(0, 100, fleet.listNodes(0))
		client := fleet.connectClient(Options{})
		fleet.addNode("r0", 9)
		fleet.publishShard(1, 2, []*testNode{fleet.nodes[8], fleet.nodes[5]})
		time.Sleep(settleTime)
		requireAnswerFrom(t, client, fleet.keys[1], "r0-9")
		requireAnswerFrom(t, client, fleet.keys[0], "r0-0")
	})
}

func TestClientFindsAShardThatWasDownOrHasMoved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := startShardedFleet(t)
		withheld := fleet.maps[3].Swap(nil)
		client := fleet.connectClient(Options{})
		requireAnswerFrom(t, client, fleet.keys[2], "r0-2")
		_, err := client.Get(t.Context(), fleet.keys[3])
		if refusal := requireErrorType[*RefusedError](t, err); refusal.Code != RefusalNoRoute {
			t.Errorf("refusal = %+v, expected RefusalNoRoute", refusal)
		}
		fleet.maps[3].Store(withheld)
		fleet.nodes[0].crash() // The seed is no longer needed.
		time.Sleep(settleTime)
		requireAnswerFrom(t, client, fleet.keys[3], "r0-3")

		for _, node := range fleet.listNodes(3) {
			node.crash()
		}
		fleet.addNode("r0", 9)
		fleet.publishShard(3, 1, fleet.nodes[8:])
		time.Sleep(settleTime)
		requireAnswerFrom(t, client, fleet.keys[3], "r0-9")
	})
}

func TestSilentShardsCostOnlyTheirOwnKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxPendingKeys = 64
		fleet := startShardedFleet(t)
		client := fleet.connectClient(Options{MaxPendingKeys: maxPendingKeys, MaxPendingWriteBytes: 64})
		for _, node := range slices.Concat(fleet.listNodes(1), fleet.listNodes(2), fleet.listNodes(3)) {
			node.isPaused.Store(true)
		}
		var pendingQueue sync.WaitGroup
		defer pendingQueue.Wait()
		for index := range 3 * maxPendingKeys {
			pendingQueue.Go(func() { _, _ = client.Set(t.Context(), fleet.keys[1+index%3], []byte("12")) })
		}
		synctest.Wait()
		for index := range 3 * maxPendingKeys {
			pendingQueue.Go(func() { _, _ = client.Get(t.Context(), fleet.keys[1+index%3]) })
		}
		synctest.Wait()
		if _, err := client.Set(t.Context(), fleet.keys[0], []byte("12")); err != nil {
			t.Errorf("Set on the healthy shard failed: %v", err)
		}
		requireAnswerFrom(t, client, fleet.keys[0], "r0-0")
	})
}

func TestPageDoesNotWaitForAShardThatHasBeenSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := startShardedFleet(t)
		client := fleet.connectClient(Options{})
		for _, node := range fleet.listNodes(1) {
			node.isPaused.Store(true)
		}
		time.Sleep(settleTime)
		for range 100 {
			startedAt := time.Now()
			results, _ := client.MGet(t.Context(), fleet.keys[:2])
			if elapsed := time.Since(startedAt); results[0].Err != nil || results[1].Err == nil || elapsed > 2*localRoundTrip {
				t.Fatalf("results = %+v after %v, expected an answer and a refusal after one local round trip", results, elapsed)
			}
			time.Sleep(100 * time.Millisecond)
		}
	})
}

func TestPageDoesNotWaitLongForAShardThatIsStarting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := startShardedFleet(t)
		for _, node := range fleet.listNodes(1) {
			node.SetReady(false)
			node.SetHolding(true)
			node.Evict(fleet.keys[1])
		}
		client := fleet.connectClient(Options{})
		ctx, cancel := context.WithTimeout(t.Context(), freshLimit)
		defer cancel()
		_, err := client.MGet(ctx, fleet.keys[:2])
		if refusal := requireErrorType[*RefusedError](t, err); refusal.Code != RefusalNoRoute {
			t.Errorf("refusal = %+v, expected RefusalNoRoute", refusal)
		}
	})
}

// After a RefusalTimeout, a gateway reads the key again for the later reads that shared the request.
func TestTimeoutAtTheDeadlineOfAnUnreadyShardIsReportedAsNoRoute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := startShardedFleet(t)
		client := fleet.connectClient(Options{})
		for shardIndex, expectedCode := range []RefusalCode{RefusalTimeout, RefusalNoRoute} {
			for _, node := range fleet.listNodes(shardIndex) {
				node.SetReady(shardIndex == 0)
				node.Evict(fleet.keys[shardIndex])
				node.SetInterceptor(func(*frontend.Request) (frontend.Result, bool) {
					return frontend.Result{Status: frontend.StatusRefused, Code: RefusalTimeout}, true
				})
			}
			time.Sleep(settleTime)
			_, err := client.Get(t.Context(), fleet.keys[shardIndex])
			if refusal := requireErrorType[*RefusedError](t, err); refusal.Code != expectedCode {
				t.Errorf("shard %d: Code = %v, expected %v", shardIndex, refusal.Code, expectedCode)
			}
		}
	})
}

func TestReadInFlightEndsSoonAfterItsShardGoesSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := startShardedFleet(t)
		client := fleet.connectClient(Options{})
		for _, node := range fleet.listNodes(1) {
			node.isPaused.Store(true)
		}
		ctx, cancel := context.WithTimeout(t.Context(), freshLimit)
		defer cancel()
		_, err := client.Get(ctx, fleet.keys[1])
		_ = requireErrorType[*RefusedError](t, err)
	})
}

// A node waits for a fresh answer until the deadline that it is sent.
func TestMarkedStaleReplyOfAnUnreadyShardArrivesInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := startShardedFleet(t)
		client := fleet.connectClient(Options{})
		for _, node := range fleet.listNodes(1) {
			node.SetReady(false)
			node.Evict(fleet.keys[1])
			node.SetInterceptor(func(request *frontend.Request) (frontend.Result, bool) {
				time.Sleep(request.Deadline.Sub(clock.Now()) + flow.WheelResolution)
				return frontend.Result{Status: frontend.StatusOK, IsStale: true}, true
			})
		}
		time.Sleep(settleTime)
		if result, err := client.Get(t.Context(), fleet.keys[1], AllowStale()); err != nil || !result.IsStale {
			t.Errorf("Get = %+v, %v, expected a marked-stale result", result, err)
		}
	})
}
