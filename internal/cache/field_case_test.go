package cache

// These tests reproduce the known failures of similar systems; see journal/decisions/prior-art.md.

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus/testutil"

	"example.com/lodestar/internal/cache/fence"
	"example.com/lodestar/internal/cache/fill"
	"example.com/lodestar/internal/cache/store"
	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/verify/testsize"
)

func TestInvalidationThatOvertakesReplyRejectsIt(t *testing.T) {
	f := startFleet(t, 1)
	f.backend.isPlain, f.backend.originLatency = true, 500*time.Millisecond
	owner := f.nodes["r0-0"]
	// The key is created, overwritten and deleted, each time during a fill.
	for index, value := range [][]byte{[]byte("v1"), []byte("v2"), nil} {
		owner.evictAll()
		overtaken := owner.get(priceKey)
		f.run(50 * time.Millisecond)
		version := f.backend.commit(priceKey, value).Version
		overtaken.expectNotReplaced()
		f.expectCounter(owner.metrics.fillsRejectedByFence, float64(index+1))
		f.run(2 * time.Second)
		if value == nil {
			owner.get(priceKey).expectAbsent(version)
		} else {
			owner.get(priceKey).expectValue(version, false)
		}
	}
}

func TestWaitersOfOverwrittenFillNeverGetNil(t *testing.T) {
	testsize.SkipIfShort(t)
	for _, isPlain := range []bool{false, true} {
		for _, latency := range []time.Duration{200 * time.Millisecond, 400 * time.Millisecond, 800 * time.Millisecond} {
			t.Run(fmt.Sprintf("isPlain=%v,latency=%v", isPlain, latency), func(t *testing.T) {
				f := startFleet(t, 1)
				f.writeUnseen(priceKey)
				f.run(time.Second)
				f.backend.isPlain, f.backend.originLatency = isPlain, latency
				var calls []*call
				for range 500 {
					calls = append(calls, f.nodes["r0-0"].get(priceKey), f.nodes["r0-1"].get(priceKey))
				}
				f.run(50 * time.Millisecond)
				f.expectOriginReads(1)
				f.write(priceKey)
				for _, c := range calls {
					if c.wait().Status != frontend.StatusRefused || c.RetryAfter <= 0 {
						c.expectValue(min(max(c.Version, 1), 2), false)
					}
				}
			})
		}
	}
}

func TestTransferSlowerThanRetentionDoesNotRestart(t *testing.T) {
	const (
		retention     = 5 * time.Second
		writeInterval = 20 * time.Millisecond
	)
	f := startFleetWithCatalog(t, 2)
	f.nodes["r1-0"].setTransferRate(config.MinTransferRate)
	node, startedAt := f.startNode("r0-0", vfs.NewMem()), f.world.GetElapsed()
	for step := 0; !node.isWarm(); step++ {
		elapsed := f.world.GetElapsed() - startedAt
		if elapsed > 5*time.Minute || node.warmer.recipient.CountRequests() > int(testPartitionCount) || f.nodes["r1-0"].warmer.donor.CountRequests() > int(testPartitionCount) {
			t.Fatalf("after %v the node has %d requests, expected it warm or at most one for each partition", elapsed, node.warmer.recipient.CountRequests())
		}
		for index := range node.partitions.byID {
			if elapsed <= retention && node.partitions.byID[index].IsWarm {
				t.Fatalf("partition %d is warm after %v, expected more than the retention", index, elapsed)
			}
		}
		f.write(makeKey(step * 7))
		f.backend.trimPoint = f.backend.getHead().Index - keyspace.Index(retention/writeInterval)
		f.run(writeInterval)
	}
	// An entry takes at most 21 bytes, and the hot pass repeats none: nothing was read.
	if receivedBytes := testutil.ToFloat64(node.metrics.transferReceivedBytes); receivedBytes > 21*catalogSize {
		t.Fatalf("the node received %v bytes, expected each of %d entries at most once", receivedBytes, catalogSize)
	}
	f.expectCatalogIsLocal(node)
	f.expectCounter(node.metrics.logGaps, 0)
}

const collidingHash keyspace.Hash = 0x1234_5678_9abc_def0

