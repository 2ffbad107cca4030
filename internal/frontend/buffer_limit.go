package frontend

import (
	"sync/atomic"

	"example.com/lodestar/internal/keyspace"
)

// largestRequestBytes covers a read or write of the largest value, in any protocol.
const largestRequestBytes = keyspace.MaxValueBytes + 64<<10

// The classes of memory.
const (
	classReads = iota
	classWrites
	classConnections
	classCount
)

// reserveDivisors gives each class's reserve as a fraction of the limit.
var reserveDivisors = [classCount]int64{classReads: 8, classWrites: 16, classConnections: 16}

// BufferLimit bounds the memory that all client connections of a process hold
// together: per-connection state, input, pending requests and unsent replies.
//
// Reads, writes and connections share the limit, and each has a reserve that the
// others leave free (I9). A BufferLimit charges one of these classes.
type BufferLimit struct {
	classes      *[classCount]BufferLimit
	totalBytes   *atomic.Int64
	limitBytes   int64
	reserveBytes int64
	classBytes   atomic.Int64
	// extensionBytes is used only in the class of connections.
	extensionBytes atomic.Int64
}

// NewBufferLimit returns a BufferLimit of limitBytes that charges reads.
func NewBufferLimit(limitBytes int64) *BufferLimit {
	classes, totalBytes := new([classCount]BufferLimit), new(atomic.Int64)
	for class, divisor := range reserveDivisors {
		classes[class] = BufferLimit{classes: classes, totalBytes: totalBytes, limitBytes: limitBytes, reserveBytes: limitBytes / divisor}
	}
	return &classes[classReads]
}

// ForWrites returns the same limit, charging writes.
func (b *BufferLimit) ForWrites() *BufferLimit { return &b.classes[classWrites] }

// ForConnections returns the same limit, charging the memory that connections and servers hold while idle.
func (b *BufferLimit) ForConnections() *BufferLimit { return &b.classes[classConnections] }

// Reserve takes size bytes from the limit, or reports false and takes nothing.
// It checks only the limit. A quota.Account also leaves the other classes' reserves.
func (b *BufferLimit) Reserve(size int) bool {
	for {
		usedBytes := b.totalBytes.Load()
		if usedBytes+int64(size) > b.getExtendedLimitBytes() {
			return false
		}
		if b.totalBytes.CompareAndSwap(usedBytes, usedBytes+int64(size)) {
			b.classBytes.Add(int64(size))
			return true
		}
	}
}

// ChargeConnections changes the memory of admitted connections by size bytes. Its calls must not overlap.
//
// In a small limit, a full pool would leave no room for the largest request beside the reserves. The limit is then
// extended by what is missing, which is less than the pool would exceed it by if it had opened after the requests.
func (b *BufferLimit) ChargeConnections(size int) {
	connections := b.ForConnections()
	connections.Release(-size)
	requestBytes := largestRequestBytes + b.classes[classReads].reserveBytes + b.ForWrites().reserveBytes
	connections.extensionBytes.Store(max(connections.classBytes.Load()+requestBytes-b.limitBytes, 0))
}

func (b *BufferLimit) getExtendedLimitBytes() int64 {
	return b.limitBytes + b.ForConnections().extensionBytes.Load()
}

// Release returns size bytes to the limit.
func (b *BufferLimit) Release(size int) {
	b.classBytes.Add(-int64(size))
	b.totalBytes.Add(-int64(size))
}

// GetReserveBytes returns the reserve of the class.
func (b *BufferLimit) GetReserveBytes() int64 { return b.reserveBytes }

// GetMaxConnectionBytes returns what all connections may take, so that idle ones leave room for requests.
// They get it even while requests hold it, which then exceeds the limit until those have ended.
func (b *BufferLimit) GetMaxConnectionBytes() int64 { return b.limitBytes * 3 / 4 }

// GetAvailableConnectionBytes returns what further connections may take.
func (b *BufferLimit) GetAvailableConnectionBytes() int64 {
	return b.GetMaxConnectionBytes() - b.ForConnections().classBytes.Load()
}

// GetLimitBytes returns the size of the limit.
func (b *BufferLimit) GetLimitBytes() int64 { return b.limitBytes }

// GetUsedBytes returns the bytes that all classes hold.
func (b *BufferLimit) GetUsedBytes() int64 { return b.totalBytes.Load() }

// GetAvailableBytes returns the free bytes, less the unused reserves of the other classes.
func (b *BufferLimit) GetAvailableBytes() int64 {
	availableBytes := b.getExtendedLimitBytes() - b.totalBytes.Load()
	for class := range b.classes {
		if other := &b.classes[class]; other != b {
			availableBytes -= max(other.reserveBytes-other.classBytes.Load(), 0)
		}
	}
	return availableBytes
}
