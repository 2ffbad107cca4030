package frontend

import "sync/atomic"

// The classes of memory.
const (
	classReads = iota
	classWrites
	classConnections
	classCount
)

// reserveDivisors gives each class's reserve as a fraction of the limit.
var reserveDivisors = [classCount]int64{classReads: 8, classWrites: 16, classConnections: 16}

// BufferBudget bounds the memory that all client connections of a process hold
// together: per-connection state, input, pending requests and unsent replies.
//
// Reads, writes and connections share the limit, and each has a reserve that the
// others leave free (I9). A BufferBudget charges one of these classes.
type BufferBudget struct {
	classes    *[classCount]BufferBudget
	totalBytes *atomic.Int64
	// tlsBytes is the growth of the connections' TLS input buffers. It is not in totalBytes.
	tlsBytes     *atomic.Int64
	limitBytes   int64
	reserveBytes int64
	classBytes   atomic.Int64
}

// NewBufferBudget returns a budget of limitBytes that charges reads.
func NewBufferBudget(limitBytes int64) *BufferBudget {
	classes, totalBytes, tlsBytes := new([classCount]BufferBudget), new(atomic.Int64), new(atomic.Int64)
	for class, divisor := range reserveDivisors {
		classes[class] = BufferBudget{classes: classes, totalBytes: totalBytes, tlsBytes: tlsBytes, limitBytes: limitBytes, reserveBytes: limitBytes / divisor}
	}
	return &classes[classReads]
}

// ForWrites returns the same budget, charging writes.
func (b *BufferBudget) ForWrites() *BufferBudget { return &b.classes[classWrites] }

// ForConnections returns the same budget, charging the memory that connections and servers hold while idle.
func (b *BufferBudget) ForConnections() *BufferBudget { return &b.classes[classConnections] }

// Reserve takes size bytes from the budget, or reports false and takes nothing.
// It checks only the limit. A quota.Account also leaves the other classes' reserves.
func (b *BufferBudget) Reserve(size int) bool {
	for {
		usedBytes := b.totalBytes.Load()
		if usedBytes+int64(size) > b.limitBytes {
			return false
		}
		if b.totalBytes.CompareAndSwap(usedBytes, usedBytes+int64(size)) {
			b.classBytes.Add(int64(size))
			return true
		}
	}
}

// Release returns size bytes to the budget.
func (b *BufferBudget) Release(size int) {
	b.classBytes.Add(-int64(size))
	b.totalBytes.Add(-int64(size))
}

// GetReserveBytes returns the reserve of the class.
func (b *BufferBudget) GetReserveBytes() int64 { return b.reserveBytes }

// GetAvailableConnectionBytes returns what further connections may take. All connections get 3/4 of the limit, so idle ones
// leave room for requests. They get it even while requests hold it, which then exceeds the limit until those have ended.
func (b *BufferBudget) GetAvailableConnectionBytes() int64 {
	return b.limitBytes*3/4 - b.ForConnections().classBytes.Load() - b.GetExcessTLSBytes()
}

// GetExcessTLSBytes returns the part of GetTLSBytes that counts against new connections.
func (b *BufferBudget) GetExcessTLSBytes() int64 { return max(b.tlsBytes.Load()-b.limitBytes, 0) }

// AddTLSBytes charges the growth of a connection's TLS input buffer, or releases it if size is negative. Growth cannot be
// refused, and lasts while the connection is idle. So it takes nothing from requests: it has a second limit of
// the same size, and what exceeds that counts against new connections.
func (b *BufferBudget) AddTLSBytes(size int) { b.tlsBytes.Add(int64(size)) }

// GetTLSBytes returns the sum of AddTLSBytes.
func (b *BufferBudget) GetTLSBytes() int64 { return b.tlsBytes.Load() }

// GetLimitBytes returns the size of the budget.
func (b *BufferBudget) GetLimitBytes() int64 { return b.limitBytes }

// GetUsedBytes returns the bytes that all classes hold.
func (b *BufferBudget) GetUsedBytes() int64 { return b.totalBytes.Load() }

// GetAvailableBytes returns the free bytes, less the unused reserves of the other classes.
func (b *BufferBudget) GetAvailableBytes() int64 {
	availableBytes := b.limitBytes - b.totalBytes.Load()
	for class := range b.classes {
		if other := &b.classes[class]; other != b {
			availableBytes -= max(other.reserveBytes-other.classBytes.Load(), 0)
		}
	}
	return availableBytes
}
