package history

import (
	"math"
	"math/bits"
	"time"
)

// Unbounded is the latency of an operation that got no reply.
const Unbounded = time.Duration(math.MaxInt64)

// precisionBits gives 128 buckets per power of two, so an error below 0.8%.
const precisionBits = 7

// Histogram counts latencies in log-linear buckets that cover every Duration.
type Histogram [(64 - precisionBits) << precisionBits]int64

// Add counts latency.
func (h *Histogram) Add(latency time.Duration) { h.addCount(latency, 1) }

func (h *Histogram) addCount(latency time.Duration, count int64) {
	value := uint64(max(latency, 0))
	shift := max(bits.Len64(value)-precisionBits-1, 0)
	h[shift<<precisionBits+int(value>>shift)] += count
}

// Merge adds the counts of other.
func (h *Histogram) Merge(other *Histogram) {
	for bucket, count := range other {
		h[bucket] += count
	}
}

// GetQuantile returns the upper bound of the bucket that holds the quantile
// perMille/1000, or 0 if the histogram is empty.
func (h *Histogram) GetQuantile(perMille int64) time.Duration {
	var total int64
	for _, count := range h {
		total += count
	}
	rank := (total*perMille + 999) / 1000
	for bucket, count := range h {
		if rank -= count; rank <= 0 {
			shift := max(bucket>>precisionBits-1, 0)
			return time.Duration(uint64(bucket-shift<<precisionBits+1)<<shift - 1)
		}
	}
	return 0
}