func TestCollidingKeysKeepTheirOwnEntries(t *testing.T) {
	owner := startFleet(t, 1).nodes["r0-0"]
	p, other := &owner.partitions.byID[pricePartition], keyspace.Entry{Key: []byte(catalogKey), Value: []byte("other"), Version: 5, Kind: keyspace.KindValue}
	sharedHash := keyspace.HashKey(other.Key)
	owner.partitions.InstallRecord(p, sharedHash, &other, 1)
	owner.fills.Join(&fill.Waiter{Required: 100, ReadCount: 1}, other.Key)
	otherFill := owner.fills.Find(p.ID, other.Key)
	for index, change := range []keyspace.Entry{
		{Version: 7, Kind: keyspace.KindValue, Value: []byte("v7")},
		{Version: 8, Kind: keyspace.KindInvalidated},
		{Version: 9, Kind: keyspace.KindValue, Value: make([]byte, keyspace.MaxValueBytes+1)}, // evicts the key
	} {
		change.Key = []byte(priceKey)
		owner.partitions.InstallRecord(p, sharedHash, &change, keyspace.Index(index+2))
		lookups := []store.Lookup{{Key: change.Key, Hash: sharedHash, Partition: p.ID}, {Key: other.Key, Hash: sharedHash, Partition: p.ID}}
		owner.partitions.store.GetBatch(lookups, make([]byte, 0, 100))
		if expectedKind := []keyspace.Kind{keyspace.KindValue, keyspace.KindInvalidated, 0}[index]; lookups[0].Kind != expectedKind {
			t.Fatalf("after version %d the changed key has kind %d, expected %d", change.Version, lookups[0].Kind, expectedKind)
		}
		if lookups[1].Version != 5 || string(lookups[1].Value) != "other" || otherFill.Fence.GetVersion() != 0 {
			t.Fatalf("after version %d the other key is %+v with fence %+v, expected both unchanged", change.Version, lookups[1], otherFill.Fence)
		}
	}
}

func TestCollidingKeysInChunkFence(t *testing.T) {
	fences := fence.NewSet(0, 0)
	fences.Raise(collidingHash, 8, 0)
	fences.Raise(collidingHash, 3, 0) // the other key
	if keyFence := fences.GetFence(collidingHash); keyFence.Check(7, 0) != fence.BelowVersion || keyFence.Check(8, 0) != fence.Admitted {
		t.Fatalf("fence = %+v, expected it to reject version 7 and admit version 8", keyFence)
	}
}

func TestThrottledSubscriptionIsNotFreshAndIdleOneIsProved(t *testing.T) {
	const lagCount = 50 // at one write every 100 ms, 5 s
	f := startFleetWithProduct(t, 1)
	owner := f.nodes["r0-0"]
	initial := f.backend.getHead().Index
	for step := range keyspace.Index(3 * lagCount) {
		f.backend.recordLimit = initial + max(step, lagCount) - lagCount
		f.write(priceKey)
		f.run(100 * time.Millisecond)
		if result := owner.readPriceLocally(owner.process.Now()); step >= 20 && (result.Status == frontend.StatusOK || !owner.log.HasRecentHead()) {
			t.Fatalf("step %d: result = %+v, expected a miss on a node with recent heads", step, result)
		}
	}
	owner.get(priceKey).expectNotReplaced()
	f.deliverThrough(0)
	f.waitForSnapshot(owner)
	owner = f.startNode("r0-0", owner.disk)
	f.run(10 * time.Second)
	owner.get(priceKey).expectFresh(1+3*lagCount, frontend.SourceLocal)
}

func TestDeleteAtTrimPointIsNeverLost(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		for applied := keyspace.Index(2); applied <= 4; applied++ {
			t.Run(fmt.Sprintf("restarts=%v,applied=%d", restarts, applied), func(t *testing.T) {
				f := startFleetWithProduct(t, 1)
				f.backend.commit(priceKey, nil) // index 3
				f.write(catalogKey)
				f.write(catalogKey)
				f.deliverThrough(applied)
				node := f.nodes["r0-0"]
				f.waitForSnapshot(node)
				f.backend.trimPoint, f.backend.recordLimit = 3, 0
				if restarts {
					node = f.startNode("r0-0", node.disk)
				}
				f.run(time.Second)
				node.get(priceKey).expectAbsent(2)
				node.get(catalogKey).expectValue(3, false)
				f.expectCounter(node.metrics.logGaps, float64(3-min(applied, 3)))
			})
		}
	}
}
