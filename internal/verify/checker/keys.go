package checker

import (
	"cmp"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"example.com/lodestar/internal/verify/history"
)

// Every promise but the budget is about one key at a time, so keys are hashed
// into buckets that are checked in parallel.
const bucketBits = 10

// reference locates an operation: its chunk, and its index in that chunk.
type reference struct{ chunk, index uint32 }

type buckets [1 << bucketBits][]reference

func checkKeys(h *history.History, options Options, checksContents bool) (total Report) {
	chunks := h.GetChunks()
	parts := make([]buckets, runtime.GOMAXPROCS(0))
	var workers sync.WaitGroup
	for worker := range parts {
		workers.Go(func() {
			for chunk := worker; chunk < len(chunks); chunk += len(parts) {
				parts[worker].addChunk(chunk, chunks[chunk])
			}
		})
	}
	workers.Wait()

	reports := make([]Report, len(parts))
	var startedCount atomic.Int32
	for worker := range reports {
		workers.Go(func() {
			c := keyChecker{history: h, options: options, report: &reports[worker], nodeMaxima: make([]*operation, h.NodeCount()+1)}
			for bucket := startedCount.Add(1) - 1; bucket < 1<<bucketBits; bucket = startedCount.Add(1) - 1 {
				c.bucket = c.bucket[:0]
				for part := range parts {
					for _, ref := range parts[part][bucket] {
						o := &chunks[ref.chunk][ref.index]
						c.bucket = append(c.bucket, sortEntry{uint64(o.Key), o})
					}
				}
				c.checkBucket(checksContents)
			}
		})
	}
	workers.Wait()
	for _, report := range reports {
		total.Merge(report)
	}
	return total
}

// addChunk omits the reads that ended without a statement about their key.
func (b *buckets) addChunk(chunk int, operations []operation) {
	for index := range operations {
		if o := &operations[index]; o.HasVersion() || o.Kind.IsWrite() || o.Outcome == history.OutcomeInvalid {
			bucket := &b[o.Key.Hash()>>(64-bucketBits)]
			*bucket = append(*bucket, reference{uint32(chunk), uint32(index)})
		}
	}
}

type operation = history.Operation

// sortEntry carries its sort key, so that sorting does not follow pointers.
type sortEntry struct {
	order uint64
	*operation
}

func sortEntries(entries []sortEntry) {
	slices.SortFunc(entries, func(a, b sortEntry) int { return cmp.Compare(a.order, b.order) })
}

// keyChecker checks one key after another, and reuses its buffers.
type keyChecker struct {
	history *history.History
	options Options
	report  *Report

	bucket, first, second []sortEntry
	// nodeMaxima holds, by NodeID, the reply with the highest version so far.
	nodeMaxima []*operation
	versions   []versionInfo
	key, value []byte
}

func (c *keyChecker) checkBucket(checksContents bool) {
	sortEntries(c.bucket)
	for rest := c.bucket; len(rest) > 0; {
		count := 1
		for count < len(rest) && rest[count].order == rest[0].order {
			count++
		}
		c.checkRealTimeOrder(rest[:count])
		c.checkConnectionOrder(rest[:count])
		if checksContents {
			c.checkContents(rest[:count])
		}
		rest = rest[count:]
	}
}

// addViolation records a violation by violatingOperation. related are the other operations
// that explain it, and may hold nil.
func (c *keyChecker) addViolation(promise Promise, description string, violatingOperation *operation, related ...*operation) {
	c.report.Verdicts[promise].addViolation(func() Violation {
		violation := Violation{Description: fmt.Sprintf("%v: %s", violatingOperation.Key, description), At: c.history.Start().Add(violatingOperation.Received)}
		for _, o := range append(related, violatingOperation) {
			if o != nil {
				violation.Operations = append(violation.Operations, c.history.FormatOperation(o))
			}
		}
		return violation
	})
}

// isNewer reports whether o exists and has a higher version than other.
func isNewer(o, other *operation) bool { return o != nil && o.Version > other.Version }

// getNewest returns candidate if its version is higher than that of current, which may be nil.
func getNewest(current, candidate *operation) *operation {
	if current == nil || candidate.Version > current.Version {
		return candidate
	}
	return current
}
