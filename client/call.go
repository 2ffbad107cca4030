package client

import (
	"cmp"
	"context"
	"slices"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/native"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/prefetch"
	"example.com/lodestar/internal/router"
)

const (
	// maxPooledOperations and maxPooledValueBytes bound what a pooled call keeps.
	maxPooledOperations = 256
	maxPooledValueBytes = 64 << 10
	// typicalValueBytes per key are allocated by the caller, so that a turn rarely has to.
	typicalValueBytes = 128
	// answeredKeySize stands in call.keySizes for a key that the near cache has answered.
	answeredKeySize = -1
)

// request is what one invocation of Get, MGet, Set or Delete does to each of its keys.
type request struct {
	kind        frontend.Operation
	readOptions native.ReadOptions
	value       []byte
	condition   *keyspace.Condition
}

// call is the memory for one request. The turns of its executor own it from start until finish.
type call struct {
	client         *Client
	executor       *router.Executor
	remainingCount int
	// handle is nil if a caller waits for done.
	handle func([]KeyResult)
	values []byte

	request  request
	deadline clock.Instant
	// keys holds the bytes of the keys whose size is valid.
	keys     []byte
	keySizes []int
	// isAnswered is true if the near cache has answered every key.
	isAnswered bool
	// pending is nil once all operations have ended.
	pending *operationSet
	answers []answer

	start, finish router.Task
	done          chan struct{}
	// stopCancellation is nil unless the call has both a handler and a context that can end.
	stopCancellation func() bool
}

func (c *Client) newCall() any {
	created := &call{client: c, done: make(chan struct{}, 1)}
	created.start.Run, created.finish.Run = created.submitOperations, created.deliverResults
	return created
}

// selectLimiter keeps a queue of reads, such as the retries after an outage, from refusing writes.
func (c *Client) selectLimiter(request *request) *callLimiter {
	if request.kind == frontend.OperationRead {
		return &c.readLimiter
	}
	return &c.writeLimiter
}

// prepareCall returns a call that must be started and then released, or why it cannot start.
func (c *Client) prepareCall(ctx context.Context, request *request, keys []string, handle func([]KeyResult)) (*call, error) {
	if err := cmp.Or(keyspace.CheckKeyCount(len(keys)), ctx.Err()); err != nil {
		return nil, err
	}
	if err := c.selectLimiter(request).startCall(len(keys)); err != nil {
		return nil, err
	}
	call := c.callPool.Get().(*call)
	call.executor, call.handle = c.selectExecutor(), handle
	call.request, call.deadline, call.keys, call.keySizes = *request, 0, call.keys[:0], call.keySizes[:0]
	if contextDeadline, hasDeadline := ctx.Deadline(); hasDeadline {
		// The margin lets the context end first, so that the caller gets its error and not a node's.
		call.deadline = clock.Instant(min(contextDeadline.Sub(c.startedAt), maxDeadline) + deadlineMargin)
	}
	for _, key := range keys {
		call.keySizes = append(call.keySizes, len(key))
		if len(key) <= keyspace.MaxKeyBytes {
			call.keys = append(call.keys, key...)
		}
	}
	call.answers = slices.Grow(call.answers[:0], len(keys))[:len(keys)]
	call.values = slices.Grow(call.values, len(keys)*typicalValueBytes)
	call.isAnswered = c.nearCache != nil && request.kind == frontend.OperationRead && !request.readOptions.IsStrict && c.nearCache.answerReads(call)
	return call, nil
}

func (c *call) release() {
	clear(c.answers) // The large values belong to the caller.
	c.request.value, c.request.condition, c.values = nil, nil, c.values[:0]
	if cap(c.answers) <= maxPooledOperations && cap(c.values) <= maxPooledValueBytes {
		c.client.callPool.Put(c)
	}
}

// runCall performs request on keys, and appends a result for each to results.
func (c *Client) runCall(ctx context.Context, request *request, keys []string, results []KeyResult) []KeyResult {
	call, err := c.prepareCall(ctx, request, keys, nil)
	if err != nil {
		return appendFailures(results, len(keys), err)
	}
	defer c.selectLimiter(request).finishCall(len(keys))
	if !call.isAnswered {
		call.executor.Post(&call.start)
		call.wait(ctx)
	}
	prefetch.Slice(call.values)
	results = call.appendResults(results)
	call.detachValues(results)
	call.release()
	return results
}

func appendFailures(results []KeyResult, count int, err error) []KeyResult {
	results = slices.Grow(results, count)
	for range count {
		results = append(results, KeyResult{Err: err})
	}
	return results
}

// scheduleFinish runs in a turn.
func (c *call) scheduleFinish() {
	if c.handle == nil {
		c.executor.Defer(&c.finish)
	} else {
		c.executor.Spawn(&c.finish)
	}
}

func (c *call) deliverResults(clock.Instant) {
	if c.handle == nil {
		c.done <- struct{}{}
	} else {
		c.runHandler()
	}
}

func (c *call) wait(ctx context.Context) {
	if ctx.Done() == nil {
		<-c.done
		return
	}
	select {
	case <-c.done:
	case <-ctx.Done():
		c.cancelOperations(ctx.Err())
		<-c.done
	}
}

// cancelOperations ends the operations of a call that has been posted.
func (c *call) cancelOperations(cause error) {
	c.executor.PostAndWait(func(clock.Instant) {
		if c.pending == nil {
			return
		}
		for _, operation := range c.pending.submitted {
			c.executor.Cancel(operation, cause)
		}
	})
}

// appendResults copies the answers to results, which is empty.
func (c *call) appendResults(results []KeyResult) []KeyResult {
	prefetch.Slice(c.answers)
	results = slices.Grow(results, len(c.answers))[:len(c.answers)]
	for index := range results {
		a, result := &c.answers[index], &results[index]
		result.Value, result.Version, result.Exists, result.IsStale, result.Source = a.value, uint64(a.version), a.exists, a.isStale, Source(a.source)
		result.Node, result.ReceivedAt, result.Err = "", time.Time{}, nil
		if a.receivedAt != 0 {
			result.Node, result.ReceivedAt = a.node.Name, c.client.startedAt.Add(time.Duration(a.receivedAt))
		}
		if a.err != nil {
			result.Err = *a.err
		}
	}
	return results
}
