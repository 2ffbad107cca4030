package keyspace

import (
	"fmt"
	"math/bits"
)

const (
	// MaxShardCount is the largest number of shards in a fleet.
	MaxShardCount  = 1 << shardIndexBits
	shardIndexBits = 6
	// BlockCount is the number of blocks of slots. A shard is a range of blocks, so that its slots do not depend on the partition count.
	BlockCount    = 256
	slotsPerBlock = SlotCount / BlockCount
)

// ShardCount is the number of shards in a fleet. It is fixed when the fleet is initialized.
type ShardCount int

// Validate returns an error unless c is a valid shard count.
func (c ShardCount) Validate() error {
	if c < 1 || c > MaxShardCount {
		return fmt.Errorf("shard count is %d, expected 1 to %d", c, MaxShardCount)
	}
	return nil
}

// GetShard returns the shard with this index, from 0.
func (c ShardCount) GetShard(index int) Shard {
	if c.Validate() != nil || index < 0 || index >= int(c) {
		panic(fmt.Sprintf("shard index is %d and shard count is %d, expected 0 <= index < count <= %d", index, c, MaxShardCount))
	}
	return Shard(int(c-1)<<shardIndexBits | index)
}

// GetBlock returns the index of the block that contains slot.
func GetBlock(slot Slot) int { return int(slot) / slotsPerBlock }

// LocateSlot returns the index of the shard that contains slot.
func (c ShardCount) LocateSlot(slot Slot) int { return GetBlock(slot) * int(c) / BlockCount }

// LocateKey returns the index of the shard that contains key.
func (c ShardCount) LocateKey(key []byte) int { return c.LocateSlot(GetSlot(key)) }

// GetMinPartitionCount returns the least partition count at which no partition spans two shards.
func (c ShardCount) GetMinPartitionCount() PartitionCount {
	if bits.OnesCount(uint(c)) == 1 {
		return PartitionCount(c)
	}
	return BlockCount
}

// Shard is a contiguous range of slots with its own origin, log, admission servers and cache nodes.
// It holds its index and the fleet's shard count. The zero value is the only shard of a fleet.
type Shard uint16

// IsValid reports whether a decoded value is a shard.
func (s Shard) IsValid() bool {
	return s.GetCount() <= MaxShardCount && s.GetIndex() < int(s.GetCount())
}

// GetIndex returns the shard's index, from 0.
func (s Shard) GetIndex() int { return int(s) % MaxShardCount }

// GetCount returns the number of shards in the fleet.
func (s Shard) GetCount() ShardCount { return ShardCount(s>>shardIndexBits) + 1 }

// IsWhole reports whether the shard contains every slot.
func (s Shard) IsWhole() bool { return s == 0 }

// ContainsSlot reports whether slot belongs to the shard.
func (s Shard) ContainsSlot(slot Slot) bool { return s.GetCount().LocateSlot(slot) == s.GetIndex() }

// ContainsKey reports whether key belongs to the shard.
func (s Shard) ContainsKey(key []byte) bool { return s.IsWhole() || s.ContainsSlot(GetSlot(key)) }

// GetSlotRange returns the first and last slot, both inclusive.
func (s Shard) GetSlotRange() (first, last Slot) {
	count := int(s.GetCount())
	getFirstSlot := func(index int) int { return (index*BlockCount + count - 1) / count * slotsPerBlock }
	return Slot(getFirstSlot(s.GetIndex())), Slot(getFirstSlot(s.GetIndex()+1) - 1)
}

// GetPartitions returns the shard's partitions. count is at least GetMinPartitionCount.
func (s Shard) GetPartitions(count PartitionCount) PartitionRange {
	first, last := s.GetSlotRange()
	return PartitionRange{First: count.GetPartition(first), End: count.GetPartition(last) + 1}
}

// GetPart returns the shard's part of total. The parts of all shards sum to total,
// and no part falls when total rises.
func (s Shard) GetPart(total int) int {
	count := int(s.GetCount())
	if s.GetIndex() < total%count {
		return total/count + 1
	}
	return total / count
}

func (s Shard) String() string { return fmt.Sprintf("shard %d of %d", s.GetIndex(), s.GetCount()) }

// PartitionRange is the partitions from First up to, and excluding, End.
type PartitionRange struct{ First, End Partition }

// Len returns the number of partitions.
func (r PartitionRange) Len() int { return int(r.End - r.First) }

// Contains reports whether partition is in the range.
func (r PartitionRange) Contains(partition Partition) bool {
	return partition >= r.First && partition < r.End
}

// List returns the partitions in order.
func (r PartitionRange) List() []Partition {
	partitions := make([]Partition, r.Len())
	for index := range partitions {
		partitions[index] = r.First + Partition(index)
	}
	return partitions
}
