package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/native"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/router"
)

const (
	// Values of up to maxSlabValueBytes share allocations of up to slabBytes, which is
	// therefore the most that one retained small value keeps from the collector.
	slabBytes         = 4 << 10
	maxSlabValueBytes = 512
	// maxPooledOperations bounds the operations that a pooled call keeps.
	maxPooledOperations = 256
)

// request is what one invocation of Get, MGet, Set or Delete does to each of its keys.
type request struct {
	kind        frontend.Operation
	readOptions native.ReadOptions
	value       []byte
}

// call is the memory for one request. The router's turns own it from start until done.
type call struct {
	client     *Client
	operations []operation
	submitted  []*router.Operation
	// keys holds the bytes of all keys.
	keys           []byte
	remainingCount int
	start, finish  router.Task
	done           chan struct{}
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
	created.start.Run = func(now clock.Instant) { c.driver.Router.Submit(now, created.submitted...) }
	created.finish.Run = func(clock.Instant) { created.done <- struct{}{} }
	return created
}

// runCall performs request on keys, and appends a result for each to results.
func (c *Client) runCall(ctx context.Context, request *request, keys []string, results []KeyResult) []KeyResult {
	err := cmp.Or(keyspace.CheckKeyCount(len(keys)), ctx.Err())
	if err == nil {
		err = c.limiter.startCall(len(keys))
	}
	if err != nil {
		results = slices.Grow(results, len(keys))[:len(keys)]
		for index := range results {
			results[index].Err = err
		}
		return results
	}
	defer c.limiter.finishCall(len(keys))
	call := c.callPool.Get().(*call)
	var deadline clock.Instant
	if contextDeadline, hasDeadline := ctx.Deadline(); hasDeadline {
		// The margin lets the context end first, so that the caller gets its error and not a node's.
		deadline = clock.Instant(min(contextDeadline.Sub(c.startedAt), maxDeadline) + deadlineMargin)
	}
	call.prepare(request, keys, deadline)
	if call.remainingCount > 0 {
		c.driver.Post(&call.start)
		call.wait(ctx)
	}
	results = slices.Grow(results, len(keys))[:len(keys)]
	call.copyResults(results)
	if cap(call.operations) <= maxPooledOperations {
		c.callPool.Put(call)
	}
	return results
}

func (c *call) prepare(request *request, keys []string, deadline clock.Instant) {
	c.operations = slices.Grow(c.operations[:0], len(keys))[:len(keys)]
	c.submitted, c.keys = c.submitted[:0], c.keys[:0]
	for index, key := range keys {
		o := &c.operations[index]
		if len(key) > keyspace.MaxKeyBytes {
			*o = operation{err: keyspace.CheckKeySize(len(key))}
			continue
		}
		c.keys = append(c.keys, key...)
		o.call, o.Handler, o.Key, o.Deadline = c, o, c.keys[len(c.keys)-len(key):], deadline
		o.Kind, o.ReadOptions, o.Value = request.kind, request.readOptions, request.value
		c.submitted = append(c.submitted, &o.Operation)
	}
	c.remainingCount = len(c.submitted)
}

func (c *call) wait(ctx context.Context) {
	if ctx.Done() == nil {
		<-c.done
		return
	}
	select {
	case <-c.done:
	case <-ctx.Done():
		var cancellation sync.WaitGroup
		cancellation.Add(1)
		c.client.driver.Post(&router.Task{Run: func(clock.Instant) {
			for _, operation := range c.submitted {
				c.client.driver.Router.Cancel(operation, ctx.Err())
			}
			cancellation.Done()
		}})
		cancellation.Wait()
		<-c.done
	}
}

// HandleOutcome implements router.Handler.
func (o *operation) HandleOutcome(outcome *router.Outcome) {
	c := o.call
	o.version, o.node, o.receivedAt = outcome.Version, outcome.Node, outcome.ReceivedAt
	o.exists, o.isStale, o.source = outcome.Exists, outcome.IsStale, outcome.Source
	if outcome.Status != frontend.StatusOK {
		o.err = o.newError(outcome)
	} else if outcome.Exists {
		o.value = c.client.copyValue(outcome.Value)
	}
	c.remainingCount--
	if c.remainingCount == 0 {
		c.client.driver.Defer(&c.finish)
	}
}

// copyValue is called in a turn.
func (c *Client) copyValue(value []byte) []byte {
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

// copyResults moves the operations' results to the caller's memory.
func (c *call) copyResults(results []KeyResult) {
	for index := range results {
		o, result := &c.operations[index], &results[index]
		result.Version, result.Exists, result.IsStale, result.Source, result.Err = uint64(o.version), o.exists, o.isStale, Source(o.source), o.err
		if o.receivedAt != 0 {
			result.Node, result.ReceivedAt = o.node.Name, c.client.startedAt.Add(time.Duration(o.receivedAt))
		}
		result.Value = o.value
		o.Value, o.value, o.err = nil, nil, nil
	}
}
