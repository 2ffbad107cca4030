package client

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/native"
	"example.com/lodestar/internal/keyspace"
)

// localRetryAfter is the least retry-after of a refusal that the client makes.
const localRetryAfter = 50 * time.Millisecond

// refusalHoldTime is a node's default request timeout, plus a round trip between
// regions. Without it, a resent read could wait for that timeout a second time.
const refusalHoldTime = 1100 * time.Millisecond

// maxPooledOperations bounds the operations that a pooled call keeps.
const maxPooledOperations = 256

// call is one invocation of Get, MGet, Set or Delete.
type call struct {
	kind        frontend.Operation
	readOptions native.ReadOptions
	value       []byte
	startedAt   time.Time
	// sequence selects the node for the call's hot keys.
	sequence   uint
	operations []operation
	// results belongs to the caller once done is signalled.
	results []KeyResult
	// singleResult is the storage of results in a call with one key.
	singleResult [1]KeyResult
	// sentTo names the node that may have received a write.
	sentTo *string
	start  submission

	// remainingCount counts the operations that are not done, and heldCount those
	// that have references.
	remainingCount, heldCount int
	older, newer              *call
	nextFinished              *call
	// isReusable is true if nothing in the client referred to the call when done was signalled.
	isReusable bool
	done       chan struct{}
}

// operation is the part of a call that concerns one key. A read can have
// attempts on several links; a write has one at most.
type operation struct {
	call *call
	key  string
	// primary is the link whose refusal or failure counts. From any other link,
	// only a fresh answer does, until refusalHoldTime.
	primary     *link
	hash        uint32
	slot        keyspace.Slot
	resultIndex uint16
	// referenceCount counts the caller, until isDone, and each attempt. The
	// operation counts against the client's limits until it reaches 0.
	referenceCount uint8
	routeCount     uint8
	isDone         bool
	isHot          bool
	isHedged       bool
	// isRedirected is set once the operation has moved on from a node that declined it.
	isRedirected bool
	// hasHeldRefusal is set once the result is a refusal from a link other than primary.
	hasHeldRefusal bool
	// isRerouted is set once a write has moved on from a node that cannot reach the origin.
	isRerouted bool
}

func (o *operation) isRead() bool { return o.call.kind == frontend.OperationRead }

func (o *operation) getResult() *KeyResult { return &o.call.results[o.resultIndex] }

func (c *Client) newCall(kind frontend.Operation) *call {
	created, _ := c.callPool.Get().(*call)
	if created == nil {
		created = &call{done: make(chan struct{}, 1)}
	}
	created.kind, created.isReusable = kind, true
	return created
}

func (c *Client) recycleCall(used *call) {
	if used.isReusable && cap(used.operations) <= maxPooledOperations {
		clear(used.operations)
		*used = call{operations: used.operations[:0], done: used.done}
		c.callPool.Put(used)
	}
}

// runSingleCall performs call on one key, and recycles it.
func (c *Client) runSingleCall(ctx context.Context, call *call, key string) KeyResult {
	defer c.recycleCall(call)
	c.runCall(ctx, call, []string{key}, call.singleResult[:])
	return call.singleResult[0]
}

// runCall performs call on keys, and stores a result for each.
func (c *Client) runCall(ctx context.Context, call *call, keys []string, results []KeyResult) {
	if err := cmp.Or(keyspace.CheckKeyCount(len(keys)), ctx.Err()); err != nil {
		for index := range results {
			results[index].Err = err
		}
		return
	}
	call.operations = slices.Grow(call.operations, len(keys))
	for index, key := range keys {
		if len(key) > keyspace.MaxKeyBytes {
			results[index].Err = keyspace.CheckKeySize(len(key))
			continue
		}
		call.operations = append(call.operations, operation{
			call: call, key: key, hash: uint32(xxh3.HashString(key)), slot: keyspace.GetSlot([]byte(key)), resultIndex: uint16(index), referenceCount: 1,
		})
	}
	if len(call.operations) == 0 {
		return
	}
	call.startedAt, call.results, call.start.call = time.Now(), results, call
	call.remainingCount, call.heldCount = len(call.operations), len(call.operations)
	c.submit(&call.start)

	if ctx.Done() == nil {
		<-call.done
		return
	}
	select {
	case <-call.done:
	case <-ctx.Done():
		// Operations that are still queued are never sent.
		c.submit(&submission{call: call, abandonCause: ctx.Err()})
		<-call.done
		call.isReusable = false // The submission may still be waiting.
	}
}

// startCall routes the operations of call. It requires Client.mutex.
func (c *Client) startCall(call *call) {
	operations := call.operations
	c.calls.add(call)
	c.recordConcurrency()
	c.callCount++
	call.sequence = c.callCount
	c.pendingKeyCount += len(operations)
	c.pendingWriteBytes += len(call.value)
	err := c.checkCapacity(call)
	for index := range operations {
		operation := &operations[index]
		if err != nil {
			c.failOperation(operation, err)
			continue
		}
		if operation.isRead() {
			c.hedgeCredit = min(c.hedgeCredit+1, maxHedgeCredit)
			// Only the owner can answer a strict or minimum-version read without forwarding.
			operation.isHot = c.hotKeys.recordRead(operation.hash) && !call.readOptions.IsStrict && call.readOptions.MinVersion == 0
		}
		c.routeOperation(operation, call.startedAt)
	}
}

