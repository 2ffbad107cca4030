package store

import (
	"sync/atomic"
	"unsafe"
)

// memoryRange is size bytes at address. The assembly code depends on its layout.
type memoryRange struct {
	address unsafe.Pointer
	size    int
}

// prefetchLines starts loading the first cache line of each range. Its loop is
// short, so that the processor has many TLB misses in flight. It never faults.
//
//go:noescape
func prefetchLines(ranges []memoryRange)

// prefetchTails starts loading the second to sixth cache line of each range,
// without a branch on its size. It never faults.
//
//go:noescape
func prefetchTails(ranges []memoryRange)

func prefetchRanges(ranges []memoryRange) {
	prefetchLines(ranges)
	prefetchTails(ranges)
}

// prefetchedBytes is the prefix of a range that prefetchRanges requests.
const prefetchedBytes = 6 * cacheLineBytes

// prefetchWhole requests size bytes at address, up to a few KiB.
func prefetchWhole(address unsafe.Pointer, size int) {
	var ranges [12]memoryRange
	count := 0
	for offset := 0; offset < size && count < len(ranges); offset += prefetchedBytes {
		ranges[count] = memoryRange{unsafe.Add(address, offset), size - offset}
		count++
	}
	prefetchRanges(ranges[:count])
}

func prefetchCell(address unsafe.Pointer, size int) { prefetchRanges([]memoryRange{{address, size}}) }
func prefetchLine(address unsafe.Pointer)           { prefetchLines([]memoryRange{{address, 1}}) }

// storeRelease stores value after all earlier stores. Unlike atomic.Int64.Store
// on amd64, it does not wait for their cache misses.
//
//go:noescape
func storeRelease(target *atomic.Int64, value int64)

// addRelease adds delta to a counter that only the caller modifies.
func addRelease(counter *atomic.Int64, delta int64) { storeRelease(counter, counter.Load()+delta) }
