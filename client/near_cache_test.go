package client

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/nearcache"
)

// nearCacheFixture is a client with a near cache, whose node gives every read the answer in its field.
type nearCacheFixture struct {
	*Client
	t      *testing.T
	node   *testNode
	answer frontend.Result
}

func runWithNearCache(t *testing.T, test func(f *nearCacheFixture)) {
	synctest.Test(t, func(t *testing.T) {
		fleet := startFleet(t, 1, 1)
		f := &nearCacheFixture{Client: fleet.connectClient(Options{NearCacheBytes: minNearCacheBytes}), t: t, node: fleet.nodes[0]}
		f.setAnswer(1, 0)
		test(f)
	})
}

// setAnswer makes version its own index in the log.
func (f *nearCacheFixture) setAnswer(version keyspace.Version, age time.Duration) {
	evidence := frontend.Evidence{LogID: 1, WrittenAt: keyspace.Index(version), AsOf: keyspace.Index(version), Age: age}
	f.answer = frontend.Result{Status: frontend.StatusOK, Exists: true, Value: []byte("value"), Version: version, Evidence: evidence}
	answer := f.answer
	f.node.SetInterceptor(func(*frontend.Request) (frontend.Result, bool) { return answer, true })
}

func (f *nearCacheFixture) expectRead(isHit bool, version uint64, options ...ReadOption) {
	f.t.Helper()
	result, err := f.Get(f.t.Context(), "key", options...)
	if err != nil || (result.Node == "") != isHit || result.Version != version || string(result.Value) != "value" {
		f.t.Fatalf("Get = %+v, %v, expected version %d and isHit = %t", result, err, version, isHit)
	}
	clear(result.Value) // The caller owns it.
}

func (f *nearCacheFixture) storeCopy() {
	f.t.Helper()
	for range nearcache.ProxyHotReadCount {
		f.expectRead(false, 1)
	}
	f.expectRead(true, 1)
}

func TestNearCacheAnswersHotKeysBesideOthers(t *testing.T) {
	runWithNearCache(t, func(f *nearCacheFixture) {
		f.storeCopy()
		f.setAnswer(2, 0)
		check := func(results []KeyResult) {
			if results[0].Version != 2 || results[1].Version != 1 || string(results[1].Value) != "value" || results[2].Err == nil || results[3].Version != 2 {
				f.t.Errorf("results = %+v, expected a miss, a hit, an error and a miss", results)
			}
		}
		keys := []string{"before", "key", string(make([]byte, keyspace.MaxKeyBytes+1)), "after"}
		results, _ := f.MGet(f.t.Context(), keys)
		check(results)
		f.StartMGet(f.t.Context(), keys, check)
		time.Sleep(nearcache.RefreshAge)
		f.expectRead(false, 2)
		f.expectRead(true, 2)
		_ = f.Close()
		if _, err := f.Get(f.t.Context(), "key"); !errors.Is(err, ErrClosed) {
			f.t.Errorf("error = %v after Close, expected ErrClosed", err)
		}
	})
}

func TestNearCacheHonoursReadOptions(t *testing.T) {
	runWithNearCache(t, func(f *nearCacheFixture) {
		f.storeCopy()
		f.expectRead(true, 1, MinVersion(1))
		f.setAnswer(2, 0)
		f.expectRead(false, 2, MinVersion(2))
		f.setAnswer(3, 0)
		f.expectRead(false, 3, Strict())
		f.expectRead(true, 3)
	})
}

func TestNearCacheCopyExpiresWithItsEvidence(t *testing.T) {
	runWithNearCache(t, func(f *nearCacheFixture) {
		f.setAnswer(1, clock.FreshnessBound-50*time.Millisecond)
		f.storeCopy()
		time.Sleep(50 * time.Millisecond)
		f.expectRead(false, 1)
	})
}

func TestNearCacheKeepsNoMarkedStaleReply(t *testing.T) {
	runWithNearCache(t, func(f *nearCacheFixture) {
		stale := f.answer
		stale.IsStale = true
		f.node.SetInterceptor(func(*frontend.Request) (frontend.Result, bool) { return stale, true })
		for range 2 * nearcache.ProxyHotReadCount {
			f.expectRead(false, 1, AllowStale())
		}
	})
}

func TestNearCacheNeverHidesTheClientsOwnWrite(t *testing.T) {
	runWithNearCache(t, func(f *nearCacheFixture) {
		f.storeCopy()
		f.setAnswer(2, 0)
		if _, err := f.Set(f.t.Context(), "key", []byte("value")); err != nil {
			f.t.Fatal(err)
		}
		// A lagging node answers once.
		f.setAnswer(1, 0)
		f.expectRead(false, 1)
		f.setAnswer(2, 0)
		f.expectRead(false, 2)
		f.expectRead(true, 2)
	})
}
