package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/native"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/prefetch"
	"example.com/lodestar/internal/router"
)

const (
	// Values of up to maxSlabValueBytes share allocations of up to slabBytes, which is
	// therefore the most that one retained small value keeps from the collector.
	slabBytes         = 4 << 10
	maxSlabValueBytes = 512
	// maxPooledOperations and maxPooledValueBytes bound what a pooled call keeps.
	maxPooledOperations = 256
	maxPooledValueBytes = 64 << 10
)

// request is what one invocation of Get, MGet, Set or Delete does to each of its keys.
type request struct {
	kind        frontend.Operation
	readOptions native.ReadOptions
	value       []byte
}

// call is the memory for one request. The router's turns own it from start until finish.
type call struct {
	client         *Client
	remainingCount int
	// handle is nil if a caller waits for done. Otherwise values holds the bytes of all values.
	handle func([]KeyResult)
	values []byte

	request  request
	deadline clock.Instant
	// keys holds the bytes of the keys whose size is valid.
	keys       []byte
	keySizes   []int
	operations []operation
	submitted  []*router.Operation

	start, finish router.Task
	done          chan struct{}
	// stopCancellation is nil unless the call has both a handler and a context that can end.
	stopCancellation func() bool
}

// operation is the part of a call that concerns one key.
type operation struct {
	router.Operation
	call *call

	value           []byte
	version         keyspace.Version
	node            *wire.Member
	receivedAt      clock.Instant
	err             error
	exists, isStale bool
	source          frontend.Source
}

func (c *Client) newCall() any {
	created := &call{client: c, done: make(chan struct{}, 1)}
	created.start.Run, created.finish.Run = created.submitOperations, created.deliverResults
	return created
}

// prepareCall returns a call that must be started and then released, or why it cannot start.
func (c *Client) prepareCall(ctx context.Context, request *request, keys []string) (*call, error) {
	if err := cmp.Or(keyspace.CheckKeyCount(len(keys)), ctx.Err()); err != nil {
		return nil, err
	}
	if err := c.limiter.startCall(len(keys)); err != nil {
		return nil, err
	}
	call := c.callPool.Get().(*call)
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
	return call, nil
}

func (c *call) release() {
	c.request.value = nil
	if cap(c.operations) <= maxPooledOperations && cap(c.values) <= maxPooledValueBytes {
		c.client.callPool.Put(c)
	}
}

