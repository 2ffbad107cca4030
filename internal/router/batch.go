package router

import (
	"bytes"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend/native"
)

const (
	// The message budget is one message per messageSpacing, and one per linkMessageSpacing
	// for each link in use. Above it, all links send in rounds.
	messageSpacing     = 100 * time.Microsecond
	linkMessageSpacing = time.Millisecond
	// minRoundInterval is the least time between rounds.
	minRoundInterval = 3 * time.Millisecond
	// failoverMessageSpacing applies to the links that a failover makes busy, because
	// reads that cross regions have less time to spare.
	failoverMessageSpacing = 60 * time.Microsecond
	// maxBatchOperations and maxBatchBytes bound one socket write. A full batch does not wait.
	maxBatchOperations = 512
	maxBatchBytes      = 256 << 10
)

// linkBatch is a link's part of the schedule.
type linkBatch struct {
	// These are true while the link is in the list of that name.
	isRequested, isDelayed bool
	// demandedIn is the latest turn that gave the link an operation. The turn before urgentIn gave it one that cannot wait.
	demandedIn, urgentIn uint32
	needsPing            bool
	sentAt               clock.Instant
	// control holds the frames that precede the next operations.
	control []byte
}

// batchSchedule holds the links that have something to send.
type batchSchedule struct {
	// requested is examined at the end of the turn, and delayed is sent at roundAt.
	requested, delayed []*link
	roundAt            clock.Instant
	turn               uint32
	budget             flow.MessageBudget
	// linkCount counts the links that serve this router while none has failed, and
	// busyLinkCount those that had operations at the last tick.
	linkCount, busyLinkCount int
	// pagePeak recognizes a fixed set of callers, whose batches cannot grow by waiting.
	pagePeak flow.PeakTracker
	frames   []byte
	// duplicates maps a key's hash to the ID of its latest read, on any link.
	duplicates [512]uint32
}

func (s *batchSchedule) request(l *link) {
	if !l.batch.isRequested {
		l.batch.isRequested = true
		s.requested = append(s.requested, l)
	}
}

// recordPage ends the wait for further callers once all have called.
func (s *batchSchedule) recordPage(pendingPageCount int) {
	if !s.pagePeak.Record(pendingPageCount) {
		return
	}
	for _, l := range s.delayed {
		s.request(l)
	}
}

// recordOperation follows the addition of an attempt to l.
func (s *batchSchedule) recordOperation(now clock.Instant, l *link) {
	unsentCount := l.attempts.countUnsent()
	if l.batch.demandedIn != s.turn {
		l.batch.demandedIn = s.turn
		s.budget.RecordDemand(now, max(messageSpacing, linkMessageSpacing/time.Duration(max(s.linkCount, 1))))
	}
	if unsentCount == 1 || unsentCount == maxBatchOperations {
		s.request(l)
	}
}

func (s *batchSchedule) getRoundInterval() time.Duration {
	return max(minRoundInterval, messageSpacing*time.Duration(s.linkCount), failoverMessageSpacing*time.Duration(s.busyLinkCount))
}

func (s *batchSchedule) delay(now clock.Instant, l *link) {
	if len(s.delayed) == 0 {
		interval := s.getRoundInterval()
		s.roundAt = now.Add(interval - now.Sub(s.roundAt).Abs()%interval)
	}
	if !l.batch.isDelayed {
		l.batch.isDelayed = true
		s.delayed = append(s.delayed, l)
	}
}

func (r *Router) sendControl(l *link, frameType native.Type, body wire.Coder) {
	l.batch.control = native.AppendFrame(l.batch.control, frameType, body)
	r.batches.request(l)
}

