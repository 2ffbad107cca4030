package client

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/native"
	"example.com/lodestar/internal/service"
)

// localRetryAfter is the least retry-after of a refusal that the client makes.
const localRetryAfter = 50 * time.Millisecond

// call is one invocation of Get, MGet, Set or Delete.
type call struct {
	kind        service.Operation
	readOptions native.ReadOptions
	value       []byte
	startedAt   time.Time
	// sequence selects the node for the call's hot keys.
	sequence       uint
	operations     []operation
	start          submission
	remainingCount int
	done           chan struct{}
}

// operation is the part of a call that concerns one key. A read can have
// attempts on several links; a write has one at most.
type operation struct {
	call *call
	// result belongs to the caller once isDone is set.
	result *KeyResult
	key    []byte
	hash   keyspace.Hash
	// primary is the link whose refusal or failure counts. From any other link,
	// only a fresh answer does.
	primary *link
	slot    keyspace.Slot
	// referenceCount counts the caller, until isDone, and each attempt. The
	// operation counts against the client's limits until it reaches 0.
	referenceCount uint8
	routeCount     uint8
	isDone         bool
	isHot          bool
	isHedged       bool
	// isRedirected is set once the operation has moved on from a node that declined it.
	isRedirected bool
	// isRerouted is set once a write has moved on from a node that cannot reach the origin.
	isRerouted bool
	// hasSharedValue is set if other operations received the same Value slice.
	hasSharedValue bool
	// sentTo names the node that may have received a write.
	sentTo *string
}

func (o *operation) isRead() bool { return o.call.kind == service.OperationRead }

// runCall performs call on keys and returns a result for each.
func (c *Client) runCall(ctx context.Context, call *call, keys []string) []KeyResult {
	results := make([]KeyResult, len(keys))
	if err := cmp.Or(keyspace.CheckKeyCount(len(keys)), ctx.Err()); err != nil {
		for index := range results {
			results[index].Err = err
		}
		return results
	}
	operations := newOperations(call, keys, results)
	if len(operations) == 0 {
		return results
	}
	call.startedAt, call.remainingCount, call.done = time.Now(), len(operations), make(chan struct{})
	call.operations, call.start.call = operations, call
	c.submit(&call.start)

	timer := time.NewTimer(c.options.Timeout)
	defer timer.Stop()
	select {
	case <-call.done:
	case <-ctx.Done():
		c.abandonCall(call, ctx.Err())
	case <-timer.C:
		c.abandonCall(call, fmt.Errorf("lodestar: no reply within Options.Timeout (%v): %w", c.options.Timeout, context.DeadlineExceeded))
	}
	for index := range operations {
		if operation := &operations[index]; operation.hasSharedValue {
			operation.result.Value = bytes.Clone(operation.result.Value)
		}
	}
	return results
}

// newOperations returns an operation for each valid key, and fails the others.
func newOperations(call *call, keys []string, results []KeyResult) []operation {
	totalSize := 0
	for _, key := range keys {
		totalSize += min(len(key), keyspace.MaxKeyBytes)
	}
	keyData := make([]byte, 0, totalSize)
	operations := make([]operation, 0, len(keys))
	for index, text := range keys {
		if results[index].Err = keyspace.CheckKeySize(len(text)); results[index].Err != nil {
			continue
		}
		keyData = append(keyData, text...)
		key := keyData[len(keyData)-len(text):]
		operations = append(operations, operation{
			call: call, result: &results[index], key: key, hash: keyspace.HashKey(key), slot: keyspace.GetSlot(key), referenceCount: 1,
		})
	}
	return operations
}

// startCall routes the operations of call. It requires Client.mutex.
func (c *Client) startCall(call *call) {
	operations := call.operations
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

// abandonCall fails the unfinished operations. Those that are still queued are never sent.
func (c *Client) abandonCall(call *call, cause error) {
	c.submit(&submission{call: call, abandonCause: cause})
	<-call.done
}

// failOperation ends an operation that has no final reply. A write that may have
// been sent becomes unknown, and a read keeps the reply that it was redirected from.
func (c *Client) failOperation(operation *operation, err error) {
	if operation.isDone {
		return
	}
	if operation.sentTo != nil {
		*operation.result = KeyResult{Err: &UnknownWriteError{Node: *operation.sentTo, Reason: err.Error(), Cause: err}}
	} else if !operation.isRedirected {
		operation.result.Err = err
	}
	c.finishOperation(operation)
}

// finishOperation hands operation.result to the caller.
func (c *Client) finishOperation(operation *operation) {
	operation.isDone = true
	c.releaseOperation(operation)
	if operation.call.remainingCount--; operation.call.remainingCount == 0 {
		close(operation.call.done)
	}
}

func (c *Client) releaseOperation(operation *operation) {
	if operation.referenceCount--; operation.referenceCount == 0 {
		c.pendingKeyCount--
		c.pendingWriteBytes -= len(operation.call.value)
	}
}

// handleReply applies a reply that arrived on l to one operation that waits for it.
func (c *Client) handleReply(l *link, operation *operation, reply *native.Reply, isShared bool, now time.Time) {
	isFresh := reply.Status == service.StatusOK && !reply.IsStale
	if operation.isDone || !isFresh && operation.primary != l {
		return
	}
	operation.sentTo = nil
	// A marked-stale reply is better than the refusal that a redirect may end in.
	if reply.Status == service.StatusOK || !operation.result.IsStale {
		*operation.result, operation.hasSharedValue = convertReply(reply, *l.nodeName, now), isShared
	}
	if reply.Status == service.StatusRefused && reply.Reason == service.ReasonNoOrigin && c.rerouteWrite(l, operation, now) {
		return
	}
	if (reply.IsStale || reply.Status == service.StatusRefused) && !l.status.IsReady && c.redirectOperation(operation) {
		return
	}
	c.finishOperation(operation)
}

func convertReply(reply *native.Reply, node string, receivedAt time.Time) KeyResult {
	result := KeyResult{Result: Result{Node: node}, ReceivedAt: receivedAt}
	switch reply.Status {
	case service.StatusOK:
		result.Version, result.Exists, result.IsStale, result.Source = uint64(reply.Version), reply.Exists, reply.IsStale, Source(reply.Source)
		if reply.Exists {
			result.Value = reply.Value
		}
	case service.StatusRefused:
		result.Err = &RefusedError{Node: node, RetryAfter: reply.RetryAfter, Reason: reply.Reason}
	case service.StatusUnknown:
		result.Err = &UnknownWriteError{Node: node, Reason: reply.Reason}
	default:
		result.Err = &InvalidError{Node: node, Reason: reply.Reason}
		if reply.Reason == native.ReasonReadOnly {
			result.Err = &AuthError{Node: node, Reason: reply.Reason}
		}
	}
	return result
}
