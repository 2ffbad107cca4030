package cache

import (
	"testing"

	"example.com/lodestar/internal/cache/store"
	"example.com/lodestar/internal/config"
)

func TestPeerMemoryComesFromTheStore(t *testing.T) {
	for _, test := range []struct {
		limitBytes, expectedBytes int64
		peerCount                 int
	}{{256 << 20, 0, 0}, {256 << 20, 25 << 20, 400}, {config.MinCacheMemory, 19 << 17, 400}} {
		before, err := PlanMemory(test.limitBytes)
		if err != nil {
			t.Fatal(err)
		}
		after := before
		after.ReserveForPeers(test.peerCount)
		if added, removed := after.HeapBytes-before.HeapBytes, before.StoreBytes-after.StoreBytes; added != test.expectedBytes || removed != added {
			t.Errorf("%+v: the heap gained %d bytes and the store lost %d, expected %d each", test, added, removed, test.expectedBytes)
		}
	}
}

func TestStoreAcceptsItsPartOfTheLargestMemory(t *testing.T) {
	if plan, err := PlanMemory(config.MaxCacheMemory); err != nil || plan.StoreBytes > store.MaxMemoryLimit {
		t.Errorf("PlanMemory = %+v, %v, expected at most %d bytes for the store", plan, err, store.MaxMemoryLimit)
	}
}

func TestWorkerCountFollowsThreadsAndMemory(t *testing.T) {
	for _, test := range []struct {
		limitBytes                 int64
		threadCount, expectedCount int
	}{
		{config.MinCacheMemory, 8, 1}, {256 << 20, 8, 2}, {4 << 30, 1, 1}, {4 << 30, 8, 16}, {4 << 30, 96, 32},
		{64 << 30, 1, 1}, {1 << 40, 1, 32}, {config.MaxCacheMemory, 8, 63},
	} {
		plan, err := PlanMemory(test.limitBytes)
		if workerCount := plan.ComputeWorkerCount(test.threadCount); err != nil || workerCount != test.expectedCount {
			t.Errorf("%+v: worker count = %d with error %v", test, workerCount, err)
		}
	}
}
