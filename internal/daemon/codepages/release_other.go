//go:build !linux

package codepages

// Release has an effect only on Linux.
func Release() error { return nil }
