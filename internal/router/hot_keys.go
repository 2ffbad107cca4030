package router

import (
	"time"

	"example.com/lodestar/internal/clock"
)

const (
	hotKeyWindow = 250 * time.Millisecond
	// minHotReadCount is the least number of reads in a window that makes a key
	// hot. Below it, the copies on other nodes would expire unused.
	minHotReadCount = 32
	// A key is hot if it has 1/hotShareDivisor of one node's fair share of the
	// reads. Three keys with one hash tag that all stay below that add at most one
	// fair share to their owner.
	hotShareDivisor = 3
	// maxSpreadBatchReads is the mean number of reads per batch from which no key is
	// hot. A batch carries a key once, so no key is then much of a node's load, and
	// spreading it would only add forwards.
	maxSpreadBatchReads = 16
)

// hotKeyDetector finds the keys that take a large share of the client's reads.
// Each bucket runs a majority vote between the keys that hash to it.
type hotKeyDetector struct {
	// buckets is nil before the first read, so a router that uses gateways does not pay for it.
	buckets               *[2048]hotKeyBucket
	readCount, batchCount int
	windowStartedAt       clock.Instant
}

type hotKeyBucket struct {
	candidate uint32
	voteCount int32
	// hotKey was hot in the previous window, or is 0.
	hotKey uint32
}

// recordRead counts a read, and reports whether its key is hot.
func (d *hotKeyDetector) recordRead(hash uint32) bool {
	if d.buckets == nil {
		d.buckets = new([2048]hotKeyBucket)
	}
	d.readCount++
	bucket := &d.buckets[hash%uint32(len(d.buckets))]
	if bucket.voteCount == 0 {
		bucket.candidate = hash
	}
	if bucket.candidate == hash {
		bucket.voteCount++
	} else {
		bucket.voteCount--
	}
	return bucket.hotKey == hash
}

// advanceWindow selects the hot keys for a region of nodeCount nodes, if the window has ended.
func (d *hotKeyDetector) advanceWindow(now clock.Instant, nodeCount int) {
	if d.buckets == nil || now.Sub(d.windowStartedAt) < hotKeyWindow {
		return
	}
	threshold := int32(max(minHotReadCount, d.readCount/(hotShareDivisor*max(nodeCount, 1))))
	isWorthSpreading := d.readCount < maxSpreadBatchReads*d.batchCount
	for index := range d.buckets {
		bucket := &d.buckets[index]
		// A hot key stays hot down to half the threshold, so that its copies stay in use.
		if isWorthSpreading && (bucket.voteCount >= threshold || bucket.candidate == bucket.hotKey && 2*bucket.voteCount >= threshold) {
			bucket.hotKey = bucket.candidate
		} else {
			bucket.hotKey = 0
		}
		bucket.voteCount = 0
	}
	d.readCount, d.batchCount, d.windowStartedAt = 0, 0, now
}
