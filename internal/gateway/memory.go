package gateway

import "example.com/lodestar/internal/router"

const (
	// executableBytes is reserved for the mapped executable, all of which can be resident.
	executableBytes = 40 << 20
	// baseHeapBytes is for the runtime, the fixed tables and the large frames in transit, which a small limit does not reduce.
	baseHeapBytes = 24 << 20
	// baseReplyBytes is the part of baseHeapBytes for those frames.
	baseReplyBytes = baseHeapBytes / 2
	// pendingBytes is an upper estimate of the heap that one fill or write holds, in the gateway and the router.
	pendingBytes = 512
	// dispatcherBytes covers a dispatcher with its reader. baseHeapBytes includes the first.
	dispatcherBytes = router.DispatcherBytes + fillSlotCount*8
	// A gateway has at most one dispatcher for reads per limitBytesPerDispatcher of its limit.
	limitBytesPerDispatcher = 64 << 20
)

// MemoryPlan divides a limit on resident memory. The rest of the heap is for the
// fixed tables, the connections to nodes and the garbage collector.
type MemoryPlan struct {
	// HeapBytes bounds the Go runtime's memory, which includes all that follows.
	HeapBytes int64
	// ClientBytes bounds client connections, with their pending requests and unsent replies.
	ClientBytes int64
	// TLSBytes is for the clients' TLS buffers, beside their part of ClientBytes.
	TLSBytes int64
	// CopyBytes bounds the hot copies, and WriteBytes both the unsent and the relayed writes.
	CopyBytes, WriteBytes int
	// MaxPendingCount bounds the fills, and the pending writes. The shards divide the limits on unsent and pending writes equally.
	MaxPendingCount int
	// ReplyBytes bounds the nodes' large replies that have arrived in part.
	ReplyBytes int
	// DispatcherCount is that of the router.
	DispatcherCount int
}

// PlanMemory divides limitBytes, which is at least config.MinGatewayMemory, for a process that runs on processorCount cores.
func PlanMemory(limitBytes int64, processorCount int) MemoryPlan {
	dispatcherCount := min(router.CountDispatchers(min(processorCount, int(limitBytes/limitBytesPerDispatcher))), router.MaxDispatcherCount)
	heapBytes := limitBytes - executableBytes
	dividedBytes := heapBytes - baseHeapBytes
	return MemoryPlan{
		HeapBytes: heapBytes, ClientBytes: dividedBytes / 2, CopyBytes: int(dividedBytes / 32), WriteBytes: int(min(dividedBytes/32, 32<<20)),
		TLSBytes: dividedBytes / 8, ReplyBytes: int(baseReplyBytes + dividedBytes/32), DispatcherCount: dispatcherCount,
		// The fills and the writes each have this many, so each pays for half of the further dispatchers.
		MaxPendingCount: (int(dividedBytes/8) - (dispatcherCount-1)*dispatcherBytes/2) / pendingBytes,
	}
}

// getQueueBytes returns the size of the pending requests among which the shards have reserves. The
// rest of ClientBytes is for the replies to other shards' keys, which wait behind them in pages and pipelines.
func (p MemoryPlan) getQueueBytes() int64 { return p.ClientBytes / 2 }

// MinSidecarMemory is the least limit of a sidecar.
const MinSidecarMemory = 32 << 20

// PlanSidecarMemory divides limitBytes, which is at least MinSidecarMemory. A sidecar maps less
// of the executable than a gateway, and has no TLS server and few connections to the fleet.
func PlanSidecarMemory(limitBytes int64, processorCount int) MemoryPlan {
	const executableBytes, baseHeapBytes = 11 << 20, 13 << 20
	heapBytes := limitBytes - executableBytes
	dividedBytes := heapBytes - baseHeapBytes
	return MemoryPlan{
		HeapBytes: heapBytes, ClientBytes: dividedBytes / 2, CopyBytes: int(dividedBytes / 8), WriteBytes: int(dividedBytes / 6),
		ReplyBytes: int(dividedBytes / 6), MaxPendingCount: int(dividedBytes*5/16) / pendingBytes,
		DispatcherCount: min(router.CountDispatchers(min(processorCount, int(limitBytes/limitBytesPerDispatcher))), router.MaxDispatcherCount),
	}
}
