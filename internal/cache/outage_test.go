package cache

import (
	"testing"
	"time"

	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/network/rpc"
)

func TestRetryAfterGrowsWithAnOutage(t *testing.T) {
	for name, startCall := range map[string]func(*testNode) *call{
		"write": (*testNode).setPrice,
		"read":  func(node *testNode) *call { return node.get(priceKey) },
	} {
		t.Run(name, func(t *testing.T) {
			f := startFleetWithProduct(t, 1)
			node := f.nodes["r0-0"]
			// sampleRetryAfter makes one call per 10 ms.
			sampleRetryAfter := func(count int) (mean, longest time.Duration) {
				for range count {
					retryAfter := startCall(node).expectStatus(frontend.StatusRefused).RetryAfter
					mean, longest = mean+retryAfter/time.Duration(count), max(longest, retryAfter)
					f.run(10 * time.Millisecond)
				}
				return mean, longest
			}
			for range 2 {
				f.world.IsBlocked = func(from, to rpc.Address) bool { return from == backendAddress || to == backendAddress }
				f.run(10 * time.Second) // until the links are closed
				if _, longest := sampleRetryAfter(10); longest > 350*time.Millisecond {
					t.Fatalf("longest retry-after of the first refusals = %v, expected at most 350ms", longest)
				}
				sampleRetryAfter(1500)
				if mean, longest := sampleRetryAfter(400); mean < 900*time.Millisecond || longest > maxOutageRetryAfter {
					t.Fatalf("retry-after has mean %v and maximum %v after 15 s, expected at least 900ms and at most %v", mean, longest, maxOutageRetryAfter)
				}
				f.world.IsBlocked = nil
				f.run(5 * time.Second)
				startCall(node).expectStatus(frontend.StatusOK)
			}
		})
	}
}

// isolateOwner lets r0-0 reach only r0-1, as when the links of a region return one by one.
func (f *testFleet) isolateOwner() {
	f.world.IsBlocked = func(from, to rpc.Address) bool {
		return from.HostPort == "r0-0" && to.HostPort != "r0-1" || to.HostPort == "r0-0" && from.HostPort != "r0-1"
	}
	f.run(6 * time.Second)
}

func TestReadBypassesAnOwnerWithoutAHead(t *testing.T) {
	f := startFleetWithProduct(t, 2)
	f.isolateOwner()
	for _, key := range []string{priceKey, catalogKey} {
		if c := f.nodes["r0-1"].get(key).expectFresh(1, frontend.SourcePeer); c.latency > 100*time.Millisecond {
			t.Errorf("latency of %s = %v, expected one round trip to r1", key, c.latency)
		}
	}
	f.expectOriginReads(0)
}

func TestKeyThatOnlyAnOwnerWithoutAHeadHoldsIsMarkedStale(t *testing.T) {
	f := startFleet(t, 2)
	f.writeUnseen(catalogKey)
	f.nodes["r0-0"].get(catalogKey).expectFresh(1, frontend.SourceOrigin)
	f.isolateOwner()
	f.backend.refusesFetches = true
	f.nodes["r0-1"].get(catalogKey).expectValue(1, true)
	f.expectOriginReads(1)
}
