package router

import (
	"bytes"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend/native"
	"example.com/lodestar/internal/network/routing"
)

const (
	// Up to expediteBurstCount batches skip their round at once, which covers a region's
	// failure, and then one per expediteSpacing. A slow region would otherwise end the rounds (I9).
	expediteBurstCount = 512
	expediteSpacing    = time.Millisecond
	// maxBatchOperations and maxBatchBytes bound one socket write. A full batch does not wait.
	maxBatchOperations = 512
	maxBatchBytes      = 256 << 10
	// staleReplyMargin covers the server's tick and its batching of replies.
	staleReplyMargin = 3 * flow.WheelResolution
)

// linkBatch is a link's part of the schedule.
type linkBatch struct {
	routing.Batch
	needsPing bool
	// requestedAt is when the link last sent operations.
	requestedAt clock.Instant
	expeditedAt clock.Instant
	// control holds the frames that precede the next operations.
	control []byte
}

// batchSchedule holds the links that have something to send.
type batchSchedule struct {
	routing.Schedule
	expedited flow.TokenBucket
	frames    []byte
	// duplicates maps a key's hash to the ID of its latest read, on any link.
	duplicates [512]uint32
}

func (s *batchSchedule) request(l *link) { s.Request(&l.batch.Batch) }

func (s *batchSchedule) expedite(now clock.Instant, l *link) {
	if l.batch.expeditedAt == now || s.expedited.TakeToken(now) {
		l.batch.expeditedAt = now
		s.Expedite(&l.batch.Batch)
	}
}

// recordOperation follows the addition of an attempt to l.
func (s *batchSchedule) recordOperation(now clock.Instant, l *link) {
	s.RecordDemand(now, &l.batch.Batch)
	if unsentCount := l.attempts.countUnsent(); unsentCount == 1 || unsentCount == maxBatchOperations {
		s.request(l)
	}
}

func (r *Router) sendControl(l *link, frameType native.Type, body wire.Coder) {
	l.batch.control = native.AppendFrame(l.batch.control, frameType, body)
	r.batches.request(l)
}

// linkSender implements routing.Sender.
type linkSender struct {
	router *Router
	link   *link
}

func (s *linkSender) GetOutput() routing.Output {
	switch l := s.link; {
	case !l.hasOutput():
		return routing.OutputNone
	case l.countSendable() >= maxBatchOperations:
		return routing.OutputFull
	case l.attempts.countInFlight() == 0:
		return routing.OutputAwaited
	default:
		return routing.OutputPipelined
	}
}

func (s *linkSender) SendOutput(isRound bool) {
	r, l := s.router, s.link
	if isRound {
		if !l.hasOutput() || r.now.Sub(l.batch.requestedAt) < r.getMinSpacing(l) {
			return
		}
		l.addRoundPing(r.now)
	}
	r.rounds.recordMessage(isRound)
	r.sendQueued(l)
}

func (l *link) hasOutput() bool {
	return l.IsConnected() && (l.countSendable() > 0 || l.batch.needsPing || len(l.batch.control) > 0)
}

// sendQueued writes l's output, or as much as keeps the socket's backlog bounded.
func (r *Router) sendQueued(l *link) {
	for l.hasOutput() {
		isBlocked := l.connection.socket.GetUnsentBytes() >= maxBatchBytes
		if isBlocked && !l.batch.needsPing {
			return
		}
		frames := r.batches.frames[:0]
		frames = append(frames, l.batch.control...)
		// A ping travels with the requests to a node, so a link in use needs no additional write.
		if l.batch.needsPing || l.role == roleNode && l.IsPingDue(r.now, activeProbeInterval) {
			frames = r.appendAnnouncement(frames, l)
			frames = native.AppendFrame(frames, native.TypePing, nil)
			l.RecordPing(r.now)
			l.window.pingedID = l.attempts.unsentID
		}
		l.batch.control, l.batch.needsPing = nil, false
		if !isBlocked && l.countSendable() > 0 {
			l.batch.requestedAt = r.now
			firstID := l.attempts.unsentID
			frames = r.appendOperations(frames, l)
			l.window.recordBatch(sentBatch{firstID, l.attempts.unsentID, r.now})
		}
		r.batches.frames = frames
		if len(frames) > 0 {
			r.statistics.MessageCount++
			l.connection.socket.Write(frames)
		}
	}
}

func (r *Router) appendOperations(frames []byte, l *link) []byte {
	attempts, isRemote := &l.attempts, l.member.Region != r.region
	encoder := batchEncoder{frames: frames, reads: native.ReadsEncoder{IsPage: l.role == roleGateway}}
	// The reads from sharedID onwards can share a reply.
	sharedID, endID := attempts.unsentID, attempts.unsentID+uint64(min(l.countSendable(), maxBatchOperations))
	r.hotKeys.batchCount += min(attempts.countUnsent(), 1)
	attempts.prefetchRange(attempts.unsentID, attempts.unsentID+prefetchDistance)
	var currentPage *page
	for pageStartID := sharedID; attempts.unsentID < endID && len(encoder.frames) < maxBatchBytes; {
		id := attempts.unsentID
		attempts.unsentID++
		attempts.prefetchAhead(id)
		operation := attempts.getSlot(id).operation
		if operation == nil {
			attempts.end(id)
			continue
		}
		if l.role == roleGateway && operation.page != currentPage {
			encoder.reads.FinishFrame(encoder.frames)
			// A page's replies arrive together, so sharing one would mean waiting for its other keys.
			if id-pageStartID > 1 {
				sharedID = id
			}
			currentPage, pageStartID = operation.page, id
		}
		operation.stage = stageSent
		if !operation.isRead() {
			operation.sentTo = l.peer
		} else if r.batches.shareReply(attempts, operation, id, sharedID) {
			continue
		}
		encoder.appendRequest(&native.Request{
			ID: id, Operation: operation.Kind, Key: operation.Key, ReadOptions: operation.ReadOptions, Floor: operation.Floor,
			Timeout: r.getServerTimeout(operation, l), IsFailover: isRemote || operation.IsFailover, IsLowPriority: operation.IsLowPriority,
			IsResidentOnly: attempts.getSlot(id).isResidentOnly, Deadline: r.getServerDeadline(operation, l),
		}, operation)
	}
	encoder.reads.FinishFrame(encoder.frames)
	return encoder.frames
}

// getServerTimeout leaves time for a marked-stale reply, which a server sends only at its deadline.
func (r *Router) getServerTimeout(operation *Operation, l *link) time.Duration {
	timeout := operation.deadline.Sub(r.now)
	if operation.AllowsStale {
		timeout -= min(l.GetRoundTrip()+staleReplyMargin, timeout/2)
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
	write.Value, write.ReturnsState = operation.Value, operation.ReturnsState
	e.reads.FinishFrame(e.frames)
	if write.Deadline != 0 {
		e.frames = native.AppendFrame(e.frames, native.TypeBoundedWrite, &native.BoundedWrite{Write: *write})
	} else {
		e.frames = native.AppendFrame(e.frames, native.TypeWrite, write)
	}
}

// shareReply makes the read with this id share the reply of an identical one whose
// ID is at least firstID, and reports whether there is one.
func (s *batchSchedule) shareReply(attempts *attemptTable, read *Operation, id, firstID uint64) bool {
	latest := &s.duplicates[read.hash%uint32(len(s.duplicates))]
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
