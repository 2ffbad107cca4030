package keyspace

import (
	"math/rand/v2"
	"testing"
)

func TestShardsDivideSlotsAndPartitions(t *testing.T) {
	for count := ShardCount(1); count <= MaxShardCount; count++ {
		nextSlot := Slot(0)
		for index := range int(count) {
			shard := count.GetShard(index)
			first, last := shard.GetSlotRange()
			if !shard.IsValid() || shard.GetIndex() != index || shard.GetCount() != count || first != nextSlot || last < first {
				t.Fatalf("%v has slots %d-%d, expected index %d, count %d and first slot %d", shard, first, last, index, count, nextSlot)
			}
			nextSlot = last + 1
			for slot := range Slot(SlotCount) {
				if expected := slot >= first && slot <= last; shard.ContainsSlot(slot) != expected {
					t.Fatalf("%v: ContainsSlot(%d) = %v, expected %v", shard, slot, !expected, expected)
				}
			}
			for partitionCount := count.GetMinPartitionCount(); partitionCount <= SlotCount; partitionCount *= 2 {
				partitions := shard.GetPartitions(partitionCount)
				partitionsFirst, _ := partitionCount.GetSlotRange(partitions.First)
				_, partitionsLast := partitionCount.GetSlotRange(partitions.End - 1)
				if partitionsFirst != first || partitionsLast != last {
					t.Fatalf("%v: its part of %d partitions has slots %d-%d, expected %d-%d", shard, partitionCount, partitionsFirst, partitionsLast, first, last)
				}
			}
		}
		if nextSlot != SlotCount {
			t.Fatalf("%d shards end before slot %d, expected %d", count, nextSlot, SlotCount)
		}
	}
}

// A budget change reaches the shards one by one, so no part may rise when the total falls.
func TestPartsSumToTotalAndRiseWithIt(t *testing.T) {
	for count := ShardCount(1); count <= MaxShardCount; count++ {
		for total := range 300 {
			sum := 0
			for index := range int(count) {
				shard := count.GetShard(index)
				sum += shard.GetPart(total)
				if shard.GetPart(total) > shard.GetPart(total+1) {
					t.Fatalf("%v: the part of %d exceeds that of %d", shard, total, total+1)
				}
			}
			if sum != total {
				t.Fatalf("the parts of %d shards sum to %d, expected %d", count, sum, total)
			}
		}
	}
}

func TestLogIDHoldsShard(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 10000 {
		count, needsProgress := ShardCount(1+random.IntN(MaxShardCount)), random.IntN(2) == 0
		shard := count.GetShard(random.IntN(int(count)))
		unsharded := NewLogID(random.Uint64(), needsProgress)
		if !unsharded.GetShard().IsWhole() {
			t.Fatalf("log %x has %v, expected the only shard", unsharded, unsharded.GetShard())
		}
		if id := unsharded.WithShard(shard); id == 0 || id.GetShard() != shard || id.NeedsProgress() != needsProgress {
			t.Fatalf("log %x has %v and NeedsProgress %v, expected %v and %v", id, id.GetShard(), id.NeedsProgress(), shard, needsProgress)
		}
	}
}
