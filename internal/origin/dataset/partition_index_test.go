package dataset

import (
	"slices"
	"testing"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/verify/testsize"
)

func TestPartitionIndexMatchesLocateKey(t *testing.T) {
	testsize.SkipIfShort(t)
	const itemCount = 1_034_567 // prefixes of one and two digits, and a partial last one
	for _, partitionCount := range []keyspace.PartitionCount{1, 256, keyspace.SlotCount} {
		expected := make([][]uint64, partitionCount)
		var key []byte
		for item := range uint64(itemCount) {
			key = AppendKey(key[:0], 0, item)
			partition := partitionCount.LocateKey(key)
			expected[partition] = append(expected[partition], item)
		}
		index := NewPartitionIndex(partitionCount)
		for partition := range expected {
			if items := slices.Collect(index.ListItems(keyspace.Partition(partition), itemCount)); !slices.Equal(items, expected[partition]) {
				t.Fatalf("partition %d of %d lists %d items, expected %d others", partition, partitionCount, len(items), len(expected[partition]))
			}
		}
	}
}
