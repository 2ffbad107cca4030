// Package meter counts the statements that production code executes, in a build
// from the sources of overlay.AddMeter. The count is a deterministic measure of CPU work.
package meter

import (
	"hash/maphash"
	"sync"

	"github.com/zeebo/xxh3"
)

// StatementCount is not synchronized, so a process runs one simulation at a time.
var StatementCount int64

// IsEnabled is true in a metered build.
var IsEnabled = false

// Bytes replaces maphash.Bytes, whose random seed would change the length of hash chains.
func Bytes(_ maphash.Seed, data []byte) uint64 { return xxh3.Hash(data) }

// Pool replaces sync.Pool, whose misses depend on the garbage collector and the scheduler.
type Pool struct {
	New func() any

	mutex sync.Mutex
	items []any
}

// Get returns the item of the latest Put, or else that of New, or nil without New.
func (p *Pool) Get() (item any) {
	p.mutex.Lock()
	if count := len(p.items); count > 0 {
		item, p.items = p.items[count-1], p.items[:count-1]
	}
	p.mutex.Unlock()
	if item == nil && p.New != nil {
		return p.New()
	}
	return item
}

// Put keeps item until a Get takes it.
func (p *Pool) Put(item any) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.items = append(p.items, item)
}