// runCall performs request on keys, and appends a result for each to results.
func (c *Client) runCall(ctx context.Context, request *request, keys []string, results []KeyResult) []KeyResult {
	call, err := c.prepareCall(ctx, request, keys)
	if err != nil {
		return appendFailures(results, len(keys), err)
	}
	defer c.limiter.finishCall(len(keys))
	c.driver.Post(&call.start)
	call.wait(ctx)
	results = call.appendResults(results)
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

// submitOperations runs in a turn, so that the operations' memory is not first loaded by the caller's processor.
func (c *call) submitOperations(now clock.Instant) {
	c.operations, c.submitted = slices.Grow(c.operations[:0], len(c.keySizes))[:len(c.keySizes)], c.submitted[:0]
	prefetch.Slice(c.keys)
	prefetch.Slice(c.operations)
	keys := c.keys
	for index, size := range c.keySizes {
		o := &c.operations[index]
		if size > keyspace.MaxKeyBytes {
			*o = operation{err: keyspace.CheckKeySize(size)}
			continue
		}
		o.call, o.Handler, o.Key, o.Deadline = c, o, keys[:size], c.deadline
		o.Kind, o.ReadOptions, o.Value = c.request.kind, c.request.readOptions, c.request.value
		keys = keys[size:]
		c.submitted = append(c.submitted, &o.Operation)
	}
	c.remainingCount = len(c.submitted)
	if c.remainingCount == 0 {
		c.scheduleFinish()
	}
	c.client.driver.Router.Submit(now, c.submitted...)
}

// scheduleFinish runs in a turn.
func (c *call) scheduleFinish() {
	if c.handle == nil {
		c.client.driver.Defer(&c.finish)
	} else {
		c.client.driver.Spawn(&c.finish)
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
	c.client.driver.PostAndWait(func(clock.Instant) {
		for _, operation := range c.submitted {
			c.client.driver.Router.Cancel(operation, cause)
		}
	})
}

// HandleOutcome implements router.Handler.
func (o *operation) HandleOutcome(outcome *router.Outcome) {
	c := o.call
	o.version, o.node, o.receivedAt = outcome.Version, outcome.Node, outcome.ReceivedAt
	o.exists, o.isStale, o.source = outcome.Exists, outcome.IsStale, outcome.Source
	if outcome.Status != frontend.StatusOK {
		o.err = o.newError(outcome)
	} else if outcome.Exists {
		o.value = c.copyValue(outcome.Value)
	}
	c.remainingCount--
	if c.remainingCount == 0 {
		c.scheduleFinish()
	}
}

func (c *call) copyValue(value []byte) []byte {
	if c.handle == nil || len(value) == 0 || len(value) > maxPooledValueBytes/4 {
		return c.client.allocateValue(value)
	}
	start := len(c.values)
	c.values = append(c.values, value...)
	return slices.Clip(c.values[start:])
}

// allocateValue returns a copy that the caller can keep. It is called in a turn.
func (c *Client) allocateValue(value []byte) []byte {
	if len(value) == 0 || len(value) > maxSlabValueBytes {
		return append([]byte{}, value...)
	}
	if len(value) > len(c.slab) {
		c.slab = make([]byte, slabBytes)
	}
	size := copy(c.slab, value)
	copied := c.slab[:size:size]
	c.slab = c.slab[size:]
	return copied
}

func (o *operation) newError(outcome *router.Outcome) error {
	node, cause := "", outcome.Cause
	if outcome.Node != nil {
		node = outcome.Node.Name
	}
	// The node gets the deadline too, and its refusal can arrive before the router's tick.
	isLate := outcome.Code == frontend.RefusalTimeout && outcome.ReceivedAt.Sub(outcome.SentAt) >= o.call.client.options.Timeout
	if errors.Is(cause, router.ErrTimeout) || isLate {
		cause = o.call.client.timeoutError
	}
	switch rejection, isRejected := errors.AsType[*router.RejectionError](cause); {
	case outcome.Status == frontend.StatusUnknown:
		return &UnknownWriteError{Node: node, Reason: outcome.Reason, Cause: cause}
	case isRejected:
		return &AuthError{Node: rejection.Node, Reason: rejection.Reason}
	case cause != nil:
		return cause
	case outcome.Status == frontend.StatusRefused:
		return &RefusedError{Node: node, Code: outcome.Code, RetryAfter: outcome.RetryAfter, Reason: outcome.Reason}
	case outcome.Reason == native.ReasonReadOnly:
		return &AuthError{Node: node, Reason: outcome.Reason}
	default:
		return &InvalidError{Node: node, Reason: outcome.Reason}
	}
}

func newTimeoutError(timeout time.Duration) error {
	return fmt.Errorf("lodestar: no reply within Options.Timeout (%v): %w", timeout, context.DeadlineExceeded)
}

// appendResults moves the operations' results to results, which is empty.
func (c *call) appendResults(results []KeyResult) []KeyResult {
	prefetch.Slice(c.operations)
	results = slices.Grow(results, len(c.operations))[:len(c.operations)]
	for index := range results {
		o, result := &c.operations[index], &results[index]
		result.Version, result.Exists, result.IsStale, result.Source, result.Err = uint64(o.version), o.exists, o.isStale, Source(o.source), o.err
		result.Node, result.ReceivedAt = "", time.Time{}
		if o.receivedAt != 0 {
			result.Node, result.ReceivedAt = o.node.Name, c.client.startedAt.Add(time.Duration(o.receivedAt))
		}
		result.Value = o.value
		o.Value, o.value, o.err = nil, nil, nil
	}
	return results
}
