// Package testsize sizes tests for go test -short, which must end within 5 minutes on two cores.
// A run without -short keeps every test, seed and duration.
package testsize

import "testing"

// SkipIfShort skips a test that takes more than about a second of CPU time or of waiting.
func SkipIfShort(t testing.TB) {
	t.Helper()
	if testing.Short() {
		t.Skip("too slow for -short")
	}
}

// ChooseCount returns shortCount with -short, and fullCount without it.
func ChooseCount(fullCount, shortCount uint64) uint64 {
	if testing.Short() {
		return min(shortCount, fullCount)
	}
	return fullCount
}
