package loadgen

import "math/rand/v2"

// NewZipfSampler returns a function that draws items below itemCount by Zipf's
// law, with the popular ones scattered. It is safe for concurrent use.
func NewZipfSampler(itemCount uint64, exponent float64, seed uint64) func(*rand.Rand) uint64 {
	return newZipfSampler(itemCount, exponent, seed).drawItem
}
