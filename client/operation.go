package client

import (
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
)

// operation is the part of a call that concerns one key. Only turns use it, so it stays in their processor's cache.
type operation struct {
	router.Operation
	call   *call
	answer *answer
}

// operationSet holds the operations of one call.
type operationSet struct {
	operations []operation
	submitted  []*router.Operation
}

// answer is what a turn passes to the caller for one key. It fills one cache line.
type answer struct {
	value      []byte
	version    keyspace.Version
	node       *wire.Member
	receivedAt clock.Instant
	// err is nil if the key was answered.
	err             *error
	exists, isStale bool
	source          frontend.Source
}

func (c *call) submitOperations(now clock.Instant) {
	set, isPooled := c.client.operationSetPools[c.executor.Index].Get().(*operationSet)
	if !isPooled {
		set = new(operationSet)
	}
	set.operations, set.submitted = slices.Grow(set.operations[:0], len(c.keySizes))[:len(c.keySizes)], set.submitted[:0]
	prefetch.Slice(c.keys)
	prefetch.Slice(set.operations)
	keys, isLowPriority := c.keys, c.client.nearCache != nil && c.client.nearCache.session.IsLowPriority()
	for index, size := range c.keySizes {
		if size == answeredKeySize {
			continue
		}
		if size > keyspace.MaxKeyBytes {
			c.answers[index] = answer{err: new(keyspace.CheckKeySize(size))}
			continue
		}
		o := &set.operations[index]
		o.call, o.answer, o.Handler, o.Key, o.Deadline = c, &c.answers[index], o, keys[:size], c.deadline
		o.Kind, o.ReadOptions, o.Value, o.IsLowPriority = c.request.kind, c.request.readOptions, c.request.value, isLowPriority
		o.Condition, keys = c.request.condition, keys[size:]
		set.submitted = append(set.submitted, &o.Operation)
	}
	c.pending, c.remainingCount = set, len(set.submitted)+1
	c.executor.Submit(now, set.submitted...)
	c.countDown()
}

// countDown follows each operation's outcome, and the return of Submit.
func (c *call) countDown() {
	c.remainingCount--
	if c.remainingCount > 0 {
		return
	}
	if cap(c.pending.operations) <= maxPooledOperations {
		c.client.operationSetPools[c.executor.Index].Put(c.pending)
	}
	c.pending = nil
	c.scheduleFinish()
}

// Prefetch implements router.Prefetcher.
func (*operation) Prefetch(operations []*router.Operation) {
	for _, submitted := range operations {
		o := submitted.Handler.(*operation)
		prefetch.Object(&o.call.values)
		prefetch.Object(o.answer)
	}
}

// HandleOutcome implements router.Handler.
func (o *operation) HandleOutcome(outcome *router.Outcome) {
	a := o.answer
	a.value, a.err, o.Value = nil, nil, nil
	a.version, a.node, a.receivedAt = outcome.Version, outcome.Node, outcome.ReceivedAt
	a.exists, a.isStale, a.source = outcome.Exists, outcome.IsStale, outcome.Source
	switch {
	case outcome.Status != frontend.StatusOK:
		a.err = new(o.newError(outcome))
	case outcome.IsUnmet:
		a.err, a.version = &ErrConditionFailed, 0
	case outcome.Exists && o.ReadsChildren && outcome.Connection.GetVersion() < native.Version5:
		a.value = o.call.copyValue(native.AppendBundleStart(nil, outcome.Value))
	case outcome.Exists:
		a.value = o.call.copyValue(outcome.Value)
	}
	if near := o.call.client.nearCache; near != nil && outcome.Status == frontend.StatusOK {
		near.recordOutcome(&o.Operation, outcome)
	}
	// The operation is pooled even if its call is too large for that.
	ended := o.call
	o.call, o.answer, o.Key, o.Condition = nil, nil, nil, nil
	ended.countDown()
}

// copyValue allocates nothing for a small value, because an allocation can make the turn wait for the collector.
func (c *call) copyValue(value []byte) []byte {
	if !c.isBuffered(len(value)) {
		return append([]byte{}, value...)
	}
	start := len(c.values)
	c.values = append(c.values, value...)
	return slices.Clip(c.values[start:])
}

// isBuffered reports whether a value of this size is in c.values.
func (c *call) isBuffered(size int) bool {
	return size > 0 && (size <= maxSlabValueBytes || c.handle != nil && size <= maxPooledValueBytes/4)
}

// detachValues moves the buffered values of results to memory that the caller can keep.
func (c *call) detachValues(results []KeyResult) {
	var slab []byte
	remainingBytes := len(c.values)
	for index := range results {
		value := results[index].Value
		if !c.isBuffered(len(value)) {
			continue
		}
		if len(value) > len(slab) {
			slab = make([]byte, min(remainingBytes, slabBytes))
		}
		size := copy(slab, value)
		results[index].Value, slab = slab[:size:size], slab[size:]
		remainingBytes -= size
	}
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
