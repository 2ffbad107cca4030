package store

import (
	"runtime"
	"sync"
	"sync/atomic"
	"unsafe"
)

// sequenceLock is odd while the writer modifies what it covers.
type sequenceLock struct{ sequence atomic.Int64 }

func (l *sequenceLock) beginWrite() {
	addRelease(&l.sequence, 1)
	orderMemory()
}

func (l *sequenceLock) endWrite() { addRelease(&l.sequence, 1) }

const (
	readerShardBits  = 6
	readerShardCount = 1 << readerShardBits
)

// readerRegistry counts the reads in progress, in shards so that cores do not
// share a cache line. The writer needs it for what validation cannot undo:
// unmapping, and readers' stores to the usage states in a freed leaf.
type readerRegistry struct {
	isClosed atomic.Bool

	// A reader that the writer keeps invalidating holds starvationLock for reading.
	starvedCount   atomic.Int32
	starvationLock sync.RWMutex
	_              [cacheLineBytes]byte

	shards [readerShardCount]struct {
		activeCount atomic.Int64
		_           [cacheLineBytes - 8]byte
	}
}

// enter registers a read. The caller decrements the result when it finishes,
// and must not touch the mapping if isClosed is set.
func (r *readerRegistry) enter() *atomic.Int64 {
	// A stack address distinguishes goroutines and is usually stable.
	var local byte
	shardIndex := uint64(uintptr(unsafe.Pointer(&local))>>11) * 0x9e3779b97f4a7c15 >> (64 - readerShardBits)
	activeCount := &r.shards[shardIndex].activeCount
	activeCount.Add(1)
	return activeCount
}

// shardSet has one bit per shard.
type shardSet uint64

const allShards = ^shardSet(0)

// removeIdleShards returns the members of shards that have a read in progress.
func (r *readerRegistry) removeIdleShards(shards shardSet) shardSet {
	for index := range r.shards {
		if shards>>index&1 != 0 && r.shards[index].activeCount.Load() == 0 {
			shards &^= 1 << index
		}
	}
	return shards
}

// waitUntilIdle returns when every read that began before the call has finished.
func (r *readerRegistry) waitUntilIdle() {
	for shards := r.removeIdleShards(allShards); shards != 0; shards = r.removeIdleShards(shards) {
		runtime.Gosched()
	}
}

func (r *readerRegistry) beginStarvedRead() {
	r.starvationLock.RLock()
	r.starvedCount.Add(1)
}

func (r *readerRegistry) endStarvedRead() {
	r.starvedCount.Add(-1)
	r.starvationLock.RUnlock()
}

// waitForStarvedReads blocks the writer until each starved reader has copied
// one value. The writer must hold no sequence lock.
func (r *readerRegistry) waitForStarvedReads() {
	if r.starvedCount.Load() != 0 {
		r.starvationLock.Lock()
		defer r.starvationLock.Unlock()
	}
}
