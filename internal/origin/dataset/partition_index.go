package dataset

import (
	"fmt"
	"iter"
	"strconv"

	"example.com/lodestar/internal/keyspace"
)

const (
	suffixDigits = 5
	suffixCount  = 100_000
)

// PartitionIndex lists the items of a partition without visiting those of the
// others, in constant memory. It is safe for concurrent use.
//
// An item's decimal digits are its hash tag. CRC-16/XMODEM is linear, and a
// partition is a bit field of it. So the partition of a prefix followed by a
// suffix is the XOR of two partitions: that of the suffix, and that of the prefix
// followed by zero bytes.
type PartitionIndex struct {
	partitionCount keyspace.PartitionCount
	// shortItems holds the items below suffixCount, and suffixes the same numbers
	// padded to suffixDigits, in ascending order by partition.
	shortItems, suffixes [][]uint32
}

// NewPartitionIndex returns the index for a valid partitionCount.
func NewPartitionIndex(partitionCount keyspace.PartitionCount) *PartitionIndex {
	x := &PartitionIndex{partitionCount: partitionCount, shortItems: make([][]uint32, partitionCount), suffixes: make([][]uint32, partitionCount)}
	var digits []byte
	for number := range uint32(suffixCount) {
		digits = strconv.AppendUint(digits[:0], uint64(number), 10)
		partition := partitionCount.LocateKey(digits)
		x.shortItems[partition] = append(x.shortItems[partition], number)
		digits = fmt.Appendf(digits[:0], "%0*d", suffixDigits, number)
		partition = partitionCount.LocateKey(digits)
		x.suffixes[partition] = append(x.suffixes[partition], number)
	}
	return x
}

// ListItems yields the items of partition that are below itemCount, in ascending order.
func (x *PartitionIndex) ListItems(partition keyspace.Partition, itemCount uint64) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		var digits []byte
		for start := uint64(0); start < itemCount; start += suffixCount {
			suffixes := x.shortItems[partition]
			if start > 0 {
				digits = append(strconv.AppendUint(digits[:0], start/suffixCount, 10), make([]byte, suffixDigits)...)
				suffixes = x.suffixes[partition^x.partitionCount.LocateKey(digits)]
			}
			for _, suffix := range suffixes {
				if item := start + uint64(suffix); item >= itemCount || !yield(item) {
					return
				}
			}
		}
	}
}
