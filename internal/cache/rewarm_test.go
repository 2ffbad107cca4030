package cache

import (
	"fmt"
	"testing"
	"time"

	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/status"
	"example.com/lodestar/internal/verify/testsize"
)

const (
	rewarmKeyCount = 2000
	// The keys below hotKeyCount are read hotReadsPerKey times.
	hotKeyCount, hotReadsPerKey = 50, 200
)

func makePriceKey(index int) string { return fmt.Sprintf("price:{%d}", index) }

// startFleetWithPrices caches rewarmKeyCount prices and catalogKey in every region. As many other prices are in no cache.
func startFleetWithPrices(t *testing.T, regionCount int) (*testFleet, *testNode) {
	f := startFleet(t, regionCount)
	for index := range rewarmKeyCount {
		f.write(makePriceKey(index))
		f.writeUnseen(makePriceKey(rewarmKeyCount + index))
	}
	f.write(catalogKey)
	f.run(time.Second)
	owner := f.nodes["r0-0"]
	for index := range hotKeyCount * hotReadsPerKey {
		owner.get(makePriceKey(index%hotKeyCount)).expectFresh(1, frontend.SourceLocal)
	}
	f.backend.originLatency = 5 * time.Millisecond
	return f, owner
}

// rewriteFamily changes every value of family without a record.
func (f *testFleet) rewriteFamily(family string, version keyspace.Version) {
	f.discardFamily(family, version, func(row *keyspace.Record) { row.Value = fmt.Appendf(nil, "v%d", version) })
	f.run(20 * time.Millisecond)
}

// countRefilled returns how many of the first keyCount prices have no placeholder at n. It counts as no read.
func (n *testNode) countRefilled(keyCount int) (count int) {
	for index := range keyCount {
		if key := []byte(makePriceKey(index)); !n.partitions.store.HasPlaceholder(testPartitionCount.LocateKey(key), key) {
			count++
		}
	}
	return count
}

func (n *testNode) expectLocalPrices(keyCount int, version keyspace.Version) {
	n.fleet.Helper()
	for index := range keyCount {
		n.get(makePriceKey(index)).expectFresh(version, frontend.SourceLocal)
	}
}

func TestDiscardedFamilyRefillsOnlyItsCachedKeysHottestFirst(t *testing.T) {
	testsize.SkipIfShort(t)
	t.Parallel()
	for family, expectedReadCount := range map[string]int{"price": rewarmKeyCount, "": rewarmKeyCount + 1} {
		t.Run("family="+family, func(t *testing.T) {
			f, owner := startFleetWithPrices(t, 1)
			f.rewriteFamily(family, discardVersion)
			f.waitUntil(time.Minute, "the hot keys are refilled", func() bool { return owner.countRefilled(hotKeyCount) == hotKeyCount && f.backend.originReadCount > 0 })
			if count := owner.countRefilled(rewarmKeyCount); count > 2*hotKeyCount || !f.backend.lastFetch.IsLowPriority {
				t.Fatalf("%d keys were refilled with the %d hot ones, by fetches like %+v, expected those first and at low priority", count, hotKeyCount, f.backend.lastFetch)
			}
			f.run(5 * time.Second)
			owner.expectLocalPrices(rewarmKeyCount, discardVersion)
			f.expectOriginReads(expectedReadCount)
		})
	}
}

func TestRefillContinuesAfterRefusalsAndProbesSlowly(t *testing.T) {
	testsize.SkipIfShort(t)
	t.Parallel()
	const outage = time.Minute
	f, owner := startFleetWithPrices(t, 3)
	f.backend.brokenFamily = "price"
	f.rewriteFamily("", discardVersion)
	f.run(outage)
	owner.get(catalogKey).expectFresh(discardVersion, frontend.SourceLocal)
	if count := status.ReadMetric(owner.metrics.originFetches); count > outage.Seconds() {
		t.Fatalf("fetch count is %v in an outage of %v, expected under one a second", count, outage)
	}
	f.backend.brokenFamily, f.backend.budget = "", 1000
	f.run(time.Minute)
	for _, name := range []string{"r0-0", "r1-0", "r2-0"} {
		f.nodes[name].expectLocalPrices(rewarmKeyCount, discardVersion)
	}
}

func TestRefillsOfRepeatedDiscardsEnd(t *testing.T) {
	testsize.SkipIfShort(t)
	t.Parallel()
	f, owner := startFleetWithPrices(t, 1)
	version, readCounts := discardVersion, []int{}
	for range 16 {
		version++
		f.backend.originReadCount = 0
		f.rewriteFamily("price", version)
		f.run(2 * time.Second)
		readCounts = append(readCounts, f.backend.originReadCount)
	}
	if readCounts[2] != rewarmKeyCount || readCounts[3] != hotKeyCount || readCounts[15] != 0 || owner.partitions.store.GetStats().EntryCount != 1 {
		t.Fatalf("origin reads after each discard are %v, expected three full refills, and then fewer down to 0", readCounts)
	}
}

func TestReadOfAKeyThatIsBeingRefilledHasItsOwnPriority(t *testing.T) {
	f := startFleet(t, 1)
	owner := f.nodes["r0-0"]
	f.write(priceKey)
	f.run(time.Second)
	f.backend.originLatency, f.backend.refusesFetches = 200*time.Millisecond, true
	f.rewriteFamily("price", discardVersion)
	f.waitUntil(time.Second, "a fetch of low priority", func() bool { return f.backend.lastFetch.IsLowPriority })
	f.backend.refusesFetches = false
	f.run(50 * time.Millisecond)
	owner.get(priceKey).expectFresh(discardVersion, frontend.SourceOrigin)
	if f.backend.lastFetch.IsLowPriority {
		t.Fatal("the last fetch has low priority, expected a second one for the read")
	}
}