func (c *Client) checkCapacity(call *call) error {
	if limit := c.options.MaxPendingKeys; c.pendingKeyCount > limit {
		return newLocalRefusal(fmt.Sprintf("pending key count would be %d, which exceeds Options.MaxPendingKeys (%d)", c.pendingKeyCount, limit))
	}
	if limit := c.options.MaxPendingWriteBytes; len(call.value) > 0 && c.pendingWriteBytes > limit {
		return newLocalRefusal(fmt.Sprintf("pending write bytes would be %d, which exceeds Options.MaxPendingWriteBytes (%d)", c.pendingWriteBytes, limit))
	}
	return nil
}

func newLocalRefusal(reason string) error {
	return &RefusedError{RetryAfter: localRetryAfter + rand.N(localRetryAfter), Reason: reason}
}

// failCall fails the unfinished operations of call.
func (c *Client) failCall(call *call, cause error) {
	for index := range call.operations {
		c.failOperation(&call.operations[index], cause)
	}
}

// failOperation ends an operation that has no final reply. A write that may have
// been sent becomes unknown, and a read keeps the reply that it was redirected from.
func (c *Client) failOperation(operation *operation, err error) {
	if operation.isDone {
		return
	}
	if sentTo := operation.call.sentTo; sentTo != nil {
		*operation.getResult() = KeyResult{Err: &UnknownWriteError{Node: *sentTo, Reason: err.Error(), Cause: err}}
	} else if !operation.isRedirected {
		*operation.getResult() = KeyResult{Err: err}
	}
	c.finishOperation(operation)
}

// finishOperation makes the operation's result final. Client.unlock wakes the
// caller after the call's last one.
func (c *Client) finishOperation(operation *operation) {
	operation.isDone = true
	c.releaseOperation(operation)
	call := operation.call
	if call.remainingCount--; call.remainingCount == 0 {
		c.calls.remove(call)
		call.nextFinished, c.finishedCalls = c.finishedCalls, call
	}
}

func (c *Client) releaseOperation(operation *operation) {
	if operation.referenceCount--; operation.referenceCount == 0 {
		operation.call.heldCount--
		c.pendingKeyCount--
		c.pendingWriteBytes -= len(operation.call.value)
	}
}

// handleReply applies a reply that arrived on l to one operation that waits for
// it. The operation takes reply.Value.
func (c *Client) handleReply(l *link, operation *operation, reply *native.Reply, now time.Time) {
	isFresh := reply.Status == frontend.StatusOK && !reply.IsStale
	if reply.Status == frontend.StatusRefused && reply.Reason == frontend.ReasonOverBudget {
		l.hedgesResumeAt = now.Add(hedgePause)
	}
	if operation.isDone {
		return
	}
	if !isFresh && operation.primary != l {
		c.holdRefusal(l, operation, reply, now)
		return
	}
	operation.call.sentTo = nil
	// A marked-stale reply is better than the refusal that a redirect may end in.
	if result := operation.getResult(); reply.Status == frontend.StatusOK || !result.IsStale {
		result.setReply(reply, *l.nodeName, now)
	}
	if reply.Status == frontend.StatusRefused && reply.Reason == frontend.ReasonNoOrigin && c.rerouteWrite(l, operation, now) {
		return
	}
	// A ready node passes on the refusal of an owner that is not ready, or waits for its name.
	isCutOff := !l.status.IsReady || reply.Reason == frontend.ReasonNoHead || reply.Reason == frontend.ReasonNameInUse
	if (reply.IsStale || reply.Status == frontend.StatusRefused) && isCutOff && c.redirectOperation(operation) {
		return
	}
	c.finishOperation(operation)
}

// holdRefusal keeps a refusal from a link that a read has left or was hedged to. It
// becomes the result if the primary has not replied at refusalHoldTime.
func (c *Client) holdRefusal(l *link, operation *operation, reply *native.Reply, now time.Time) {
	if reply.Status != frontend.StatusRefused || !operation.isRead() || operation.isRedirected {
		return
	}
	operation.getResult().setReply(reply, *l.nodeName, now)
	if operation.hasHeldRefusal = true; now.Sub(operation.call.startedAt) >= refusalHoldTime {
		c.finishOperation(operation)
	}
}

// setReply overwrites every field of r.
func (r *KeyResult) setReply(reply *native.Reply, node string, receivedAt time.Time) {
	r.Value, r.Node, r.Err, r.ReceivedAt = reply.Value, node, nil, receivedAt
	r.Version, r.Exists, r.IsStale, r.Source = uint64(reply.Version), reply.Exists, reply.IsStale, Source(reply.Source)
	switch {
	case reply.Status == frontend.StatusOK:
	case reply.Status == frontend.StatusRefused:
		r.Err = &RefusedError{Node: node, RetryAfter: reply.RetryAfter, Reason: reply.Reason}
	case reply.Status == frontend.StatusUnknown:
		r.Err = &UnknownWriteError{Node: node, Reason: reply.Reason}
	case reply.Reason == native.ReasonReadOnly:
		r.Err = &AuthError{Node: node, Reason: reply.Reason}
	default:
		r.Err = &InvalidError{Node: node, Reason: reply.Reason}
	}
}
