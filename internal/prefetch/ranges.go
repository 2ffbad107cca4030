package prefetch

import "unsafe"

// PrefixBytes is the part of a Range that Prefixes requests: six cache lines.
const PrefixBytes = 6 * 64

// Range is Size bytes at Address. The assembly code depends on its layout.
type Range struct {
	Address unsafe.Pointer
	Size    int
}

// FirstLines prefetches the first cache line of each range. Its loop is
// short, so that the processor has many TLB misses in flight.
//
//go:noescape
func FirstLines(ranges []Range)

// prefetchTails prefetches the second to sixth cache line of each range, without a branch on its size.
//
//go:noescape
func prefetchTails(ranges []Range)

// Prefixes prefetches up to PrefixBytes of each range.
func Prefixes(ranges []Range) {
	FirstLines(ranges)
	prefetchTails(ranges)
}

// Line is FirstLines for one address.
func Line(address unsafe.Pointer) { FirstLines([]Range{{address, 1}}) }

// Prefix is Prefixes for one range.
func Prefix(address unsafe.Pointer, size int) { Prefixes([]Range{{address, size}}) }

// LongPrefix is Prefix for up to a few KiB.
func LongPrefix(address unsafe.Pointer, size int) {
	var ranges [12]Range
	count := 0
	for offset := 0; offset < size && count < len(ranges); offset += PrefixBytes {
		ranges[count] = Range{unsafe.Add(address, offset), size - offset}
		count++
	}
	Prefixes(ranges[:count])
}
