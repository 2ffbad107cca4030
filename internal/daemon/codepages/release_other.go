//go:build !linux

package codepages

// Release has an effect only on Linux.
func Release(uintptr) error { return nil }
