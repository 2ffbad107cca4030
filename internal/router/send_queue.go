package router

import (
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
)

// sendSchedule decides for all dispatchers when a link sends. Each decision causes at most one
// message, so a node's message rate does not depend on their number.
//
// A decision grants each dispatcher that has sendable attempts its part of the message. The
// dispatchers encode their batches in parallel, and the last one to hand its batch over sends them all.
type sendSchedule struct {
	routing.Schedule
	expedited flow.TokenBucket
	// grants holds, by dispatcher, the links for which it has yet to start a batch.
	grants  [][]*link
	message []byte
}

// sendQueue is a link's part of the schedule, and its next message.
type sendQueue struct {
	routing.Batch
	// These sets have the dispatchers whose latest channelLoad has the field of that name.
	open, inFlight, sendable, full dispatcherSet
	// granted has the dispatchers that owe a batch. The message waits for those in awaited, which are not overdue.
	granted, awaited dispatcherSet

	needsPing bool
	// control holds the frames that precede the batches.
	control, batches []byte
	// messageCount is the number of the next message, and pingedMessage that of the latest one with a ping.
	messageCount, pingedMessage uint64
	// requestedAt is the time of the latest grant.
	requestedAt, expeditedAt clock.Instant
}

func (q *sendQueue) discardMessage() {
	q.control, q.batches, q.needsPing, q.awaited = nil, nil, false, 0
}

func (s *sendSchedule) request(l *link) { s.Request(&l.queue.Batch) }

func (s *sendSchedule) expedite(now clock.Instant, l *link) {
	if l.queue.expeditedAt == now || s.expedited.TakeToken(now) {
		l.queue.expeditedAt = now
		s.Expedite(&l.queue.Batch)
	}
}

func (m *monitor) sendControl(l *link, frameType native.Type, body wire.Coder) {
	l.queue.control = native.AppendFrame(l.queue.control, frameType, body)
	m.schedule.request(l)
}

// hasOutput reports whether l has something that no message in preparation will carry.
func (l *link) hasOutput() bool {
	q := &l.queue
	return l.IsConnected() && (q.sendable&^q.granted != 0 || q.awaited == 0 && (q.needsPing || len(q.control)+len(q.batches) > 0))
}

// linkSender implements routing.Sender.
type linkSender struct {
	monitor *monitor
	link    *link
}

func (s *linkSender) GetOutput() routing.Output {
	switch q := &s.link.queue; {
	case !s.link.hasOutput():
		return routing.OutputNone
	case q.full&^q.granted != 0:
		return routing.OutputFull
	case q.inFlight == 0:
		return routing.OutputAwaited
	default:
		return routing.OutputPipelined
	}
}

func (s *linkSender) SendOutput(isRound bool) {
	m, l := s.monitor, s.link
	if isRound {
		if !l.hasOutput() || m.now.Sub(l.queue.requestedAt) < l.getMinSpacing(l.member.Region == m.region, m.schedule.Pace.RoundInterval) {
			return
		}
		l.addRoundPing(m.now)
	}
	m.rounds.recordMessage(isRound)
	m.startMessage(l)
}

// startMessage grants no batch while the socket has a queue, which keeps that bounded.
func (m *monitor) startMessage(l *link) {
	q := &l.queue
	if q.awaited != 0 && len(q.batches) > 0 {
		m.sendMessage(l, nil)
	}
	q.awaited = q.sendable &^ q.granted
	if l.connection.socket.GetUnsentBytes() >= maxBatchBytes {
		if q.awaited = 0; !q.needsPing && len(q.batches) == 0 {
			return
		}
	}
	if q.awaited == 0 {
		m.sendMessage(l, nil)
		return
	}
	q.granted, q.requestedAt = q.granted|q.awaited, m.now
	m.activity.due |= q.awaited
	for index := range q.awaited.listIndexes() {
		m.schedule.grants[index] = append(m.schedule.grants[index], l)
	}
}

// sendOverdueMessage keeps a dispatcher that does not run from delaying the others' batches, or a ping.
func (m *monitor) sendOverdueMessage(l *link) {
	if l.queue.awaited != 0 && m.now.Sub(l.queue.requestedAt) >= TickInterval {
		l.queue.awaited = 0
		m.sendMessage(l, nil)
	}
}

// addBatch ends a grant. batch was encoded for connection. It returns the number of the message that carries batch.
func (m *monitor) addBatch(l *link, sender dispatcherSet, connection *Connection, batch []byte) (messageNumber uint64) {
	q := &l.queue
	messageNumber = q.messageCount
	isLast := q.awaited == sender
	q.granted, q.awaited = q.granted&^sender, q.awaited&^sender
	// The dispatcher treats the operations as it does all others that a lost connection was given.
	if connection != l.connection {
		batch = nil
	}
	if isLast {
		m.sendMessage(l, batch)
	} else if q.batches = append(q.batches, batch...); q.awaited == 0 {
		m.schedule.request(l)
	}
	return messageNumber
}

// sendMessage writes the queued frames, if any, and lastBatch.
func (m *monitor) sendMessage(l *link, lastBatch []byte) {
	q := &l.queue
	if !q.needsPing && len(q.control)+len(q.batches)+len(lastBatch) == 0 {
		return
	}
	message := m.schedule.message[:0]
	message = append(message, q.control...)
	// A ping travels with the requests to a node, so a link in use needs no additional write.
	if q.needsPing || l.role == roleNode && l.IsPingDue(m.now, routing.ProbeInterval) {
		message = native.AppendFrame(m.appendAnnouncement(message, l), native.TypePing, nil)
		l.RecordPing(m.now)
		q.pingedMessage = q.messageCount
	}
	message = append(append(message, q.batches...), lastBatch...)
	l.connection.socket.Write(message)
	q.control, q.batches, q.needsPing = nil, emptyBuffer(q.batches), false
	q.messageCount++
	m.statistics.MessageCount++
	m.schedule.message = emptyBuffer(message)
}
