package cache

import (
	"fmt"

	"example.com/lodestar/internal/cache/store"
	"example.com/lodestar/internal/config"
)

const (
	// ExecutableBytes is reserved for the pages of the executable and its libraries that a node uses. See package codepages.
	ExecutableBytes = 34 << 20
	// fillBytes is an upper estimate of the heap that one fill holds.
	fillBytes = 1 << 10
	// idlePeerBytes is the heap and stack of the two TLS connections with one other node.
	idlePeerBytes = 64 << 10
	// minWorkerBytes is the least share of the store per worker, of which its partly used pages take about 2%.
	minWorkerBytes = 64 << 20
	// workersPerThread evens out a section: a thread that starts late or has a long task takes fewer.
	workersPerThread = 2
	// maxThreadWorkerCount is the number of partitions of a typical node.
	maxThreadWorkerCount = 32
)

// MemoryPlan divides a limit on resident memory among its users.
type MemoryPlan struct {
	// StoreBytes bounds the off-heap store.
	StoreBytes int64
	// HeapBytes bounds the Go runtime's memory, which includes all that follows.
	HeapBytes int64
	// ClientBytes bounds the buffers of client connections.
	ClientBytes int64
	// TLSBytes is the part of StoreBytes that the store has only until the clients' TLS buffers need it.
	TLSBytes int64
	// FilterBytes bounds the existence filters.
	FilterBytes int64
	// PeerBytes bounds each of: pending writes, one peer's unsent replies, idle socket buffers, transfer
	// chunks in flight, versions ahead of the log, and a snapshot's unwritten changes. All peers' replies get twice as much in each direction.
	PeerBytes int
	// MaxThreadCount bounds GOMAXPROCS.
	MaxThreadCount int
	// MaxFillCount bounds the keys that are being fetched.
	MaxFillCount int
	// MaxRewarmCount bounds those that are fetched because their family was discarded.
	MaxRewarmCount int
	// MaxWaiterCount bounds the reads that wait.
	MaxWaiterCount int
}

// PlanMemory divides limitBytes.
func PlanMemory(limitBytes int64) (MemoryPlan, error) {
	if limitBytes < config.MinCacheMemory {
		return MemoryPlan{}, fmt.Errorf("cache memory is %d bytes, expected at least %d (%dMiB)", limitBytes, config.MinCacheMemory, config.MinCacheMemory>>20)
	}
	workingBytes := min(max(limitBytes/8, 16<<20), 128<<20)
	plan := MemoryPlan{
		ClientBytes:    min(max(limitBytes/16, 4<<20), 128<<20),
		FilterBytes:    limitBytes / 48,
		PeerBytes:      int(workingBytes / 8),
		MaxThreadCount: config.ComputeMaxThreadCount(limitBytes),
		MaxFillCount:   int(workingBytes / 4 / fillBytes),
		MaxWaiterCount: int(workingBytes / 512),
	}
	plan.MaxRewarmCount = plan.MaxFillCount / 8
	plan.HeapBytes = workingBytes + plan.ClientBytes + plan.FilterBytes
	plan.StoreBytes = limitBytes - ExecutableBytes - plan.HeapBytes
	return plan, nil
}

// ReserveForPeers moves the memory for the connections with peerCount nodes from
// the store to the heap. The store keeps at least half of its share.
func (p *MemoryPlan) ReserveForPeers(peerCount int) {
	reservedBytes := min(int64(peerCount)*idlePeerBytes, p.StoreBytes/2)
	p.StoreBytes -= reservedBytes
	p.HeapBytes += reservedBytes
}

// ReserveForTLS sets TLSBytes, for a node whose clients use TLS. It follows ReserveForPeers.
func (p *MemoryPlan) ReserveForTLS() { p.TLSBytes = p.StoreBytes / 4 }

// ComputeWorkerCount returns the workers that keep threadCount threads busy, as far as
// the store has memory for them. A store that needs more segments gets as many workers.
func (p *MemoryPlan) ComputeWorkerCount(threadCount int) int {
	minCount := store.ComputeMinSegmentCount(p.StoreBytes)
	if threadCount == 1 {
		return minCount
	}
	return max(min(workersPerThread*threadCount, maxThreadWorkerCount, int(p.StoreBytes/minWorkerBytes)), minCount)
}
