package postgres

import (
	"errors"
	"testing"

	"example.com/lodestar/internal/format/snapshot"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
)

// The snapshot is that of an earlier release's node, which saved a row after the TRUNCATE that removed it.
func TestNodeThatIsUpgradedLastServesNoTruncatedRow(t *testing.T) {
	f := startFleet(t, productsSchema+";"+partitionedSchema, priceTable, itemTable)
	removed := keyspace.Entry{Key: []byte("price:{1}"), Value: []byte("1.00"), Version: f.expectValue("price:{1}", "1.00").Version, Kind: keyspace.KindValue}
	kept := f.expectValue("item:1", "first")
	f.execute("TRUNCATE products")
	f.expectValue("price:{1}", absent)
	writer, err := snapshot.Create(f.disk, "/earlier", snapshot.Header{
		Offset:    keyspace.Offset{LogID: f.backend.GetLogID(), Index: f.getCommittedIndex()},
		Partition: keyspace.PartitionCount(testPartitionCount).LocateKey(removed.Key), PartitionCount: testPartitionCount, IsComplete: true,
	}, nil)
	f.requireNoError(err)
	f.requireNoError(errors.Join(writer.WriteBlock(wire.AppendEntry(nil, &removed)), writer.Commit()))
	f.restartNodeFrom("/earlier")
	f.expectValue("price:{1}", absent)
	if version := f.expectValue("item:1", "first").Version; version != kept.Version {
		t.Fatalf("item:1 has version %d, expected %d", version, kept.Version)
	}
}
