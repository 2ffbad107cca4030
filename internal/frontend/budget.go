package frontend

import "sync/atomic"

// BufferBudget bounds the memory that all client connections of a node hold
// together: per-connection state, input, pending requests and unsent replies.
type BufferBudget struct {
	limitBytes int64
	usedBytes  atomic.Int64
}

// NewBufferBudget returns a budget of limitBytes.
func NewBufferBudget(limitBytes int64) *BufferBudget { return &BufferBudget{limitBytes: limitBytes} }

// Reserve takes size bytes from the budget, or reports false and takes nothing.
func (b *BufferBudget) Reserve(size int) bool {
	for {
		usedBytes := b.usedBytes.Load()
		if usedBytes+int64(size) > b.limitBytes {
			return false
		}
		if b.usedBytes.CompareAndSwap(usedBytes, usedBytes+int64(size)) {
			return true
		}
	}
}

// Release returns size bytes to the budget.
func (b *BufferBudget) Release(size int) { b.usedBytes.Add(-int64(size)) }

// GetLimitBytes returns the size of the budget.
func (b *BufferBudget) GetLimitBytes() int64 { return b.limitBytes }

// GetUsedBytes returns the bytes that are reserved.
func (b *BufferBudget) GetUsedBytes() int64 { return b.usedBytes.Load() }
