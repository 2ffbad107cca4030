package frontend

import "example.com/lodestar/internal/keyspace"

// PartitionSet is an immutable, comparable bitmap. The empty set is "".
type PartitionSet string

// NewPartitionSet returns the set of partitions.
func NewPartitionSet(partitions ...keyspace.Partition) PartitionSet {
	var bitmap []byte
	for _, partition := range partitions {
		for len(bitmap) <= int(partition/8) {
			bitmap = append(bitmap, 0)
		}
		bitmap[partition/8] |= 1 << (partition % 8)
	}
	return PartitionSet(bitmap)
}

// Contains reports whether partition is in the set.
func (s PartitionSet) Contains(partition keyspace.Partition) bool {
	return int(partition/8) < len(s) && s[partition/8]&(1<<(partition%8)) != 0
}
