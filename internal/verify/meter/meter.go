// Package meter counts the statements that production code executes, in a build
// from the sources of overlay.AddMeter. The count is a deterministic measure of CPU work.
package meter

import (
	"hash/maphash"

	"github.com/zeebo/xxh3"
)

// StatementCount is not synchronized, so a process runs one simulation at a time.
var StatementCount int64

// IsEnabled is true in a metered build.
var IsEnabled = false

// Bytes replaces maphash.Bytes, whose random seed would change the length of hash chains.
func Bytes(_ maphash.Seed, data []byte) uint64 { return xxh3.Hash(data) }
