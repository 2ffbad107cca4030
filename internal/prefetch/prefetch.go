// Package prefetch starts loading memory into the processor's cache, so that
// the misses of a batch overlap. A prefetch never faults, and reads nothing.
package prefetch

import "unsafe"

// Object prefetches *pointer.
func Object[T any](pointer *T) { Bytes(pointer, unsafe.Sizeof(*pointer)) }

// Slice prefetches the elements.
func Slice[T any](elements []T) {
	if len(elements) > 0 {
		Bytes(&elements[0], uintptr(len(elements))*unsafe.Sizeof(elements[0]))
	}
}

// Bytes prefetches size bytes, at least 1, from pointer. They may extend past *pointer.
func Bytes[T any](pointer *T, size uintptr) { prefetchLines(unsafe.Pointer(pointer), size) }

//go:noescape
func prefetchLines(address unsafe.Pointer, size uintptr)
