package gateway

import (
	"sync/atomic"

	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/keyspace"
)

// maxUnsharedWaiterCount bounds the part of a shard's count that one reader keeps to itself. A
// shared counter that changed with each key would move between the cores as often.
const maxUnsharedWaiterCount = 32

// waiterCounts counts the reads that wait for a fill, in all readers, so that each shard keeps its reserve.
type waiterCounts struct {
	limit, shardCount int
	total             atomic.Int64
	byShard           [keyspace.MaxShardCount]atomic.Int64
}

// waiterCounter is one reader's access to the waiterCounts.
type waiterCounter struct {
	shared *waiterCounts
	// These hold the changes that shared lacks.
	total   int
	byShard [keyspace.MaxShardCount]int
}

func (c *waiterCounter) add(shardIndex uint8, change int) {
	// A single shard has no reserve.
	if c.shared.shardCount == 1 {
		return
	}
	c.total += change
	c.byShard[shardIndex] += change
	if unshared := c.byShard[shardIndex]; max(unshared, -unshared) > maxUnsharedWaiterCount {
		c.shared.total.Add(int64(unshared))
		c.shared.byShard[shardIndex].Add(int64(unshared))
		c.total, c.byShard[shardIndex] = c.total-unshared, 0
	}
}

func (c *waiterCounter) exceedsReserve(shardIndex uint8) bool {
	shared := c.shared
	return flow.ExceedsReserve(int(shared.byShard[shardIndex].Load())+c.byShard[shardIndex], int(shared.total.Load())+c.total, shared.limit, shared.shardCount)
}
