package resp

import (
	"slices"
	"sync"

	"example.com/lodestar/internal/frontend/quota"
)

const (
	queueChunkBytes = 8 << 10
	maxPooledBytes  = 32 << 10
)

var (
	pooledSizes = [...]int{2 << 10, queueChunkBytes, loopReadBytes, maxPooledBytes}
	bufferPools [len(pooledSizes)]sync.Pool
)

// buffer is a byte slice whose capacity is reserved in account.
type buffer struct {
	bytes   []byte
	account *quota.Account
}

// allocateBuffer returns an empty buffer with a capacity of size, which the caller has reserved in account.
func allocateBuffer(account *quota.Account, size int) *buffer {
	if index := slices.Index(pooledSizes[:], size); index >= 0 {
		if pooled, isFound := bufferPools[index].Get().(*buffer); isFound {
			pooled.account = account
			return pooled
		}
	}
	return &buffer{bytes: make([]byte, 0, size), account: account}
}

// recycle returns b, which may be nil, to its pool and its memory to the limit.
func (b *buffer) recycle() {
	if b == nil {
		return
	}
	b.account.Release(cap(b.bytes))
	if index := slices.Index(pooledSizes[:], cap(b.bytes)); index >= 0 {
		*b = buffer{bytes: b.bytes[:0]}
		bufferPools[index].Put(b)
	}
}

// getPooledSize returns the smallest pooled size that is at least size, or else size.
func getPooledSize(size int) int {
	if index, _ := slices.BinarySearch(pooledSizes[:], size); index < len(pooledSizes) {
		return pooledSizes[index]
	}
	return size
}