// sendBatches returns the time of the next round.
func (r *Router) sendBatches() clock.Instant {
	s := &r.batches
	s.turn++
	if len(s.delayed) > 0 && r.now >= s.roundAt {
		r.sendRound()
	}
	for _, l := range s.requested {
		l.batch.isRequested = false
		if l.hasOutput() && r.canSendEarly(l) {
			r.sendQueued(l)
		}
		if l.hasOutput() {
			s.delay(r.now, l)
		}
	}
	s.requested = s.requested[:0]
	if len(s.delayed) == 0 {
		return forever
	}
	return s.roundAt
}

func (r *Router) sendRound() {
	s := &r.batches
	for _, g := range r.regions {
		g.roundPingCount = 0
	}
	for _, l := range s.delayed {
		l.batch.isDelayed = false
		if l.hasOutput() && (l.status.Warming == "" || r.now.Sub(l.batch.sentAt) >= warmingMessageSpacing) {
			l.addRoundPing(r.now)
			r.sendQueued(l)
		}
		s.request(l)
	}
	s.delayed = s.delayed[:0]
}

func (l *link) hasOutput() bool {
	return l.isConnected() && (l.attempts.countUnsent() > 0 || l.batch.needsPing || len(l.batch.control) > 0)
}

func (r *Router) canSendEarly(l *link) bool {
	s := &r.batches
	return !s.budget.IsExceeded(r.now) || l.attempts.countUnsent() >= maxBatchOperations || l.batch.urgentIn == s.turn ||
		l.attempts.countInFlight() == 0 && s.pagePeak.Record(r.pendingPageCount)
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
		if l.batch.needsPing || l.role == roleNode && l.liveness.IsPingDue(r.now, activeProbeInterval) {
			frames = r.appendAnnouncement(frames, l)
			frames = native.AppendFrame(frames, native.TypePing, nil)
			l.liveness.RecordPing(r.now)
			l.pingedAt = r.now
		}
		l.batch.control, l.batch.needsPing = nil, false
		if !isBlocked {
			frames = r.appendOperations(frames, l)
		}
		r.batches.frames = frames
		if len(frames) > 0 {
			r.statistics.MessageCount++
			l.batch.sentAt = r.now
			l.connection.socket.Write(frames)
		}
	}
}

func (r *Router) appendOperations(frames []byte, l *link) []byte {
	attempts, isRemote := &l.attempts, l.member.Region != r.region
	encoder := batchEncoder{version: l.connection.handshake.Version, frames: frames, reads: native.ReadsEncoder{IsPage: l.role == roleGateway}}
	// The reads from sharedID onwards can share a reply.
	sharedID, endID := attempts.unsentID, min(attempts.nextID, attempts.unsentID+maxBatchOperations)
	r.hotKeys.batchCount += min(attempts.countUnsent(), 1)
	var currentPage *page
	for pageStartID := sharedID; attempts.unsentID < endID && len(encoder.frames) < maxBatchBytes; {
		id := attempts.unsentID
		attempts.unsentID++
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
			Timeout: max(operation.deadline.Sub(r.now), 1), IsFailover: isRemote || operation.IsFailover, IsLowPriority: operation.IsLowPriority,
			IsResidentOnly: attempts.getSlot(id).isResidentOnly,
		}, operation)
	}
	encoder.reads.FinishFrame(encoder.frames)
	return encoder.frames
}

// batchEncoder encodes requests for a connection's version.
type batchEncoder struct {
	version native.Version
	frames  []byte
	reads   native.ReadsEncoder
}

func (e *batchEncoder) appendRequest(request *native.Request, operation *Operation) {
	switch {
	case !operation.isRead():
		e.appendWrite(&native.Write{Request: *request}, operation)
	case e.version == native.Version1:
		e.frames = native.AppendRead(e.frames, request.ID, request.Key, &request.ReadOptions)
	default:
		e.frames = e.reads.AppendRead(e.frames, request)
	}
}

func (e *batchEncoder) appendWrite(write *native.Write, operation *Operation) {
	write.Value = operation.Value
	e.reads.FinishFrame(e.frames)
	if e.version == native.Version1 {
		e.frames = native.AppendFrame(e.frames, native.TypeRequest, &write.Request)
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
