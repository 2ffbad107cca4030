package dataset

import (
	"testing"

	"example.com/lodestar/internal/keyspace"
)

func TestKeysByHashAreCompleteAndSortedInRuns(t *testing.T) {
	const itemCount = 800_000 // each of the two partitions needs two runs
	index, familiesByItem := NewPartitionIndex(2), make([]uint8, itemCount)
	for partition := range keyspace.Partition(2) {
		var previous keyspace.Hash
		var text []byte
		runCount := 1
		for key := range index.ListKeysByHash(partition, itemCount) {
			text = AppendKey(text[:0], key.GetFamilyIndex(), key.GetItem())
			if keyspace.PartitionCount(2).LocateKey(text) != partition {
				t.Fatalf("key %q is not in partition %d", text, partition)
			}
			familiesByItem[key.GetItem()] += 1 << (2 * key.GetFamilyIndex())
			prefix := keyspace.HashKey(text) >> hashShift
			if prefix < previous {
				runCount++
			}
			previous = prefix
		}
		if runCount != 2 {
			t.Errorf("partition %d has %d sorted runs, expected 2", partition, runCount)
		}
	}
	for item, families := range familiesByItem {
		if families != 0b010101 {
			t.Fatalf("item %d has key counts %06b, expected each family once", item, families)
		}
	}
}
