package loadgen

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/verify/history"
)

const (
	readBackBatchKeys        = 256
	readBackWorkersPerRegion = 32
	minReadBackRetryDelay    = 20 * time.Millisecond
)

// ReadBackResult says how much of the written data ReadBack covered.
type ReadBackResult struct {
	// WrittenKeys counts the distinct keys of all writes, whatever their outcome.
	WrittenKeys int
	// SampledKeys counts those that were selected.
	SampledKeys int
	// ReadKeys counts those that got an answer before the context ended.
	ReadKeys int
}

// ReadBack reads written keys with STRICT, as history.ClassReadBack, so that the
// checker notices a lost write. It reads a uniform sample of maxKeys keys, or all
// if maxKeys is 0, and retries each until it is answered or ctx ends. Call it
// after Stop, with a deadline.
func (g *Generator) ReadBack(ctx context.Context, maxKeys int) ReadBackResult {
	keys := g.getWrittenKeys()
	result := ReadBackResult{WrittenKeys: len(keys)}
	if maxKeys > 0 {
		keys = keys[:min(maxKeys, len(keys))]
	}
	result.SampledKeys = len(keys)
	batches := slices.Collect(slices.Chunk(keys, readBackBatchKeys))
	var startedCount, readCount atomic.Int64
	var workers sync.WaitGroup
	for index := range readBackWorkersPerRegion * len(g.regions) {
		workers.Go(func() {
			for next := startedCount.Add(1) - 1; next < int64(len(batches)); next = startedCount.Add(1) - 1 {
				readCount.Add(int64(g.readBatchBack(ctx, index, batches[next])))
			}
		})
	}
	workers.Wait()
	result.ReadKeys = int(readCount.Load())
	return result
}

// getWrittenKeys returns the distinct written keys in hash order, so that any
// prefix is a uniform sample.
func (g *Generator) getWrittenKeys() []history.Key {
	var keys []history.Key
	for _, part := range history.ScanChunks(g.history.GetChunks(), func(part *[]history.Key, chunk []history.Operation) {
		for index := range chunk {
			if chunk[index].Kind.IsWrite() {
				*part = append(*part, chunk[index].Key)
			}
		}
	}) {
		keys = append(keys, *part...)
	}
	slices.Sort(keys)
	keys = slices.Compact(keys)
	slices.SortFunc(keys, func(a, b history.Key) int { return cmp.Compare(getSampleOrder(a), getSampleOrder(b)) })
	return keys
}

// readBatchBack returns the number of keys that were answered. Each attempt comes
// from the next region, in case one is still down.
func (g *Generator) readBatchBack(ctx context.Context, regionIndex int, keys []history.Key) (readCount int) {
	for ; ctx.Err() == nil; regionIndex++ {
		r := g.regions[regionIndex%len(g.regions)]
		operations := make([]history.Operation, len(keys))
		now := g.history.Now()
		for index, key := range keys {
			operations[index] = r.newOperation(history.ClassReadBack, history.KindStrictGet, key, now)
		}
		retryAfter := r.crawler.performReads(ctx, operations).retryAfter
		g.history.Append(operations...)
		keys = keys[:0]
		for index := range operations {
			if operations[index].HasVersion() {
				readCount++
			} else {
				keys = append(keys, operations[index].Key)
			}
		}
		if len(keys) == 0 {
			break
		}
		_ = clock.Sleep(ctx, max(retryAfter, minReadBackRetryDelay))
	}
	return readCount
}

// getSampleOrder hashes twice, because the first hash selects the keys with large values.
func getSampleOrder(key history.Key) uint64 { return history.Key(key.Hash()).Hash() }
