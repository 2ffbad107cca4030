package client

import (
	"bytes"
	"context"
	"sync/atomic"
	"time"

	"example.com/lodestar/internal/native"
	"example.com/lodestar/internal/wire"
)

const (
	// batchInterval is the least time between socket writes on a link that has
	// requests in flight. A link without any sends at once.
	batchInterval = 3 * time.Millisecond
	// maxBatchOperations and maxBatchBytes bound one socket write. A full batch does not wait.
	maxBatchOperations = 512
	maxBatchBytes      = 256 << 10
)

// link is the client's state for one node, across reconnections. Client.mutex
// guards its fields, except where noted.
type link struct {
	// These fields are immutable.
	member wire.Member
	// wake prompts the connection's writer.
	wake chan struct{}
	// stop ends the link's goroutines.
	stop context.CancelFunc
	// attempted is closed once the first connection attempt has ended.
	attempted chan struct{}

	// hasReceived is set by each socket read, without Client.mutex.
	hasReceived atomic.Bool

	isConnected bool
	// reset closes the current connection, without blocking.
	reset context.CancelFunc
	// nodeName is the name in the connection's Hello.
	nodeName  *string
	status    native.Status
	health    health
	isStalled bool
	// isRetired is set when the node has left the placement map.
	isRetired bool
	// credentials authenticated the connection. isRotating is set from when they
	// are due for replacement until a connection has the new ones.
	credentials *native.Credentials
	isRotating  bool
	// connectError is why the latest connection attempt failed, or nil.
	connectError error

	// queue holds the attempts that have certainly not been sent.
	queue []*operation
	// pending holds the requests that may have been sent, by ID.
	pending       map[uint64]*request
	nextID        uint64
	hedgeCursor   uint64
	expiryCursor  uint64
	batchSentAt   time.Time
	needsPing     bool
	needsMap      bool
	isPingPending bool
	pingSentAt    time.Time
	// silence is the time without any input since the pending ping was sent.
	silence   time.Duration
	roundTrip time.Duration
}

// request is a frame that awaits its reply.
type request struct {
	// waiters holds one write, or identical reads that all started before sentAt.
	waiters     []*operation
	firstWaiter [1]*operation // the initial storage of waiters
	sentAt      time.Time
}

func (l *link) computeHealth() health {
	switch {
	case !l.isConnected || l.isStalled || l.isRetired || l.isRotating || l.status.IsDraining:
		return healthUnusable
	case l.status.IsReady:
		return healthReady
	default:
		return healthResponsive
	}
}

func (l *link) enqueue(operation *operation) {
	operation.referenceCount++
	l.queue = append(l.queue, operation)
	if len(l.queue) == 1 || len(l.queue) == maxBatchOperations {
		l.wakeWriter()
	}
}

func (l *link) wakeWriter() {
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

// visitOldRequests advances cursor over the requests that were sent before limit.
func (l *link) visitOldRequests(cursor *uint64, limit time.Time, visit func(id uint64, request *request)) {
	if len(l.pending) == 0 {
		*cursor = l.nextID
	}
	for ; *cursor < l.nextID; *cursor++ {
		if request := l.pending[*cursor]; request != nil {
			if !request.sentAt.Before(limit) {
				return
			}
			visit(*cursor, request)
		}
	}
}

// batch is the content of one socket write.
type batch struct {
	requests    []native.Request
	hasPing     bool
	hasMapQuery bool
	// readIDs maps a key's hash to the ID of its latest read, to find duplicates.
	readIDs [256]uint64
}

// fillBatch moves l's queue to its pending requests and to batch. If it is too
// early for a batch, it returns the time to wait. It requires Client.mutex.
func (c *Client) fillBatch(l *link, batch *batch, now time.Time) time.Duration {
	batch.requests, batch.hasPing, batch.hasMapQuery = batch.requests[:0], false, false
	if !l.isConnected || len(l.queue) == 0 && !l.needsPing && !l.needsMap {
		return 0
	}
	if delay := batchInterval - now.Sub(l.batchSentAt); delay > 0 && len(l.pending) > 0 && len(l.queue) < maxBatchOperations {
		return delay
	}
	firstID, takenCount, size := l.nextID, 0, 0
	for ; takenCount < min(len(l.queue), maxBatchOperations) && size < maxBatchBytes; takenCount++ {
		operation := l.queue[takenCount]
		if operation.isDone {
			c.releaseOperation(operation)
			continue
		}
		call := operation.call
		if operation.isRead() {
			readID := &batch.readIDs[uint8(operation.hash)]
			if *readID >= firstID {
				if earlier := &batch.requests[*readID-firstID]; earlier.ReadOptions == call.readOptions && bytes.Equal(earlier.Key, operation.key) {
					l.pending[*readID].waiters = append(l.pending[*readID].waiters, operation)
					continue
				}
			}
			*readID = l.nextID
		} else {
			operation.sentTo = l.nodeName
		}
		request := &request{sentAt: now}
		request.waiters = append(request.firstWaiter[:0], operation)
		l.pending[l.nextID] = request
		batch.requests = append(batch.requests, native.Request{
			ID: l.nextID, Operation: call.kind, Key: operation.key, Value: call.value, ReadOptions: call.readOptions,
		})
		l.nextID++
		size += len(operation.key) + len(call.value)
	}
	clear(l.queue[:takenCount])
	if takenCount == len(l.queue) {
		l.queue = l.queue[:0]
	} else {
		l.queue = l.queue[takenCount:]
		l.wakeWriter()
	}
	if size < maxBatchBytes {
		l.batchSentAt = now
	}
	// A ping travels with the requests, so a link in use needs no additional write.
	l.requestPing(now, activeProbeInterval)
	batch.hasPing, batch.hasMapQuery, l.needsPing, l.needsMap = l.needsPing, l.needsMap, false, false
	return 0
}

// appendFrames encodes the batch. It does not need Client.mutex.
func (b *batch) appendFrames(destination []byte) []byte {
	if b.hasPing {
		destination = native.AppendFrame(destination, native.TypePing, nil)
	}
	if b.hasMapQuery {
		destination = native.AppendFrame(destination, native.TypeMapQuery, nil)
	}
	for index := range b.requests {
		destination = native.AppendFrame(destination, native.TypeRequest, &b.requests[index])
	}
	clear(b.requests)
	return destination
}
