package cache

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/format/existence"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
)

// The sample is an empty filter of format version 3, for the keys "price:{<id>}".
func TestFilterKeepsItsScopeInTransfersAndSnapshots(t *testing.T) {
	f := startFleet(t, 2)
	sample, err := os.ReadFile("testdata/scoped_filter.bin")
	f.requireNoError(err)
	disk := vfs.NewMem()
	f.saveSnapshot(disk, pricePartition, f.backend.getHead(), sample, nil)
	f.waitUntil(time.Second, "the donor", f.startNode("r1-0", disk).isWarm)
	node := f.startNode("r0-0", vfs.NewMem())
	f.run(3 * time.Second)
	node = f.startNode("r0-0", node.disk)
	f.waitUntil(time.Second, "the restored node", node.isWarm)
	node.get(priceKey).expectAbsent(0)
	f.expectOriginReads(0)
	node.get(catalogKey).expectAbsent(0)
	f.expectOriginReads(1)
}

// The filters that earlier releases exported from PostgreSQL have format version 1 or 2, and no scope.
func TestFilterWithoutScopeAnswersNoKeyOfExternalOrigin(t *testing.T) {
	f := startFleet(t, 2)
	f.backend.logID = keyspace.NewLogID(1, true)
	f.writeUnseen(priceKey)
	f.writeUnseen(catalogKey)
	disk, row := vfs.NewMem(), f.backend.rows[priceKey]
	filter := existence.New(1000)
	filter.Add(keyspace.HashKey(row.Key))
	encoded, _ := filter.AppendBinary(nil) // never fails
	f.saveSnapshot(disk, pricePartition, f.backend.getHead(), encoded, wire.AppendEntry(nil, &row.Entry))
	donor := f.startNode("r1-0", disk)
	f.waitUntil(time.Second, "the donor", donor.isWarm)
	recipient := f.startNode("r0-0", vfs.NewMem())
	f.waitUntil(3*time.Second, "the recipient", recipient.isWarm)
	f.expectCounter(donor.metrics.snapshotLoadErrors, 0)
	donor.get(priceKey).expectFresh(1, frontend.SourceLocal)
	recipient.get(priceKey).expectFresh(1, frontend.SourceLocal)
	recipient.get(catalogKey).expectFresh(1, frontend.SourceOrigin)
	donor.get(catalogKey).expectValue(1, false)
}

// After a gap, a key that was never written has a version, and a filter that arrives after its entry lacks it.
func TestFirstWriteAfterAGapReachesAFilterThatLacksTheEntry(t *testing.T) {
	f := startFleet(t, 2)
	f.backend.logID = keyspace.NewLogID(1, true)
	f.writeUnseen(priceKey)
	node := f.startNode("r0-0", vfs.NewMem())
	f.run(3 * time.Second)
	node.get(priceKey).expectValue(1, false)
	sample, err := os.ReadFile("testdata/scoped_filter.bin")
	f.requireNoError(err)
	f.requireNoError(node.partitions.filters.InstallPart(pricePartition, sample, slices.Values([]keyspace.Hash{})))
	f.write(priceKey)
	f.run(time.Second)
	if !node.partitions.filters.GetFilter(pricePartition).MayContain(keyspace.HashKey([]byte(priceKey))) {
		t.Fatal("the filter lacks the written key, expected it to have it")
	}
}
