package filters

import (
	"slices"
	"strconv"
	"testing"

	"example.com/lodestar/internal/format/existence"
	"example.com/lodestar/internal/keyspace"
)

func TestFilterGrowsOnlyIntoMemoryThatItHas(t *testing.T) {
	const keyCount, pageBytes = 30000, 4096
	getHash := func(index int) keyspace.Hash { return keyspace.HashKey([]byte(strconv.Itoa(index))) }
	for _, lendableBytes := range []int{2 * pageBytes, 100 * pageBytes} {
		lentBytes := 0
		set := NewSet(1, Limits{GrownBytes: 1 << 20, BorrowMemory: func() int {
			size := min(pageBytes, lendableBytes-lentBytes)
			lentBytes += size
			return size
		}})
		encoded, _ := existence.New(1000).AppendBinary(nil) // never fails
		if err := set.InstallPart(0, encoded, slices.Values([]keyspace.Hash{})); err != nil {
			t.Fatal(err)
		}
		for index := range keyCount {
			if set.AddKey(0, getHash(index)) {
				set.GrowFilter(0)
			}
		}
		filter, falsePositiveCount := set.GetFilter(0), 0
		for index := range keyCount {
			if !filter.MayContain(getHash(index)) {
				t.Fatalf("key %d is a false negative", index)
			}
			if filter.MayContain(getHash(keyCount + index)) {
				falsePositiveCount++
			}
		}
		if hasSpareMemory := lentBytes < lendableBytes; filter.GetBytes() > lentBytes || (falsePositiveCount < keyCount/100) != hasSpareMemory {
			t.Errorf("%d of %d bytes were lent; the filter has %d bytes and %d false positives in %d", lentBytes, lendableBytes, filter.GetBytes(), falsePositiveCount, keyCount)
		}
	}
}
