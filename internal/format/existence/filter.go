// Package existence implements the filter that proves that a key was never
// written. A filter has no false negatives, however many keys it holds.
//
// A deleted key has a version, so it stays in the filter. A filter therefore
// grows by layers, each of which takes the keys that follow once the previous is full.
package existence

import (
	"slices"
	"sync/atomic"

	"example.com/lodestar/internal/keyspace"
)

// MaxBytes bounds the first layer of a filter, in memory and encoded.
const MaxBytes = 2 << 20

const (
	// bitsPerKey gives the first layer 0.3% false positives.
	bitsPerKey    = 13
	maxBlockCount = (MaxBytes - wholeHeaderBytes) / blockBytes
	// A layer takes no more keys once this percentage of its bits is set. That is
	// 18 bits per key, and 0.05% false positives.
	fullPercent = 36
	// minGrowthBlockCount keeps a filter that starts almost empty from having many layers.
	minGrowthBlockCount = 16
)

// Filter is a scalable Bloom filter over key hashes. Add and MayContain are safe
// for concurrent use with any method. One goroutine calls Grow and Merge.
type Filter struct {
	// Scope is nil if the filter does not record its families. It is set before the filter is shared.
	Scope *Scope

	layers atomic.Pointer[[]layer]
	// setBitCount is that of the last layer.
	setBitCount atomic.Int64
	// mergedEnd is EndCursor once every part of the filter has arrived.
	mergedEnd atomic.Uint32
}

// GetSizeBytes returns the memory that a filter needs for keyCount keys. If
// the result is MaxBytes or more, New returns a smaller filter, which has more
// false positives.
func GetSizeBytes(keyCount int) int { return getBlockCount(keyCount) * blockBytes }

func getBlockCount(keyCount int) int { return max(1, (keyCount*bitsPerKey+blockBits-1)/blockBits) }

// getGrowthBlockCount returns the size of the layer that follows layers of totalBlockCount.
func getGrowthBlockCount(totalBlockCount int) int { return max(totalBlockCount/2, minGrowthBlockCount) }

// New returns an empty filter that is planned for keyCount keys.
func New(keyCount int) *Filter {
	f := newIncomplete(min(getBlockCount(keyCount), maxBlockCount))
	f.mergedEnd.Store(uint32(EndCursor))
	return f
}

func newIncomplete(blockCount int) *Filter {
	f := new(Filter)
	f.layers.Store(&[]layer{make(layer, blockCount)})
	return f
}

// Add records that the key with hash exists.
func (f *Filter) Add(hash keyspace.Hash) {
	layers := *f.layers.Load()
	lastIndex := len(layers) - 1
	if mayAnyContain(layers[:lastIndex], hash) {
		return
	}
	if setCount := layers[lastIndex].addHash(hash); setCount > 0 {
		f.setBitCount.Add(setCount)
	}
}

// MayContain returns false only if the filter is complete, and no Add of hash returned before the call.
func (f *Filter) MayContain(hash keyspace.Hash) bool {
	return !f.IsComplete() || mayAnyContain(*f.layers.Load(), hash)
}

func mayAnyContain(layers []layer, hash keyspace.Hash) bool {
	return slices.ContainsFunc(layers, func(l layer) bool { return l.mayContain(hash) })
}

// GetBytes returns the memory that the filter occupies.
func (f *Filter) GetBytes() (size int) {
	for _, l := range *f.layers.Load() {
		size += len(l) * blockBytes
	}
	return size
}

// GetGrowthBytes returns the memory that Grow would add, or 0 if the filter has room for more keys.
func (f *Filter) GetGrowthBytes() int {
	layers := *f.layers.Load()
	if f.setBitCount.Load()*100 < int64(len(layers[len(layers)-1]))*blockBits*fullPercent {
		return 0
	}
	return getGrowthBlockCount(f.GetBytes()/blockBytes) * blockBytes
}

// Grow adds a layer.
func (f *Filter) Grow() {
	added := make(layer, getGrowthBlockCount(f.GetBytes()/blockBytes))
	f.layers.Store(new(append(slices.Clip(*f.layers.Load()), added)))
	f.setBitCount.Store(0)
}
