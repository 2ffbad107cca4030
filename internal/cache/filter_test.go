package cache

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/cache/fill"
	"example.com/lodestar/internal/cache/store"
	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/existence"
	"example.com/lodestar/internal/format/snapshot"
	"example.com/lodestar/internal/keyspace"
)

func TestFilterLearnsAKeyWhoseEntryPredatesIt(t *testing.T) {
	for name, residentVersion := range map[string]keyspace.Version{"never written": 0, "ahead of its record": 1} {
		t.Run(name, func(t *testing.T) {
			f, owner := startFleetWithFilters(t)
			p := &owner.partitions.byID[pricePartition]
			// As during a restore, the entry arrives before the filter does.
			filter := owner.partitions.filters.EncodeFilter(p.ID)
			owner.partitions.filters.DropFilter(p.ID)
			owner.process.Do(func() {
				entry := keyspace.Entry{Key: []byte(priceKey), Version: residentVersion, Kind: keyspace.KindAbsent}
				o := fill.Observation{Entry: entry, Hash: keyspace.HashKey(entry.Key), ValidAt: clock.Never}
				owner.partitions.Install(p, &o, p.RegisterFence(), store.PutDemanded)
			})
			if err := owner.partitions.filters.InstallPart(p.ID, filter, slices.Values([]keyspace.Hash{})); err != nil {
				t.Fatal(err)
			}
			f.write(priceKey)
			f.run(time.Second)
			owner.partitions.store.Drop(pricePartition)
			owner.get(priceKey).expectValue(1, false)
		})
	}
}

func TestGrownFilterSurvivesASnapshotAndATransferInParts(t *testing.T) {
	f := startFleet(t, 2)
	grown := existence.New(1_000_000)
	for grown.GetBytes() < snapshot.MaxBlockBytes {
		grown.Grow()
	}
	const keyCount = 20
	getKey := func(index int) string { return fmt.Sprint(priceKey, index) }
	for index := range keyCount {
		f.write(getKey(index))
		grown.Add(keyspace.HashKey([]byte(getKey(index))))
	}
	encoded, _ := grown.AppendBinary(nil) // never fails
	disk := vfs.NewMem()
	f.saveSnapshot(disk, pricePartition, f.backend.getHead(), encoded, nil)
	f.memoryLimit = 1 << 30
	f.waitUntil(time.Second, "the donor", f.startNode("r1-0", disk).isWarm)
	node := f.startNode("r0-0", vfs.NewMem())
	f.waitUntil(2*time.Second, "the first part", func() bool { return node.partitions.filters.GetNextPart(pricePartition) > 0 })
	for _, phase := range []string{"incomplete", "complete"} {
		for index := range keyCount {
			if filter := node.partitions.filters.GetFilter(pricePartition); filter != nil && !filter.MayContain(keyspace.HashKey([]byte(getKey(index)))) {
				t.Fatalf("the %s filter excludes key %d", phase, index)
			}
		}
		f.waitUntil(3*time.Second, "warm", node.isWarm)
	}
	node.get(priceKey).expectAbsent(0)
	f.expectOriginReads(0)
}
