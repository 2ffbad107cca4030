package router

import (
	"bytes"
	"time"

	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/frontend/native"
)

const (
	// From maxBatchOperations, a batch does not wait. maxBatchBytes bounds a batch, and the queue of a socket.
	maxBatchOperations = 512
	maxBatchBytes      = 256 << 10
	// staleReplyMargin covers the server's tick and its batching of replies.
	staleReplyMargin = 3 * flow.WheelResolution
)

// batchBuilder holds the batches that a dispatcher has been granted and has yet to hand over.
type batchBuilder struct {
	batches []encodedBatch
	// frames holds their bytes, in order.
	frames []byte
	// duplicates maps a key's hash to the ID of its latest read, on any channel.
	duplicates [512]uint32
}

type encodedBatch struct {
	sentBatch
	channel *channel
	size    int
}

func (d *Dispatcher) encodeBatches() {
	for index := range d.batches {
		batch, start := &d.batches[index], len(d.frames)
		c := batch.channel
		batch.firstID, batch.sentAt = c.attempts.unsentID, d.now
		// The window counts a batch only once it has been handed over.
		for endID := batch.firstID + uint64(c.countSendable()); c.connection != nil && c.attempts.unsentID < endID && len(d.frames) < start+maxBatchBytes; {
			d.frames = d.appendOperations(d.frames, c, min(endID, c.attempts.unsentID+maxBatchOperations), start+maxBatchBytes)
		}
		batch.endID, batch.size = c.attempts.unsentID, len(d.frames)-start
		c.chargeRegion(int(batch.endID - batch.firstID))
		d.updateChannel(c, requestSend)
	}
}

// appendOperations encodes the unsent attempts before endID, until frames has maxBytes.
func (d *Dispatcher) appendOperations(frames []byte, c *channel, endID uint64, maxBytes int) []byte {
	attempts, isRemote := &c.attempts, !c.isLocal
	encoder := batchEncoder{frames: frames, reads: native.ReadsEncoder{IsPage: c.role == roleGateway}}
	// The reads from sharedID onwards can share a reply.
	sharedID := attempts.unsentID
	attempts.prefetchRange(attempts.unsentID, attempts.unsentID+prefetchDistance)
	var currentPage *page
	for pageStartID := sharedID; attempts.unsentID < endID && len(encoder.frames) < maxBytes; {
		id := attempts.unsentID
		attempts.unsentID++
		attempts.prefetchAhead(id)
		operation := attempts.getSlot(id).operation
		if operation == nil {
			attempts.end(id)
			continue
		}
		if c.role == roleGateway && operation.page != currentPage {
			encoder.reads.FinishFrame(encoder.frames)
			// A page's replies arrive together, so sharing one would mean waiting for its other keys.
			if id-pageStartID > 1 {
				sharedID = id
			}
			currentPage, pageStartID = operation.page, id
		}
		operation.stage = stageSent
		if !operation.isRead() {
			operation.sentTo = c.connection.peer
		} else if d.shareReply(attempts, operation, id, sharedID) {
			continue
		}
		encoder.appendRequest(&native.Request{
			ID: id, Operation: operation.Kind, Key: operation.Key, ReadOptions: operation.ReadOptions, Floor: operation.Floor,
			Timeout: d.getServerTimeout(operation, c), IsFailover: isRemote || operation.IsFailover, IsLowPriority: operation.IsLowPriority,
			IsResidentOnly: attempts.getSlot(id).isResidentOnly, Deadline: d.getServerDeadline(operation, c),
		}, operation)
	}
	encoder.reads.FinishFrame(encoder.frames)
	return encoder.frames
}

// getServerTimeout leaves time for a marked-stale reply, which a server sends only at its deadline.
func (d *Dispatcher) getServerTimeout(operation *Operation, c *channel) time.Duration {
	timeout := operation.deadline.Sub(d.now)
	if operation.AllowsStale {
		timeout -= min(c.roundTrip.load()+staleReplyMargin, timeout/2)
	}
	return max(timeout, 1)
}

// batchEncoder encodes requests, with consecutive reads in one frame.
type batchEncoder struct {
	frames []byte
	reads  native.ReadsEncoder
}

func (e *batchEncoder) appendRequest(request *native.Request, operation *Operation) {
	if operation.isRead() {
		e.frames = e.reads.AppendRead(e.frames, request)
	} else {
		e.appendWrite(&native.Write{Request: *request}, operation)
	}
}

func (e *batchEncoder) appendWrite(write *native.Write, operation *Operation) {
	write.Value, write.ReturnsState, write.Condition = operation.Value, operation.ReturnsState, operation.Condition
	e.reads.FinishFrame(e.frames)
	if write.Deadline != 0 || write.Condition != nil {
		e.frames = native.AppendFrame(e.frames, native.TypeBoundedWrite, &native.BoundedWrite{Write: *write})
	} else {
		e.frames = native.AppendFrame(e.frames, native.TypeWrite, write)
	}
}

// shareReply makes the read with this id share the reply of an identical one whose
// ID is at least firstID, and reports whether there is one.
func (b *batchBuilder) shareReply(attempts *attemptTable, read *Operation, id, firstID uint64) bool {
	latest := &b.duplicates[read.hash%uint32(len(b.duplicates))]
	distance := uint64(uint32(id) - *latest)
	*latest = uint32(id)
	if distance == 0 || distance > id-firstID {
		return false
	}
	earlier := attempts.getSlot(id - distance)
	if earlier.operation == nil || earlier.duplicateOffset != 0 || earlier.isResidentOnly != attempts.getSlot(id).isResidentOnly || !earlier.operation.isSameRead(read) {
		return false
	}
	// Only the first read's timeout is sent, and the server refuses it then.
	slack := read.deadline.Sub(earlier.operation.deadline) + time.Duration(earlier.deadlineSlack)
	if slack > TickInterval {
		return false
	}
	attempts.getSlot(id).deadlineSlack = int32(max(slack, -time.Second))
	earlier.duplicateOffset = uint16(distance)
	return true
}

func (o *Operation) isSameRead(read *Operation) bool {
	return o.hash == read.hash && o.isRead() && bytes.Equal(o.Key, read.Key) && o.ReadOptions == read.ReadOptions &&
		o.Floor == read.Floor && o.IsFailover == read.IsFailover && o.IsLowPriority == read.IsLowPriority
}
