package resp

import (
	"slices"
	"sync"

	"example.com/lodestar/internal/keyspace"
)

const (
	backlogChunkBytes = 8 << 10
	// maxPooledBytes is the largest pooled input buffer, and the usual output buffer.
	maxPooledBytes = 32 << 10
	// These two are only for output. The first holds a few large values and stays in
	// the processor's cache. The second holds the largest value.
	largeOutputBytes = 256<<10 + maxPooledBytes
	maxOutputBytes   = keyspace.MaxValueBytes + maxPooledBytes
)

var (
	pooledSizes = [...]int{2 << 10, backlogChunkBytes, maxPooledBytes, largeOutputBytes, maxOutputBytes}
	bufferPools [len(pooledSizes)]sync.Pool
)

// buffer is a byte slice whose capacity is reserved in a connection's account.
type buffer struct{ bytes []byte }

// allocateBuffer returns an empty buffer with a capacity of size.
func allocateBuffer(size int) *buffer {
	if index := slices.Index(pooledSizes[:], size); index >= 0 {
		if pooled, isFound := bufferPools[index].Get().(*buffer); isFound {
			return pooled
		}
	}
	return &buffer{bytes: make([]byte, 0, size)}
}

// recycleBuffer returns unused, which may be nil, to its pool and its memory to the budget.
func (c *connection) recycleBuffer(unused *buffer) {
	if unused == nil {
		return
	}
	c.account.Release(cap(unused.bytes))
	if index := slices.Index(pooledSizes[:], cap(unused.bytes)); index >= 0 {
		unused.bytes = unused.bytes[:0]
		bufferPools[index].Put(unused)
	}
}

// getPooledSize returns the smallest pooled size that is at least size, or else size.
func getPooledSize(size int) int {
	if index, _ := slices.BinarySearch(pooledSizes[:], size); index < len(pooledSizes) {
		return pooledSizes[index]
	}
	return size
}
